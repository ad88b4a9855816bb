package remember

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
)

// proves returns the length of the way from a head to an item's note, or 0.
func (a *absence) proves(s *Store, i int, at time.Time) int {
	proof, found := s.Prove(item(i), a.epochAt(at), at.Truncate(time.Minute), a.head())
	if !found {
		return 0
	}
	last := rules.Summary{Earlier: proof.Head.Past}
	for _, next := range proof.Summaries {
		if !slices.Contains(last.Earlier, next.Ref()) {
			a.Fatal("the way is broken")
		}
		last = next
	}
	if !slices.Contains(last.Notes, proof.Note) || proof.Note.Hash != hashOf(item(i)) {
		a.Fatal("the way leads to another note")
	}
	return len(proof.Summaries)
}

// Something is listed every two seconds, for three hours.
func TestTheWayToAnOldNoteIsShort(t *testing.T) {
	a := newAbsence(t)
	s := a.member(0, DefaultBudgetBytes)
	at := func(i int) time.Time { return a.began.Add(time.Duration(2*i) * time.Second) }
	for i := range 5400 {
		a.add(s, i, i+1, at(i))
	}
	for i := 0; i < 5400; i += 271 {
		if length := a.proves(s, i, at(i)); length == 0 || length > 3+2*60+2*30 {
			t.Errorf("the way to note %d has %d summaries", i, length)
		}
	}
}

func TestANoteFromBeforeAnOutageIsProvedByAHeadOfItsTime(t *testing.T) {
	a := newAbsence(t)
	s := open(t, a.dir, DefaultBudgetBytes)
	if a.addSingly(s, 3); s.archive.flush() != nil {
		t.Fatal("the archive cannot be written")
	}
	if a.outage(); a.proves(s, 1, a.began) == 0 || a.proves(s, 3, a.began) > 0 {
		t.Error("it should prove what was listed, and only that")
	}
}

func TestADamagedArchiveIsMendedWhileMailIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := fetched(t)
		s, stop := a.start()
		defer stop()
		if err := os.Truncate(s.archive.pathOf(volumeOf(a.began.UnixMilli())), 120); err != nil || a.proves(s, 0, a.began) > 0 {
			t.Fatal("setting up:", err)
		}
		for range 10 {
			if time.Sleep(time.Second); !denies(s, -1) {
				t.Fatal("mail gets no answer")
			}
		}
		if a.proves(s, 0, a.began) == 0 {
			t.Error("the note has no proof")
		}
	})
}

// Every member has lost one summary, and the only hash that leads to the older ones is in that.
func TestWhatNobodyHasIsNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		for i, keeper := range []*Store{others, a.member(0, DefaultBudgetBytes), others} {
			a.add(keeper, i, i+1, a.began)
		}
		s, stop := a.start()
		defer stop()
		if time.Sleep(2 * quickRetry); known(s, 0, 3, a.began) != 2 || !denies(s, -1) {
			t.Errorf("it has %d of the other two listings; mail is answered: %v", known(s, 0, 3, a.began), denies(s, -1))
		}
	})
}

// A third of the members are silent, and might have anything.
func TestWhatMembersHadNoRoomForIsNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, smallBudget)
		for i := range 10 {
			if a.add(others, 5000*i, 5000*(i+1), a.began.Add(time.Duration(i)*volumeSpan)); others.archive.flush() != nil {
				t.Fatal("the archive cannot be written")
			}
		}
		if kept, _ := others.archive.numbers(); len(kept) != 3 {
			t.Errorf("the budget is for 3 volumes, and it keeps %d", len(kept))
		}
		a.down(0, 3, true, time.Now().Add(MaxAge))
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Minute); known(s, 35_000, 35_100, a.began.Add(7*volumeSpan)) != 100 || !cleared(s, -1) {
			t.Errorf("it lacks what they have kept, or mail gets no answer")
		}
	})
}
