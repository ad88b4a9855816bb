package mailing

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

func TestASecondTryBringsTheSameTrueCopy(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for _, m := range []Mailing{New([]byte("a")), MadeUp([]byte("a"))} {
		copyAt := func(peer int, after time.Duration) [32]byte {
			cut := m.Delivered(peer, start, start.Add(after))
			e, err := excerpt.Parse(cut)
			if err == nil {
				err = e.Check(m.Item.Fingerprint(), start.Add(after))
			}
			if err != nil {
				t.Fatalf("%d bytes, %v in: %v", len(cut), after, err)
			}
			t.Logf("%s: %d bytes", m.domain, len(cut))
			return e.Copy
		}
		if first := copyAt(1, 0); first != copyAt(1, time.Minute) || first == copyAt(2, 0) || first == copyAt(1, 5*time.Hour) {
			t.Error("a copy must be the same for one peer's tries, and differ between peers and over hours")
		}
	}
}
