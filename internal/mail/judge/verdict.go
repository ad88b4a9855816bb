package judge

// This file has the one verdict. Mail that comes, a saved message and a copy that came earlier all get theirs here.

import (
	"encoding/hex"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
)

// suit is a message, with the keys that the relay heeds of it.
type suit struct {
	client.Message
	plan Plan
	spam SpamPlan
}

type verdict struct {
	client.Finding
	// weighed is the finding but for the allow list.
	weighed client.Finding
	// blind says that the network could not tell, whatever the site's own evidence has said.
	blind bool
}

// decide goes by the first of these that has something to say: the known senders, the allow list, clearings,
// and whichever scores more of the network's evidence and the site's. The site's has no count, so it never has mail refused.
func (j *Judge) decide(n Network, list allow.List, s *suit, now time.Time) (v verdict) {
	if j.knows(s.Message, now) {
		v.Status = client.Known
		return v
	}
	site := j.siteView(n, now)
	var covered bool
	n.Read(func() {
		if v.weighed, covered = clearing(n, site, s.plan, s.spam); !covered {
			v.weighed = s.spam.find(n, s.plan.lookUp(n, s.Named))
		}
	})
	v.blind = v.weighed.Status == client.Stale
	if !covered && j.Site != nil {
		if own := s.spam.find(site, sightedHere(site, s)); own.Score > v.weighed.Score {
			own.Local = true
			v.weighed = own
		}
	}
	v.Finding = s.unlessAllowed(list, v.weighed)
	return v
}

func (j *Judge) knows(m client.Message, now time.Time) bool {
	return m.Aligned && j.Senders.Knows(authorsDomain(m), now)
}

// wholeBytes of the key of a message's whole are enough to show that a saved copy has been changed.
const wholeBytes = 4

// find returns what one view's reports of spam, and its sightings, say of a message.
func (p SpamPlan) find(n Network, sighted client.Finding) client.Finding {
	f := p.outweigh(n, sighted)
	if len(p.Marks)+len(p.Loose) > 0 && f.Fingerprint != hex.EncodeToString(p.Own[0]) {
		f.Whole = hex.EncodeToString(p.Own[0][:wholeBytes])
	}
	return f
}

func (s *suit) unlessAllowed(list allow.List, f client.Finding) client.Finding {
	if list.Len() == 0 {
		return f
	}
	m := s.Message
	m.Keys = slices.Concat(m.Keys, asKeys(s.spam.Own))
	if f.Score > 0 {
		m.Keys = slices.Concat(m.Keys, hintKeys(s.plan, s.spam))
	}
	if kind, ok := list.Match(m); ok {
		return client.Finding{Status: client.Allowed, Reason: kind, Scheme: f.Scheme, Fingerprint: f.Fingerprint}
	}
	return f
}

// hintKeys are matched with the allow list, since the operator may have allowed any key that a header has shown.
func hintKeys(plan Plan, spam SpamPlan) []client.Key {
	return asKeys(plan.Header, plan.Body, spam.Hints, spam.Weak, spam.Origins)
}
