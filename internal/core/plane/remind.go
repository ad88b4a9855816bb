package plane

// A member that has run from a copy of its folder, and then goes back to the first, finds no sign of that on its disk.
// But the copy was taken for a loss, and a statement's Lost never falls. So mates keep its word for that, and remind it.

import (
	"encoding/binary"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// LossDomain is that of a member's signature on its Loss.
const LossDomain sig.Domain = "loss"

// A Loss is a statement's Lost, signed so that no liar can make one up. Only its signer verifies it. The zero value is none.
type Loss struct {
	Lost      uint64
	Signature [sig.SignatureSize]byte
}

type reminder struct {
	ownLoss Loss
	// losses has the latest of each member that has been a mate in this run.
	losses map[roster.ID]Loss
	// wasReminded says that a mate has shown this peer a loss in this run.
	wasReminded bool
}

func lossBody(lost uint64) []byte { return binary.BigEndian.AppendUint64(nil, lost) }

// pack leaves out none, so it must come last.
func (l Loss) pack(b []byte) []byte {
	if l.Lost == 0 {
		return b
	}
	return append(appendNumbers(b, l.Lost), l.Signature[:]...)
}

func readLoss(in *wire.Reader) (l Loss) {
	if !in.More() {
		return l
	}
	if l.Lost = uint64(in.Int()); l.Lost == 0 {
		in.Fail()
	}
	in.Fill(l.Signature[:])
	return l
}

// lossToTell returns the peer's own, once in each session with a mate. If a crash then undoes its date, the disk has a Lost of Never, or shows the loss again.
func (p *Plane) lossToTell(l *link) Loss {
	lost := p.statement.Lost
	if !l.mate || lost == Never || lost == l.follower.toldLost {
		return Loss{}
	}
	if p.ownLoss.Lost != lost {
		p.ownLoss = Loss{lost, [sig.SignatureSize]byte(p.seat.Rules.Network.Sign(p.seat.Key, LossDomain, lossBody(lost)))}
	}
	l.follower.toldLost = lost
	return p.ownLoss
}

func (p *Plane) keepLoss(l *link, loss Loss) {
	if l.mate && loss.Lost > p.losses[l.id].Lost {
		p.losses[l.id] = loss
	}
}

// lossToRemindOf is for a session's first Level. No member that has started vouches for anything until it has had Levels.
func (p *Plane) lossToRemindOf(l *link) Loss {
	if l.server.reminded {
		return Loss{}
	}
	l.server.reminded = true
	return p.losses[l.id]
}

// takeReminder verifies one in each session. It passes over a date in the future, which a clock that was fast has given: no new loss could outdo that.
func (p *Plane) takeReminder(f *follower, loss Loss) {
	if loss.Lost <= p.statement.Lost || loss.Lost > p.untouched() || f.reminded {
		return
	}
	f.reminded = true
	if p.seat.Rules.SignedBy(rules.Signature{Member: p.seat.Self, Bytes: loss.Signature[:]}, LossDomain, lossBody(loss.Lost)) {
		p.lose()
		p.wasReminded = true
	}
}

// onceReminded returns what a mate will state when it has taken this peer's reminder.
func (p *Plane) onceReminded(id roster.ID, s Statement) Statement {
	if lost := p.losses[id].Lost; s.Lost < lost && lost <= p.untouched() {
		return Statement{Lost: Never, Rebooted: Never}
	}
	return s
}

// remindedOwnOf is ownOf for a peer that has lost its disk. A mate that has yet to catch up since its start may have a reminder coming.
func remindedOwnOf(e Era) uint64 { return max(e.Own, e.Away) }
