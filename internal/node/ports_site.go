package node

// This file gives the Pyzor and DNS ports the site's own reports of spam, with or without a network.

import (
	"time"

	"tallyfold.org/tallyfold/internal/mail/dnslist"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/mail/pyzor"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// asked is what either port's server needs.
type asked interface {
	dnslist.Inlet
	pyzor.Inlet
}

// siteDoor adds those to a network's answers. The site's counts of recipients are left out, since a question names none.
type siteDoor struct {
	asked
	reports *onsite.Reports
	spared  func(key []byte) bool
}

func (d siteDoor) Look(item evidence.Item) inlet.Verdict { return d.weigh(item, d.asked.Look(item)) }

func (d siteDoor) Check(item evidence.Item, later func() func(inlet.Verdict, error)) (inlet.Verdict, error) {
	v, err := d.asked.Check(item, func() func(inlet.Verdict, error) {
		tell := later()
		return func(v inlet.Verdict, err error) { tell(d.weigh(item, v), err) }
	})
	return d.weigh(item, v), err
}

func (d siteDoor) weigh(item evidence.Item, v inlet.Verdict) inlet.Verdict {
	if v.Count > 0 || v.Certified || item.Scheme() != evidence.Claim || !d.reports.FlagsDigest(item.Fingerprint(), d.spared, time.Now()) {
		return v
	}
	return inlet.Verdict{Epoch: v.Epoch, Local: true, Uncounted: v.Uncounted}
}

// noNetwork is the door of a node that is alone. Like a follower's, it discards sightings.
type noNetwork struct{ allowed func(key []byte) bool }

func (noNetwork) Standing() inlet.Verdict        { return inlet.Verdict{Epoch: 1} }
func (noNetwork) EndsAnother(evidence.Item) bool { return false }

func (n noNetwork) Look(item evidence.Item) inlet.Verdict {
	v := n.Standing()
	v.Allowed = n.allowed(item.Fingerprint())
	return v
}

func (n noNetwork) Check(item evidence.Item, _ func() func(inlet.Verdict, error)) (inlet.Verdict, error) {
	return n.Look(item), nil
}

func (noNetwork) Save(_ []evidence.Item, done func(error)) error {
	go done(inlet.ErrNotMember)
	return nil
}

// openPortsAlone is [openPorts] for such a node.
func openPortsAlone(h *home.Home, mail *judge.Judge) (*ports, error) {
	policy := &genesis.Policy{Schemes: judge.Alone{}.Schemes()}
	p := &ports{reports: mail.Site.Reports, spared: func(key []byte) bool { return mail.Allowed.List().Fingerprint(key) }}
	return p, p.listenAll(h.Config, func() *genesis.Policy { return policy })
}

// behind returns what a port's server asks.
func (p *ports) behind(door *inlet.Door) asked {
	if p.inlet == nil {
		return siteDoor{noNetwork{p.spared}, p.reports, p.spared}
	}
	return siteDoor{door, p.reports, p.spared}
}
