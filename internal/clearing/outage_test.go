package clearing

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// Three of seven have cleared a message. One of those is down, with two others, when the remaining four come back with empty disks.
func TestNodesWithEmptyDisksDoNotVouchForEachOthersClearings(t *testing.T) {
	if knownbug.Open(t, "P66", `answers without the clearing`) {
		return
	}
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
