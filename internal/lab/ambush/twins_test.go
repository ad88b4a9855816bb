package ambush

// Each test here plays two stories, of which one owes an answer that would be wrong in the other. Some peers have the same
// disks and clocks in both, and hear the very same bytes. So whatever rule they follow, it fails in one.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// overhear runs on, and returns a digest of all that some peers were sent meanwhile, and when.
func (w *world) overhear(d time.Duration, ids []roster.ID) string {
	digest, messages := sha256.New(), 0
	w.Tap(func(from, to roster.ID, m wire.Message) bool {
		if slices.Contains(ids, to) {
			fmt.Fprintln(digest, w.elapsed, from, to, m.AppendTo(nil))
			messages++
		}
		return true
	})
	if w.run(d); messages == 0 {
		w.Fatal("setting up: they heard nothing")
	}
	return fmt.Sprintf("%d messages, %.8x", messages, digest.Sum(nil))
}

func wantTwins(t *testing.T, members int, epoch time.Duration, play func(w *world, harmless bool) (heard string)) {
	t.Parallel()
	var heard []string
	for _, harmless := range []bool{true, false} {
		w := emptyTown(t, members, epoch)
		w.restart(w.Roster.IDs()...)
		w.awaitTheStart()
		w.run(2 * time.Second)
		heard = append(heard, play(w, harmless))
	}
	if heard[0] != heard[1] {
		t.Errorf("the stories can be told apart: %v", heard)
	}
}

// N85. Seven lose power for 30 s; or go on to list an item, and are booted from snapshots. The last stays away.
func TestAPowerCutLooksJustLikeARollbackPastAListing(t *testing.T) {
	wantTwins(t, 7, time.Minute, func(w *world, harmless bool) string {
		all, back, item, boot := w.Roster.IDs(), span(0, 6), w.item(evidence.Stamp), w.elapsed+30*time.Second
		var restores []func()
		for _, id := range back {
			restores = append(restores, w.backup(id, false))
		}
		if !harmless {
			w.deliver(item, all...)
			w.wantShown(all, item)
		}
		w.kill(all...)
		w.run(boot - w.elapsed)
		for _, restore := range restores {
			restore()
		}
		return w.overhear(rules.Retain*w.Genesis.Epoch, back)
	})
}

// K214 and K213. One member is down for an epoch while the rest are apart; or it hands over meanwhile, and is booted from a snapshot.
func TestARebootLooksJustLikeAForgottenHandover(t *testing.T) {
	for _, members := range []roster.ID{3, 7} {
		t.Run(fmt.Sprint("among ", members), func(t *testing.T) {
			wantTwins(t, int(members), 20*time.Second, func(w *world, harmless bool) string {
				turncoat, boot := members/2, w.elapsed+w.Genesis.Epoch
				restore := w.backup(turncoat, false)
				if w.setApart(span(0, turncoat)...); harmless {
					w.kill(span(turncoat, members)...)
				} else {
					next, keys := admitting(w.Network, w.epoch()+roster.Notice, 7)
					w.giveVersion(next, members-1)
					for _, key := range keys {
						w.add(key, w.Roster, next.Roster)
					}
				}
				w.run(boot - w.elapsed)
				w.kill(turncoat)
				w.setApart(span(0, turncoat+1)...)
				restore()
				heard := w.overhear(8*w.Genesis.Epoch, span(0, turncoat+1))
				if !harmless {
					item, rest := w.claimAt(0), span(turncoat+1, members+7)
					w.deliver(item, rest...)
					w.await("the listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, rest...) })
				}
				return heard
			})
		})
	}
}

// Y63. Five of nine are down, or go on behind a cut. The rest have a version in which they are a majority.
func TestAnOldMajorityThatIsDownLooksJustLikeOneThatDenies(t *testing.T) {
	wantTwins(t, 9, 20*time.Second, func(w *world, harmless bool) string {
		five, rest, item := span(0, 5), span(5, 11), w.claimAt(0)
		if w.setApart(five...); harmless {
			w.kill(five...)
		}
		next, keys := admitting(w.Network, w.epoch()+roster.Notice, 2)
		w.giveVersion(next, rest[0])
		for _, key := range keys {
			w.add(key, w.Roster, next.Roster)
		}
		w.runEpochs(roster.Notice + 1)
		w.deliver(item, rest...)
		heard := w.overhear(4*w.Genesis.Epoch, rest)
		if !harmless && !w.someSay(client.NotPopular, item, five) {
			w.Error("setting up: the five do not deny the item")
		}
		return heard
	})
}
