package remember

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// "Search names only an item that was listed" (remember.go), and a peer with a bad clock "gives no wrong answer" (clock.go).
func TestAClockAt1970RemembersNothingThatWasNeverListed(t *testing.T) {
	if age, ok, _ := open(t, t.TempDir(), smallBudget).Search(item(0), time.Unix(60, 0)); ok {
		t.Errorf("an empty store says that the item was listed %v ago", age)
	}
}

type stalled struct {
	io.ReaderAt
	until chan struct{}
}

func (s stalled) ReadAt(p []byte, offset int64) (int, error) {
	<-s.until
	return s.ReaderAt.ReadAt(p, offset)
}

func TestLookupsDoNotWaitForAHungDisk(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, relief := open(t, dir, smallBudget), make(chan struct{})
		add(t, s, 0, 900, noon)
		s.generations[0].blocks = stalled{s.generations[0].blocks, relief}
		time.AfterFunc(time.Minute, func() { close(relief) })
		began := time.Now()
		for i := range 900 {
			if _, ok, whole := s.Search(item(i), noon); ok || whole {
				t.Fatalf("after %v: remembered %v, with all files read: %v", time.Since(began), ok, whole)
			}
		}
		if s.Note(item(900), noon); recalled(s, 900, 901) != 1 || time.Since(began) > time.Second {
			t.Errorf("900 lookups and a note took %v", time.Since(began))
		}
		time.Sleep(2 * time.Minute)
		if got := recalled(s, 0, 901); got != 901 {
			t.Errorf("once the disk is back, %d are recalled", got)
		}
	})
}
