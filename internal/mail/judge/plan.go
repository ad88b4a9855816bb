package judge

// This file chooses the keys of a message.

import (
	"bytes"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Plan has the keys that a relay reports for one message, and those that it looks up.
type Plan struct {
	Report []client.Key
	// Marks are the keys whose listing marks the message. Those of its Header, its Body and its Links only hint.
	Marks, Header, Body, Links [][]byte
	// Trusted says that its traits are to be learnt as stock, and are not looked up.
	Trusted bool
	// own is its first copy key. A second is that of a message that it returns.
	own []byte
}

// PlanFor chooses the keys of a message whose sender is not known. Its traits must pass [fingerprint.CheckTraits].
func PlanFor(m client.Message, familiar bool, common *stock.Stock) Plan {
	keys := m.Keys
	if familiar && len(m.FamiliarKeys) > 0 {
		keys = m.FamiliarKeys
	}
	p := Plan{Trusted: familiar || m.Reply}
	if len(keys) > 0 && !OnlyReturns(m) {
		p.own = keys[0].Fingerprint
	}
	for _, key := range keys {
		// A count shows that signed mail is bulk, as a bank's codes are, and not that it is unwanted.
		if m.Aligned || m.Spared {
			p.Body = append(p.Body, key.Fingerprint)
		} else {
			p.Marks = append(p.Marks, key.Fingerprint)
		}
		if !m.Spared { // Or a bounce that says what it is would get one marked that does not.
			p.Report = append(p.Report, key)
		}
	}
	if !p.Trusted {
		for _, t := range m.Traits {
			p.addTrait(fingerprint.ScopeOf(m), t, common)
		}
	}
	return p
}

// OnlyReturns says that a message's one copy key is that of a message which it returns, as a short bounce's is.
func OnlyReturns(m client.Message) bool {
	return len(m.Keys) == 1 && m.Spared && len(m.Outline) == 0
}

// addTrait reports one fixed key or none, so that a gateway can stamp it without knowing the stock.
func (p *Plan) addTrait(scope fingerprint.Scope, t client.Trait, common *stock.Stock) {
	keys := scope.Sought(common.Strip(t))
	if t.Report && len(keys) > 0 && bytes.Equal(keys[0], scope.Reported(t)) {
		p.Report = append(p.Report, client.Key{Fingerprint: keys[0], Stamp: t.Stamp})
	}
	switch t.Kind {
	case client.Subject, client.ReplyTo:
		p.Header = append(p.Header, keys...)
	case client.Link:
		p.Links = append(p.Links, keys...)
	case client.File: // Only a report of spam has one.
	default:
		p.Body = append(p.Body, keys...)
	}
}

func asKeys(sets ...[][]byte) (keys []client.Key) {
	for _, key := range slices.Concat(sets...) {
		keys = append(keys, client.Key{Fingerprint: key})
	}
	return keys
}
