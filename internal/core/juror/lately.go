package juror

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// lately has the items that were listed so lately that the proposer of an open ballot may not have known.
// A liar can arrange that for an entry of every proposal, so such an entry must not sink one.
type lately struct {
	newer, older map[uint64]struct{} // by store.Key
	turnAt       time.Duration
}

// age forgets items after one or two spans. A span is how far behind a proposer can be, and the life of its ballot.
func (l *lately) age(now time.Duration) {
	if now >= l.turnAt {
		l.newer, l.older, l.turnAt = nil, l.newer, now+params.Lag+params.BallotLife
	}
}

func (l *lately) add(item evidence.Item) {
	if l.newer == nil {
		l.newer = map[uint64]struct{}{}
	}
	l.newer[store.Key(item)] = struct{}{}
}

func (l *lately) has(item evidence.Item) bool {
	_, newer := l.newer[store.Key(item)]
	_, older := l.older[store.Key(item)]
	return newer || older
}
