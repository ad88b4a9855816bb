package clearing

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// forgetMember has the last member leave, and so many versions follow that no roster names its key. It returns its last plea.
func forgetMember(w *town) *Plea {
	gone := w.nodes[len(w.nodes)-1]
	last := plead(w.t, gone.book, w.member(gone.id), asks(day, "news"))
	w.run(time.Second)
	w.disconnect(gone)
	w.nodes = w.nodes[:gone.id]
	w.next(func(d *roster.Draft) { rulestest.Must(0, d.Leave(gone.id)) })
	for range roster.Kept + 1 {
		w.next()
	}
	for _, n := range w.nodes {
		n.book.SetVoices(w.voices())
		n.neighbours = n.neighbours[:len(n.neighbours)-1]
	}
	return last
}

func TestAFormerPleaOutlastsEveryDiskWhileItsKeyIsOnNoRoster(t *testing.T) {
	w := newTown(t, 8)
	last := forgetMember(w)
	w.disconnect(w.nodes[0])
	w.disconnect(w.nodes[1])
	for _, n := range w.nodes[2:] {
		w.wipe(n)
		if w.run(10 * time.Second); n.book.former[last.Key] == nil {
			t.Fatalf("node %d has not got it back", n.id)
		}
	}
}

func TestAThirdCannotMakeUpAFormerPlea(t *testing.T) {
	w := newTown(t, 8)
	last := forgetMember(w)
	for _, n := range w.nodes[3:] {
		delete(n.book.former, last.Key)
	}
	victim := w.nodes[6]
	w.wipe(victim)
	if w.run(10 * time.Second); len(victim.book.former) > 0 {
		t.Error("it keeps a plea that only three of its six neighbours gave")
	}
	frame := append([]byte{0, recalled}, last.encoded...)
	if victim.Receive(w.now, 0, frame) == nil || len(victim.book.former) > 0 {
		t.Error("one of them can give it twice")
	}
}
