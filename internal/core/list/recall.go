package list

// A member misses entries while it is away, and loses notes with its disk. The summaries that heads lead to give both back.

import (
	"maps"
	"slices"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Recall takes notes of the summaries that heads lead to, and keeps those of entries that have lapsed. It is for the goroutine that writes.
// A summary cannot tell whether an entry was ever shown, so it adds nothing to one that lapsed here while it was held.
func (l *List) Recall(notes []rules.Note) {
	m := l.lapsed
	byEpoch := lo.GroupBy(notes, func(n rules.Note) uint64 { return n.CountedIn })
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		if epoch < m.expired || epoch >= l.oldest {
			continue
		}
		more := m.blockFor(epoch)
		var own []uint64
		if i, found := m.find(more.first); found {
			own = m.blocks[i].notes
		}
		for _, n := range byEpoch[epoch] {
			held := m.hash(evidence.Item(strings.TrimPrefix(string(n.Name), rules.ReportedMark))) | (epoch-more.first)<<countBits
			if _, onlyHeld := slices.BinarySearch(own, held); !onlyHeld {
				more.notes = append(more.notes, held|uint64(min(n.Count, countMask)))
			}
		}
		slices.Sort(more.notes)
		more.notes = slices.Compact(more.notes)
		l.mu.Lock()
		m.merge(more)
		m.take(nil, l.oldest) // What there is no room for is sifted at once.
		l.mu.Unlock()
	}
}

// Recalled says that Recall has been given all that had lapsed by an epoch. Only a list that has been told so, if only of epoch 0, is ever Refilling.
func (l *List) Recalled(epoch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapsed.recalled = epoch
}

// Refilling says whether lapsed entries that matter to an epoch may have been missed, and their summaries are yet to come.
//
// A list that is epochs behind now answers as it will once it has caught up. Otherwise, after an outage,
// the jurors that catch up last would take proofs that the rest refuse, and every ballot with one of those would sink.
func (l *List) Refilling(countedIn, now uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m, since, oldest := l.lapsed, firstCovering(countedIn), l.oldest
	if due := rules.Before(now, rules.Retain); oldest+1 < due {
		oldest = due
	}
	if m == nil || since >= oldest {
		return false
	}
	away := max(m.followed, m.recalled) < oldest+rules.Retain-1
	return away || since < m.wholeFrom && m.recalled < m.wholeFrom+rules.Retain
}
