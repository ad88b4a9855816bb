package plane

// This file signs mates' seals: rule 7.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// awaitedSeal is a mate's. Once all its reports are logged it has a root, and is signed when the log is safe up to mark.
type awaitedSeal struct {
	Names
	epoch  uint64
	came   time.Duration
	lookAt time.Duration
	root   []byte
	mark   store.Mark
}

func (p *Plane) takeSeal(l *link, epoch uint64, names Names) {
	if l.mate && len(l.seals) < 2*maxSeals {
		l.seals = append(l.seals, &awaitedSeal{Names: names, epoch: epoch, came: p.now.Mono})
	}
}

// signSeals signs each of a mate's whose reports are all on the disk.
func (p *Plane) signSeals(l *link) {
	l.seals = slices.DeleteFunc(l.seals, func(s *awaitedSeal) bool {
		if p.now.Mono > s.came+SealLife || s.root == nil && !p.gather(l, s) {
			return true
		}
		if s.root == nil || !p.Disk.Safe(s.mark) {
			return false
		}
		p.send(l, wire.Signature, s.epoch, append(s.root, p.sign(s.epoch, [32]byte(s.root))...), !s.Flag && p.busy())
		return true
	})
}

func (p *Plane) sign(epoch uint64, root [32]byte) []byte {
	p.work -= params.SignatureWork
	v := p.seat.Rules
	return v.Network.Sign(p.seat.Key, rules.ReceiptDomain, rules.ReceiptBody(v.Period(epoch), p.committee, root))
}

// gather gives a seal its root, once all its reports are shared and not slow. It returns false if they never can be.
func (p *Plane) gather(l *link, s *awaitedSeal) bool {
	if fed := l.follower != nil && l.follower.fed; p.now.Mono < s.lookAt && !fed || p.work <= 0 || s.epoch > p.lastServed() {
		return true
	}
	t := p.table(s.epoch)
	if t == nil || !p.open(t) {
		return t != nil
	}
	s.lookAt = p.now.Mono + max(params.Tick, (p.now.Mono-s.came)/3)
	missing := p.missing[:0]
	ready := true
	t.warm(s.Names.Names)
	for _, name := range s.Names.Names {
		if len(missing) == PageRows { // The rest can wait until those have come, since they may not exist.
			break
		}
		p.work -= params.NameWork
		switch r := t.find(name); {
		case r == nil && l.follower != nil && l.follower.withdrawn[name]:
			return false
		case r == nil:
			missing = append(missing, Row{Marks: Shared, Name: name})
		case r.places.of(p.committee) == 0 || !r.marks.has(toAny):
			return false
		case r.marks.has(Slow) && !p.mayPromote(l, t, r), !p.mark(t, r, Shared):
			ready = false
		}
	}
	p.missing = missing
	if len(missing) == 0 {
		return !ready || p.findRoot(t, s)
	}
	waited := s.Flag || !p.busy() || p.now.Mono >= s.came+wantAfter
	if waited && l.follower != nil && l.owed[KeptLane] < Credit && p.hasRoom() && len(l.follower.asked) < int(Lanes)*Credit {
		p.want(l, KeptLane, t, missing)
	}
	return true
}

// mayPromote charges a slow report to its sealer's ration, and to its holder's share.
func (p *Plane) mayPromote(l *link, t *table, r *row) bool {
	if !l.ration.Take(p.now.Mono) {
		return false
	}
	if report, intact := p.report(t, r); !intact || !p.spendShare(report.Holder) {
		return false
	}
	l.owed[KeptLane] = max(0, l.owed[KeptLane]-1) // Those pay for it, and not the flood budget.
	return true
}

func (p *Plane) findRoot(t *table, s *awaitedSeal) bool {
	reports := make([]evidence.Report, len(s.Names.Names))
	for i, name := range s.Names.Names {
		if reports[i] = p.named(t, name); reports[i].Item == "" {
			return false
		}
	}
	batches := batchesOf(reports, func(i int) bool { return t.find(s.Names.Names[i]).places.of(p.committee) == ToTwin })
	if batches == nil {
		return false
	}
	p.noteUnsaved(t, reports)
	root := rules.NewSeal(batches...).Root
	s.root, s.mark = root[:], p.awaitDisk(s.Flag)
	return true
}
