package clearing

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Five hosts serve 60 followers, each over a line of 1 MiB/s that those share. An authority changes a plea of 170 kB, and again while that is on its way.
func TestALargePleaHoldsUpNoFollowersHeartbeats(t *testing.T) {
	const bytesPerTick = int(1 << 20 * params.Tick / time.Second)
	type parcel struct {
		to    int
		frame []byte
		sent  time.Duration
	}
	w, followers := newTown(t, 5), make([]*Exchange, 60)
	for i := range followers {
		f := NewExchange(w.net, NewBook(w.voices(), start))
		followers[i], f.Follows, f.Lot = f, true, uint(i)
		f.SetNeighbours(0, w.Roster.IDs())
		for _, host := range w.nodes {
			f.LinkUp(host.id)
			host.LinkUp(params.FirstGuest + roster.ID(i))
		}
	}
	lines, credit, longest := make([][]parcel, len(w.nodes)), make([]int, len(w.nodes)), time.Duration(0)
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.now += params.Tick {
			for h, host := range w.nodes {
				host.Tick(w.now, false, func(to roster.ID, frame []byte) {
					if to >= params.FirstGuest {
						lines[h] = append(lines[h], parcel{int(to - params.FirstGuest), frame, w.now})
					}
				})
				for credit[h] = min(0, credit[h]) + bytesPerTick; credit[h] > 0 && len(lines[h]) > 0; lines[h] = lines[h][1:] {
					p := lines[h][0]
					credit[h], longest = credit[h]-len(p.frame), max(longest, w.now-p.sent)
					rulestest.Must(0, followers[p.to].Receive(w.now, host.id, p.frame))
				}
			}
			for i, f := range followers {
				f.Tick(w.now, false, func(to roster.ID, frame []byte) {
					rulestest.Must(0, w.nodes[to].Receive(w.now, params.FirstGuest+roster.ID(i), frame))
				})
			}
		}
	}
	var p *Plea
	for serial := range uint64(2) {
		run(time.Second)
		p = rulestest.Must(w.authority(0).sign(Edition{Roster: 1, Serial: serial}, slices.Repeat(padded("news")[:120], 6)))
		for _, host := range w.nodes {
			rulestest.Must(0, host.book.Put(p))
			run(params.Tick)
		}
	}
	if run(5 * time.Second); longest > time.Second {
		t.Errorf("a frame waited %v for the line", longest)
	}
	if i := slices.IndexFunc(followers, func(f *Exchange) bool { return f.book.edition(p.Signer) != p.Edition }); i >= 0 {
		t.Errorf("after 5 s follower %d lacks the plea", i)
	}
}
