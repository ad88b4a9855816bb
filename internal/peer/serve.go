package peer

import (
	"errors"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
)

// Observe takes a sighting, and returns the first epoch in which it is reported.
func (p *Peer) Observe(now clock.Time, item evidence.Item, proof []byte) (uint64, error) {
	p.advance(now)
	if p.standing.Epoch == 0 {
		return 0, ErrNoEpoch
	}
	if p.ownSeat().router == nil {
		return 0, errors.New("this peer is no longer on the roster, so it reports nothing")
	}
	return p.holder.Observe(p.current(), item, proof)
}

// Report returns this peer's report of an item in an epoch, which may be one inherited from the epoch before.
func (p *Peer) Report(item evidence.Item, epoch uint64) (Report, bool) {
	r, ok := p.sent(item, epoch)
	if !ok && p.holder.Bequeather(item, epoch) != nil {
		return p.sent(item, epoch-1)
	}
	return r, ok
}

func (p *Peer) sent(item evidence.Item, epoch uint64) (Report, bool) {
	r := Report{State: Pending, Epoch: epoch, Item: item, Holder: p.kit.Self}
	t := p.term(epoch)
	if !t.seated() {
		r.Evidence = p.holder.Evidence(item, epoch)
		return r, r.Evidence != nil && epoch >= p.retained()
	}
	s, ok := t.outbox.State(item)
	r.Evidence, r.Beacon, r.Attempt, r.CommitteeIndex, r.Committee = s.Evidence, t.Beacon, s.Attempt, s.Committee, s.Members
	switch {
	case !s.Sampled:
		r.State = Unsampled
	case s.Saved:
		r.State = Saved
		r.Inclusion = Inclusion{Index: int(s.Inclusion.Index), Leaves: int(s.Inclusion.Leaves), Path: bundle.Path(s.Inclusion), Root: s.Root[:]}
		for _, d := range s.Digests {
			r.Inclusion.Digests = append(r.Inclusion.Digests, d[:])
		}
		for _, signature := range s.Signatures {
			r.Receipts = append(r.Receipts, Receipt{signature.Signer, signature.Bytes})
		}
	}
	return r, ok
}

// AskTally asks an item's committees what they have.
func (p *Peer) AskTally(now clock.Time, item evidence.Item, epoch uint64) (uint64, error) {
	p.advance(now)
	t := p.term(epoch)
	switch {
	case p.standing.Epoch == 0:
		return 0, ErrNoEpoch
	case !t.seated() || epoch < p.retained():
		return 0, ErrEpochGone
	}
	question, ok := t.inquiries.Ask(item)
	if !ok {
		return 0, ErrOverloaded
	}
	return question, nil
}

// Certificate returns what shows that an item is listed as it is.
func (p *Peer) Certificate(item evidence.Item) (Certificate, bool) {
	entry, listed := p.kit.List.Lookup(item)
	for _, t := range p.terms {
		if !listed || !t.Hears(entry.CountedIn) {
			continue
		}
		if n := t.editions.Find(item, entry.CountedIn, entry.Count); n != nil {
			return Certificate{Entry: entry, RosterVersion: t.Layout.Roster.Version, Beacon: t.Beacon, Jurors: t.Size, Edition: n}, true
		}
	}
	return Certificate{}, false
}

// Status describes the peer to its operator.
func (p *Peer) Status(now clock.Time) Status {
	p.advance(now)
	k, seat := p.kit, p.ownSeat()
	r := seat.layout.Roster
	s := Status{
		Self: k.Self, RosterVersion: r.Version, Peers: r.Len(), Threshold: k.Genesis.Threshold(r.Len()),
		Neighbours: len(seat.neighbours), Listed: k.List.Len(), Held: p.holder.Held(p.current()),
		LogDamaged: p.damaged, Counters: maps.Clone(k.Counters), EditionLag: p.standing.lags.median(),
	}
	p.received.Each(func(kind string, bytes uint64) { s.Counters["received_"+kind+"_bytes"] = bytes })
	for _, id := range seat.neighbours {
		if k.Office.IsUp(id) {
			s.Linked++
		}
		if k.Office.Heard(id) {
			s.Heard++
		} else {
			s.Silent = append(s.Silent, id)
		}
	}
	if seat.router != nil {
		s.Committee, s.Roles = seat.router.Home.Committee, []string{"member"}
	}
	if slices.Contains(r.Keepers, k.Self) {
		s.Roles = append(s.Roles, "keeper")
	}
	if t := p.term(p.current()); t != nil {
		s.Roles = append(s.Roles, t.roles()...)
	}
	for _, t := range p.terms {
		s.BeaconEpoch, s.Beacon = t.Epoch, t.Beacon
		if t.seated() {
			s.PendingReports += t.outbox.Pending()
			s.TalliedReports += t.member.Tally.Len()
			s.CatchingUp = s.CatchingUp || t.Epoch >= p.retained() && !t.member.CaughtUp()
		}
	}
	return s
}

// roles names this peer's parts in the jury and its panels.
func (t *term) roles() (roles []string) {
	for _, j := range t.jurors {
		juror, editor := "juror", "editor"
		if j.Panel > 0 {
			juror, editor = "panel juror", "panel editor"
		}
		if !slices.Contains(roles, juror) {
			roles = append(roles, juror)
		}
		if j.Editor != nil && !slices.Contains(roles, editor) {
			roles = append(roles, editor)
		}
	}
	return roles
}
