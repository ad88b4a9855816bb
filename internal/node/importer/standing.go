package importer

// This file works out what a peer can vouch for, from the notes that it made of catching up and of losses.

import (
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// lostStatement vouches for nothing until the peer's mates have mended it.
var lostStatement = plane.Statement{Lost: plane.Never, Rebooted: plane.Never}

// handover is for how many epochs after a version's first its predecessor's committees may have saved reports.
const handover = 5

// lostInKey stands among the versions of a window's note, before the last epoch whose reports the peer may have lost.
const lostInKey = 0

type standing struct {
	// caughtUp is the latest version under which the peer has caught up, since its log was last in doubt.
	caughtUp *roster.Roster
	// shelved says that this log has had shelves, which are then gone.
	shelved bool
	// These three are what the window's last note says. noted has the versions under which the peer was level with its partners.
	whole     bool
	noted     map[uint64]uint64
	lossesEnd uint64
	// leftOut is the first epoch after those of the reports that could not be imported.
	leftOut uint64
}

func (s *standing) take(m wire.Message, rosters *roster.Chain) {
	switch m.Kind {
	case signerNote:
		s.shelved = true
	case restored:
		s.caughtUp = nil
	case caughtUp:
		r := rosters.Version(m.Version)
		if r != nil && r.FromEpoch <= m.Epoch && (s.caughtUp == nil || s.caughtUp.Version < r.Version) {
			s.caughtUp = r
		}
	case window:
		s.takeWindowNote(wire.NewReader(m.Body))
	}
}

func (s *standing) takeWindowNote(in *wire.Reader) {
	switch form := in.Byte(); form {
	case wholeForm, lostForm:
		s.whole, s.noted, s.lossesEnd = form == wholeForm, map[uint64]uint64{}, 0
		for in.More() {
			key := in.Uint64()
			s.noted[key] = in.Uint64()
		}
	case lossesForm:
		for in.More() {
			_, _, _ = in.Sized(), in.Int(), in.Int() // These name a committee.
			s.lossesEnd = max(s.lossesEnd, after(in.Uint64()))
		}
	}
}

// after returns the first epoch that a loss which ends in one does not touch. For 0 there was no loss.
func after(last uint64) uint64 {
	if last == 0 {
		return 0
	}
	return min(last, plane.Never-1) + 1
}

func (s *standing) lose(epoch uint64) { s.leftOut = max(s.leftOut, after(epoch)) }

// statement says no more than the peer's own release would have signed for.
func (s *standing) statement(g *genesis.Genesis) plane.Statement {
	r := s.caughtUp
	if r == nil || s.shelved {
		return lostStatement
	}
	era, windowed := plane.Era{Version: r.Version, Own: s.leftOut}, r.WindowEpochs(g.Epoch) > 1
	if windowed {
		if !s.whole {
			return lostStatement
		}
		era.Own = max(era.Own, after(s.noted[lostInKey]))
		era.Past = s.lossesEnd
	}
	if era.Own == plane.Never {
		return lostStatement
	}
	statement := plane.Statement{Lost: era.Own}
	if r.Version > 1 {
		begun := r.FromEpoch + handover
		if !windowed || s.noted[r.Version] == 0 { // Its partners have not given it all that they had.
			era.Past = max(era.Past, begun)
		}
		era.Past = max(era.Past, era.Own)
		// Catching up under this version gave it nothing back of what it had signed for under others.
		statement.Lost = max(era.Own, begun)
	}
	statement.Eras = []plane.Era{era}
	return statement
}
