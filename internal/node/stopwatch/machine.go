package stopwatch

import (
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Around returns a machine whose frames show the watch every stage but Gathered. It verifies nothing.
func (w *Watch) Around(m peer.Machine) peer.Machine { return &watched{Machine: m, watch: w} }

type watched struct {
	peer.Machine
	watch *Watch
	self  roster.ID
}

func (m *watched) Receive(now clock.Time, from roster.ID, frame []byte) error {
	m.read(frame)
	return m.Machine.Receive(now, from, frame)
}

func (m *watched) Tick(now clock.Time) peer.Effects {
	fx := m.Machine.Tick(now)
	if fx.Links != nil {
		m.self = fx.Links.Self
	}
	for _, f := range fx.Frames {
		m.read(f.Bytes)
	}
	return fx
}

func (m *watched) read(frame []byte) {
	for in := wire.ReadFrame(frame); in.Next(); {
		switch {
		case in.Kind.In(wire.Proof, wire.Offer) && in.Routed && in.Origin == m.self:
			m.passFirst(Proved, in.Body)
		case in.Kind == wire.Proof && (!in.Routed || in.To == m.self):
			m.passFirst(AtJury, in.Body)
		case in.Kind == wire.Proposal:
			proposal, _ := rules.ReadProposal(in.Period, in.Body)
			for _, e := range proposal.Entries {
				m.watch.Pass(Proposed, e.Item)
			}
		case in.Kind == wire.Update:
			update, _ := rules.ReadUpdate(in.Message)
			for _, e := range update.Entries {
				if m.watch.passed[e.Item].has(Proposed) {
					m.watch.Pass(Certified, e.Item)
				}
			}
		}
	}
}

// passFirst is for a body that begins with its item.
func (m *watched) passFirst(stage Stage, body []byte) {
	in := wire.NewReader(body)
	if item := evidence.ReadItem(in); in.Err() == nil {
		m.watch.Pass(stage, item)
	}
}
