package fingerprint

// This file decides which copies of a text are counted together.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
)

// Sender is what a relay knows of a message's author.
type Sender struct {
	// Domain is the From domain, in lower case, if a valid DKIM signature is aligned with it. Otherwise it is empty.
	Domain string
	// Familiar says that the relay accepted that domain's aligned mail, unmarked, on an earlier day.
	Familiar bool
}

// Keys returns the keys under which to report and look up the message, when it comes from this sender.
// There are none if it has too little to go by.
func (s Sketch) Keys(from Sender) (keys [][]byte) {
	prefix := Version + "\x00" + s.scope(from) + "\x00"
	for _, f := range s.features {
		sum := sha256.Sum256(f.appendTo([]byte(prefix)))
		keys = append(keys, sum[:Size])
	}
	return keys
}

// scope is hashed into each key, so that copies in different scopes share none.
//
// A familiar sender has a scope of its own, which no clone can enter. Strangers share theirs, or
// a spammer would split his count among new domains. They have two: a newsletter names its
// own domain, and a clone that another domain signs does not, unless it was altered to.
func (s Sketch) scope(from Sender) string {
	switch {
	case from.Domain == "":
		return "unsigned"
	case from.Familiar:
		return "signed by " + organization(from.Domain)
	case s.Names(from.Domain):
		return "signed and named"
	}
	return "signed"
}

// Names says whether the message's text or markup, with its links, has the domain of this one's organization.
func (s Sketch) Names(domain string) bool {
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
