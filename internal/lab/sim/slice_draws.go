package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// stockSize leaves about 60 draws below the last ticket in the sample of an item that half of 400,000 peers hold.
const stockSize = 1 << 15

// stockDraws is a backend that lets stand-ins choose their tickets, as they do for stamps: to find the holders with low ones would take
// a draw for every delivery in the network. A chosen draw is another message's, and passes for any key's.
// Peers that run make true draws, and are charged for checking both kinds.
type stockDraws struct {
	sigtest.Backend
	wanted *evidence.Ticket // set while a stand-in draws
	stock  []stocked        // by ticket
	passes map[sig.Draw]bool
	took   time.Duration // of real CPU time
}

type stocked struct {
	ticket evidence.Ticket
	draw   sig.Draw
}

// Draw returns a true draw, or else the stock's nearest at or below the wanted ticket.
func (d *stockDraws) Draw(k *sig.PrivateKey, message []byte) sig.Draw {
	defer d.time(threadTime())
	if d.wanted == nil {
		return d.Backend.Draw(k, message)
	}
	if d.stock == nil {
		d.passes = map[sig.Draw]bool{}
		for i := range uint32(stockSize) {
			draw := d.Backend.Draw(k, binary.BigEndian.AppendUint32(nil, i))
			d.stock = append(d.stock, stocked{evidence.Ticket(binary.BigEndian.Uint32(draw.Value())), draw})
			d.passes[draw] = true
		}
		slices.SortStableFunc(d.stock, func(a, b stocked) int { return cmp.Compare(a.ticket, b.ticket) })
	}
	above := sort.Search(len(d.stock), func(i int) bool { return d.stock[i].ticket > *d.wanted })
	return d.stock[max(0, above-1)].draw
}

// VerifyDraw takes true draws, and the stock's.
func (d *stockDraws) VerifyDraw(s sig.Signed) bool {
	defer d.time(threadTime())
	return d.passes[sig.Draw(s.Signature)] || d.Backend.VerifyDraw(s)
}

func (d *stockDraws) time(from time.Duration) { d.took += threadTime() - from }
