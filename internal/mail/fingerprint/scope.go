package fingerprint

// This file decides which copies of a text are counted together.

import (
	"bytes"
	"slices"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"

	"tallyfold.org/tallyfold/client"
)

// Scope is hashed into each key, so that copies in different scopes share none.
type Scope string

// ScopeOf returns that of a stranger's message. Strangers share theirs, or a spammer would split his count among new domains.
// Those who sign have two: a newsletter names its own domain, and a clone that another domain signs does not, unless it was altered to.
func ScopeOf(m client.Message) Scope {
	switch {
	case !m.Aligned:
		return "unsigned"
	case m.Named:
		return "signed and named"
	}
	return "signed"
}

// ownScope is that of a familiar sender, which no clone can enter.
func ownScope(domain string) Scope { return Scope("signed by " + organization(domain)) }

// names says whether the message's text or markup, with its links, has the domain of this one's organization.
func (s Sketch) names(domain string) bool {
	name := organization(domain)
	shown, _ := idna.Punycode.ToUnicode(name) // If it is malformed, that is the name again.
	return slices.ContainsFunc(s.sources, func(source []byte) bool {
		source = bytes.ToLower(source)
		return bytes.Contains(source, []byte(name)) || shown != name && bytes.Contains(source, []byte(shown))
	})
}

// organization is the part of a domain that had to be registered. Names below it cost nothing.
func organization(domain string) string {
	if registered, err := publicsuffix.EffectiveTLDPlusOne(domain); err == nil {
		return registered
	}
	return domain
}
