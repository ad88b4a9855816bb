package clearing

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// Three of seven have cleared a message. One of those is down, with two others, when the remaining four come back with empty disks.
func TestNodesWithEmptyDisksDoNotVouchForEachOthersClearings(t *testing.T) {
	w := newTown(t, 7)
	w.askEnough(asks(day, "news"))
	w.await("news", true, 5*time.Second)
	back, away := []*resident{w.nodes[0], w.nodes[1], w.nodes[3], w.nodes[4]}, []*resident{w.nodes[2], w.nodes[5], w.nodes[6]}
	for _, n := range back {
		own := n.book.Plea(Signer{Member: n.id})
		if w.wipe(n); own != nil {
			_ = n.book.Put(own) // It is beside the keys.
		}
	}
	for _, n := range away {
		w.disconnect(n)
	}
	w.run(8 * time.Second)
	for _, n := range back {
		if !n.Behind() && !n.book.Cleared([]byte(key("news"))) {
			t.Errorf("node %d answers without the clearing", n.id)
		}
	}
}

func TestWhatEndsTheWaitAfterAnOutage(t *testing.T) {
	for name, relief := range map[string]func(*town, *resident){
		"the last node returns":          func(w *town, _ *resident) { w.connect(w.nodes[6]) },
		"the list gives up waiting":      func(_ *town, n *resident) { n.Sound = true },
		"the disks were whole after all": func(w *town, n *resident) { n.Intact = true; w.connect(n) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7)
			for _, n := range w.nodes[:6] {
				w.wipe(n)
			}
			w.disconnect(w.nodes[6])
			follower := w.nodes[0] // It has replaced the host that is away.
			follower.Follows = true
			follower.SetNeighbours(w.now, follower.neighbours[:5])
			w.run(time.Minute)
			for _, n := range w.nodes[:6] {
				if !n.Behind() {
					t.Errorf("node %d has not waited", n.id)
				}
				relief(w, n)
			}
			w.run(time.Second)
			for _, n := range w.nodes[:6] {
				if n.Behind() {
					t.Errorf("node %d still waits", n.id)
				}
			}
		})
	}
}

// Every disk that has the pleas is away for longer than the list waits.
func TestEmptyDisksVouchForNothingHoweverLongTheRestAreAway(t *testing.T) {
	loseAClearing(t, func(n *resident) { n.Sound = true })
}

func TestSnapshotsDoNotVouchForEachOthersClearings(t *testing.T) {
	loseAClearing(t, func(n *resident) { n.Intact, n.Rebooted = true, true })
}

func TestAPowerCutWhileAThirdAreSilentHoldsNoAnswerBack(t *testing.T) {
	for _, members := range []int{4, 7, 100, 300} {
		w := newTown(t, members)
		for _, n := range w.nodes {
			n.Rebooted = true
		}
		for _, n := range w.corrupt() {
			attacks["silent"](w, n)
		}
		w.await("news", false, 3*time.Second)
	}
}

func TestSnapshotsVouchForNothingHoweverLongTheRestAreAway(t *testing.T) {
	loseAClearing(t, func(n *resident) { n.Intact, n.Rebooted, n.Sound = true, true, true })
}

// The five see just what they would after a power cut, beside two silent liars.
func TestSnapshotsVouchForNothingThoughFewAreAway(t *testing.T) {
	if !knownbug.Open(t, "P166", `answers without the clearing`) {
		loseAClearingWhile(t, 2, func(n *resident) { n.Intact, n.Rebooted = true, true })
	}
}

func TestARebootedMajorityAnswersOnceOneMoreIsBack(t *testing.T) {
	w := newTown(t, 5)
	w.disconnect(w.nodes[0])
	w.disconnect(w.nodes[1])
	for _, n := range w.nodes[2:] {
		n.Rebooted, n.Sound = true, true
	}
	w.run(time.Minute)
	w.connect(w.nodes[1])
	w.run(5 * time.Second)
	for _, n := range w.nodes[1:] {
		if n.Behind() {
			t.Errorf("node %d still waits", n.id)
		}
	}
}

// Four of seven start with no pleas, while the askers are away.
func loseAClearing(t *testing.T, started func(*resident)) { loseAClearingWhile(t, 3, started) }

func loseAClearingWhile(t *testing.T, absent int, started func(*resident)) {
	w := newTown(t, 7)
	w.askEnough(asks(day, "news"))
	w.await("news", true, 5*time.Second)
	away, back := w.nodes[:absent], w.nodes[absent:]
	for _, n := range back {
		w.wipe(n)
		started(n)
	}
	for _, n := range away {
		w.disconnect(n)
	}
	w.run(time.Minute)
	for _, n := range back {
		if !n.Behind() && !n.book.Cleared([]byte(key("news"))) {
			t.Errorf("node %d answers without the clearing", n.id)
		}
	}
}
