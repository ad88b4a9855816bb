package clearing

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func (n *resident) save() {
	for _, p := range n.book.Unsaved() {
		n.book.Restore(p)
	}
}

func TestAPleaCountsAndIsConfirmedOnlyFromDisks(t *testing.T) {
	w := newTown(t, 5)
	for _, n := range w.nodes {
		n.book.AwaitDisk()
	}
	w.run(time.Second)
	asker := w.nodes[0]
	plead(t, asker.book, w.authority(0), asks(day, "news"))
	p := plead(t, asker.book, w.authority(1), asks(day, "news"))
	w.run(params.Lag + time.Second)
	for i, n := range w.nodes[1:] {
		if n.book.Cleared([]byte(key("news"))) || !n.Behind() {
			t.Errorf("node %d has saved nothing, and shows the clearing or answers without it", n.id)
		}
		n.save()
		if w.run(time.Second); asker.HeldByMost(p) != (i >= 1) {
			t.Errorf("%d of 5 have it on disk; it is confirmed: %v", i+2, asker.HeldByMost(p))
		}
	}
	w.await("news", true, 0)
}

func TestANodeThatCatchesUpWaitsForItsDisk(t *testing.T) {
	w := newTown(t, 5)
	w.askEnough(asks(day, "news"))
	w.run(time.Second)
	n := w.nodes[4]
	w.wipe(n)
	n.book.AwaitDisk()
	if w.run(params.Lag - time.Second/2); !n.Behind() {
		t.Fatal("it answers without the clearing")
	}
	n.save()
	neverWrong(t, w, n)
}

func TestEmptyDisksVouchForNothingAfterACut(t *testing.T) {
	w := newTown(t, 5)
	w.run(time.Second)
	n := w.nodes[4]
	w.disconnect(n)
	n.cutOff = true
	w.askEnough(asks(day, "news"))
	w.run(time.Second)
	w.wipe(w.nodes[2])
	w.wipe(w.nodes[3])
	w.disconnect(w.nodes[0])
	w.disconnect(w.nodes[1])
	n.cutOff = false
	if w.run(time.Minute); !n.Behind() {
		t.Fatal("it answers without the clearing")
	}
	w.connect(w.nodes[0])
	w.connect(w.nodes[1])
	neverWrong(t, w, n)
}

// Three of five have the request. Its signer loses its disk, and meets only the other two.
func TestAWipedMemberSignsNothingWhileItsLastPleaMayBeAway(t *testing.T) {
	w := newTown(t, 5)
	n := w.nodes[0]
	w.disconnect(w.nodes[3])
	w.disconnect(w.nodes[4])
	p := plead(t, n.book, w.member(0), asks(day, "news"))
	w.run(5 * time.Second)
	w.wipe(n)
	w.disconnect(w.nodes[1])
	w.disconnect(w.nodes[2])
	n.Sound = true // The list has given up waiting.
	if w.run(time.Minute); n.Assured() {
		t.Fatal("it may sign")
	}
	w.connect(w.nodes[1])
	if w.run(5 * time.Second); !n.Assured() || n.book.edition(p.Signer) != p.Edition {
		t.Errorf("with a holder back, it may sign: %v", n.Assured())
	}
}

func TestANewcomersPleaSpreadsBeforeItIsAnybodysNeighbour(t *testing.T) {
	w := newTown(t, 6)
	newcomer := w.nodes[5]
	for _, n := range w.nodes[:5] {
		n.SetNeighbours(w.now, slices.DeleteFunc(slices.Clone(n.neighbours), func(id roster.ID) bool { return id == newcomer.id }))
	}
	plead(t, newcomer.book, w.authority(0), asks(day, "news"))
	plead(t, newcomer.book, w.authority(1), asks(day, "news"))
	w.await("news", true, 2*time.Second)
}

func TestAMemberThatReturnsIsHandedItsLastPlea(t *testing.T) {
	leaveAndReturn(t, newTown(t, 5), 0, func(*town) {})
}

func TestAMemberThatReturnsIsHandedItsLastPleaThoughDisksWereReplacedInTurn(t *testing.T) {
	leaveAndReturn(t, newTown(t, 5), 0, replaceDisks)
	leaveAndReturn(t, newTown(t, 5, func(s *roster.Sizes) { s.Window.Seconds = 3600 }), roster.Kept, replaceDisks)
}

func TestAMemberThatNoRosterNamesAnyMoreIsHandedItsLastPlea(t *testing.T) {
	leaveAndReturn(t, newTown(t, 5), roster.Kept, replaceDisks)
}

func replaceDisks(w *town) {
	for _, n := range w.nodes[:4] {
		n.neighbours = slices.DeleteFunc(slices.Clone(n.neighbours), func(id roster.ID) bool { return id == 4 })
		w.wipe(n)
		w.run(10 * time.Second)
	}
}

func leaveAndReturn(t *testing.T, w *town, versionsAway int, meanwhile func(*town)) {
	last := plead(t, w.nodes[4].book, w.member(4), asks(day, "news"))
	w.run(time.Second)
	w.disconnect(w.nodes[4])
	w.next(func(d *roster.Draft) { rulestest.Must(0, d.Leave(4)) })
	for range versionsAway {
		w.next()
	}
	w.next(func(d *roster.Draft) { d.Join(last.Key, w.net.VoteKey(w.Key(4)), "back.invalid:7400") })
	for _, n := range w.nodes {
		n.book.SetVoices(w.voices())
	}
	meanwhile(w)
	back := &resident{id: 5, neighbours: []roster.ID{0, 1, 2, 3}, Exchange: NewExchange(w.net, NewBook(w.voices(), start))}
	back.Self, w.nodes = back.id, append(w.nodes, back)
	w.connect(back)
	for end := w.now + 5*time.Second; !back.Assured() && w.now < end; {
		w.tick()
	}
	if got := back.book.Former(back.id); !back.Assured() || got == nil || got.Edition != last.Edition {
		t.Errorf("it may sign: %v; it has been handed %v", back.Assured(), got)
	}
}
