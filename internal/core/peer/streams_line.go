//go:build streams

package peer

import "tallyfold.org/tallyfold/internal/core/params"

// A line numbers the mail that waits with a relay, as it is first offered, and calls the numbers at a pace.
// Batches come again in any order, or never. Those that never do only waste their turns.
type line struct {
	numbers map[uint64]int // by key
	last    int
	// called is the highest number that may come in, less lineSlack.
	called float64
}

// lineSlack is how many reports an empty line lets in at once.
const lineSlack = MailPerTurn

func (l *line) has(key uint64) bool { return l.numbers[key] != 0 }

// call lets so many more come in.
func (l *line) call(reports float64) { l.called = min(l.called+reports, float64(l.last)) }

// join says whether some keys' turn has come, on average. They then leave the line.
func (l *line) join(keys []uint64, open bool) (admitted bool) {
	if l.numbers == nil || len(l.numbers) >= params.RefusalsRemembered {
		*l = line{numbers: map[uint64]int{}}
	}
	sum := 0
	for _, key := range keys {
		if !l.has(key) {
			l.last++
			l.numbers[key] = l.last
		}
		sum += l.numbers[key]
	}
	if !open || float64(sum) > (l.called+lineSlack)*float64(len(keys)) {
		return false
	}
	for _, key := range keys {
		delete(l.numbers, key)
	}
	return true
}
