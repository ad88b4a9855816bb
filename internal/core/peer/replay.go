//go:build !streams

package peer

// This file gives the log's records to the reporters and members.

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/wire"
)

// replayRoles takes a record of a reporter or a member.
func (p *Peer) replayRoles(m wire.Message, body store.Ref) {
	if m.Kind == wire.Observation && m.Version == 0 {
		p.replayUndated(m)
		return
	}
	if t := p.open(m.Version); t != nil && t.seated() {
		t.replay(m, body)
		return
	}
	p.unread[m.Period] = append(p.unread[m.Period], logged{m.Kind, body})
	if m.Kind == wire.Observation {
		p.replayShelved(m, body)
	} else if m.Kind == wire.Batch && p.term(m.Version) == nil && m.Version < p.rosters.Oldest().Version {
		p.replayOrphans(m, body)
	}
}

// logged is a record of the log, without its period.
type logged struct {
	kind wire.Kind
	body store.Ref
}

func (t *term) replay(m wire.Message, body store.Ref) {
	switch m.Kind {
	case wire.Observation, wire.Receipt:
		t.reporter.Replay(m, body)
	case reporter.StrandedNote:
		t.reporter.Strand(m)
	default:
		t.member.Replay(m, body)
	}
}

// replayUnread gives a term that has just been seated the records that the start could not.
func (p *Peer) replayUnread(t *term) {
	for _, period := range slices.SortedFunc(maps.Keys(p.unread), func(a, b wire.Period) int { return cmp.Compare(a.Epoch, b.Epoch) }) {
		if period.Version != t.version() {
			continue
		}
		for _, record := range p.unread[period] {
			if body, intact := p.disk.Read(period.Epoch, record.body); intact {
				t.replay(wire.Message{Kind: record.kind, Period: period, Body: body}, record.body)
			}
		}
		delete(p.unread, period)
		p.unseated = slices.DeleteFunc(p.unseated, func(l ledger) bool { return l.Period == period })
	}
}
