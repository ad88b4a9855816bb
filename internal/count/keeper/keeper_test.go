package keeper_test

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/keeper"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/wire"
)

const next = counttest.Epoch + 1

// Of 15 keepers, 8 make a beacon.
func TestCombining(t *testing.T) {
	w := counttest.New(t, 15)
	// A script has a letter for each keeper: a true share, a false one, one that is not a point, or one that it did not sign.
	for _, tc := range []struct {
		name, script string
		made         bool
		cheats       uint64
	}{
		{"a majority", "tttttttt", true, 0},
		{"one short", "ttttttt", false, 0},
		{"false shares are sorted out", "fffmmtttttttt", true, 5},
		{"and do not make up the number", "fttttttt", false, 1},
		{"a forwarder cannot frame a keeper", "uutttttttt", true, 0},
	} {
		v := w.View(0)
		k := keeper.New(v.Kit, beacon.BLS, nil)
		for i, kind := range tc.script {
			id := w.Roster.Keepers[i]
			s := &wire.Share{Epoch: next, Share: beacon.BLS.Sign(w.Shares(id)[0], w.Net.ID, next)}
			switch kind {
			case 'f':
				s.Share = w.Beacon(next - 1)
			case 'm':
				s.Share = make([]byte, beacon.Size)
			}
			if s.Signature = w.Net.Sign(w.Keys[id], keeper.Domain, keeper.Body(next, s.Share)); kind == 'u' {
				s.Share = w.Beacon(next - 1)
			}
			k.TakeShare(v.Router, post.Flow{Origin: id}, s)
		}
		b := cmp.Or(k.Combine(), k.Combine())
		if (b != nil) != tc.made || b != nil && !bytes.Equal(b.Value, w.Beacon(next)) || v.Counters["false_shares"] != tc.cheats {
			t.Errorf("%s: %v, with %v", tc.name, b, v.Counters)
		}
	}
}

// Epochs are 20 s, and a beacon is due 3 s early.
func TestAJumpedClockDoesNotRunEpochsAhead(t *testing.T) {
	w := counttest.New(t, 15)
	for _, tc := range []struct {
		name         string
		passed, jump time.Duration
		learnt, want uint64
	}{
		{"not yet", 16 * time.Second, 0, 0, next - 1},
		{"due", 17 * time.Second, 0, 0, next},
		{"a jump ahead", time.Second, time.Hour, 0, next - 1},
		{"then time really passes", 17 * time.Second, time.Hour, 0, next},
		{"most keepers agree with the jump", time.Second, time.Hour, next + 9, next + 9},
		{"a jump back", 17 * time.Second, -10 * time.Second, 0, next - 1},
	} {
		v := w.View(0)
		k := keeper.New(v.Kit, beacon.BLS, w.Shares(0))
		counttest.Pass(v.Kit, tc.passed)
		v.Now.Wall = v.Now.Wall.Add(tc.jump)
		if k.Learn(max(next-1, tc.learnt)); k.Due() != tc.want {
			t.Errorf("%s: epoch %d is due, want %d", tc.name, k.Due(), tc.want)
		}
		counttest.Flush(v.Office)
		for _, id := range v.Office.Up() {
			v.Office.Hear(id, &wire.Pulse{EchoMs: uint64(v.Now.Mono.Milliseconds())})
		}
		k.Share(v.Router)
		if shared := counttest.Flush(v.Office) != nil; shared != (tc.want == next) {
			t.Errorf("%s: shared = %v", tc.name, shared)
		}
	}
}
