//go:build !streams

package peer

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// refileAll sees that a term's own reports are filed under every later version that governs an epoch in which they count.
// It does so as they come, ahead of that version: the peer may be gone by then, and an epoch's mail at once would overload the network.
func (p *Peer) refileAll(from *term) {
	for to := range p.seatedTerms {
		if to.version() > from.version() {
			p.refile(from, to)
		}
	}
}

func (p *Peer) refile(from, to *term) {
	first := max(rules.Before(to.rules.Roster.FromEpoch, rules.Hold-1), rules.Before(p.now.Epoch, rules.Window))
	room := params.TickReports
	for epoch := first; epoch <= p.now.Epoch && p.rosters.At(epoch).Version <= to.version(); epoch++ {
		place := to.rules.Period(epoch)
		for ; from.refiled[place] < from.reporter.Held(epoch) && room > 0; room-- {
			// A version that comes late finds an epoch's saved reports. They go as repairs do, once its links have had time to come up.
			fresh := !from.reporter.Saved(epoch, from.refiled[place])
			early := !fresh && to.rules.Continues(epoch) && p.now.Mono < to.openedAt+params.Lag
			if report, intact := from.reporter.Own(epoch, from.refiled[place]); early || intact && !p.file(to, report, fresh) {
				return
			}
			from.refiled[place]++
		}
	}
}

// file gives a term's reporter a report that was made under another version, if it can count under this one.
// It returns false if that must be tried again.
func (p *Peer) file(t *term, report evidence.Report, fresh bool) bool {
	if report.Renewed() && t.rules.CheckEvidence(report) == nil {
		return t.reporter.TakeAgain(report)
	}
	if report.Renewed() { // A version that is yet to begin gets it from the arrears, unless it is saved before then.
		return t != p.due() || p.renew(t, report.Original())
	}
	epoch := t.rules.EpochOf(report)
	if report.Item.Scheme() == evidence.Claim && t.reporter.Has(report.Item, epoch) || t.rules.CheckAccepted(report) != nil {
		return true
	}
	if report.Item.Scheme() == evidence.Claim { // The peer's key, or the roster's seed, may have changed.
		var isTrue bool
		if report, isTrue = p.claimAnew(t, report); !isTrue {
			return true
		}
	}
	if fresh {
		return t.reporter.TakeOwn(report)
	}
	return t.reporter.TakeAgain(report)
}

// A shelf has one epoch's own reports that were logged under a version that the peer no longer serves.
// A peer that is cut off takes mail under the last version that it has, however many have followed.
type shelf struct {
	keys flow.FIFO[uint64]
	refs map[uint64][]store.Ref
}

func (p *Peer) shelve(epoch, key uint64, ref store.Ref) {
	if p.shelves[epoch] == nil {
		p.shelves[epoch] = &shelf{refs: map[uint64][]store.Ref{}}
	}
	s := p.shelves[epoch]
	if _, has := s.refs[key]; !has {
		s.keys.Push(key)
	}
	s.refs[key] = append(s.refs[key], ref)
}

// replayShelved takes an Observation from the log.
func (p *Peer) replayShelved(m wire.Message, ref store.Ref) {
	if reports, err := evidence.Unpack(m.Body); err == nil && len(reports) == 1 && reports[0].Holder == p.self {
		p.shelve(m.Epoch, store.Key(reports[0].Item), ref)
	}
}

// fileShelved files some shelved reports, the newest first. Those that no term can take wait for their epoch's end: the clock may be wrong.
func (p *Peer) fileShelved() {
	room := p.now.Budget(params.TickReports)
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(p.shelves))) {
		s, t := p.shelves[epoch], p.termFor(epoch)
		for ; t != nil && s.keys.Len() > 0 && room > 0; room-- {
			for _, report := range p.shelved(epoch, s.keys.Front()) {
				if epoch >= p.calendar.oldest && !p.file(t, report, true) {
					return
				}
			}
			delete(s.refs, s.keys.Pop())
		}
		if s.keys.Len() == 0 || epoch < p.calendar.oldest {
			delete(p.shelves, epoch)
		}
	}
}

// termFor returns the first seated term under which reports of a date count, or nil.
func (p *Peer) termFor(dated uint64) *term {
	for epoch := dated; epoch < dated+rules.Hold; epoch++ {
		if t := p.term(p.rosters.At(epoch).Version); t != nil && t.seated() && t.rules.Roster.FromEpoch <= epoch {
			return t
		}
	}
	return nil
}

func (p *Peer) shelved(epoch, key uint64) (reports []evidence.Report) {
	if s := p.shelves[epoch]; s != nil {
		for _, ref := range s.refs[key] {
			reports = append(reports, p.disk.Reports(epoch, ref)...)
		}
	}
	return reports
}
