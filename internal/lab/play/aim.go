package play

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// offerAimed plays a deliver line whose item is to belong to committee 0, by changing the end of
// its fingerprint, as a spammer could. The history shows an ordinary delivery of what was found.
func (p *player) offerAimed(line trace.Line) {
	if p.rules == nil {
		p.rules = rules.New(p.Genesis, sig.NewNetwork(p.Genesis.ID()), p.Roster)
	}
	scheme, schemeErr := evidence.ParseScheme(p.schemeOf(line.Scheme))
	fingerprint, hexErr := hex.DecodeString(line.Deliver)
	for try := uint32(0); ; try++ {
		item, err := evidence.NewItem(scheme, fingerprint)
		if err = errors.Join(schemeErr, hexErr, err); err != nil {
			p.fail(err)
			return
		}
		if p.rules.Assign(item).Home == 0 {
			break
		}
		binary.BigEndian.PutUint32(fingerprint[len(fingerprint)-4:], try)
	}
	line.Deliver = hex.EncodeToString(fingerprint)
	p.offer(line)
}

// pick plays a deliver line whose sender would like to pick recipients by their tickets.
// Nobody knows a ticket before the delivery, so any are as good as any others.
func (p *player) pick(line trace.Line) {
	line.To = slices.Concat(line.To[:line.Lowest], line.To[len(line.To)-line.Highest:])
	p.offer(line)
}
