package list

// A late proof must be told from the replay of one that was listed. So a member's list keeps eight bytes of each entry that has lapsed.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/rules"
)

// LapsedEpochs is for how many epochs with a jury at work those are kept. An outage, however long, takes none.
const LapsedEpochs = 64

type lapsed struct {
	epochs []lapsedEpoch // ascending
	// The entries of the epochs before forgotten have gone. From wholeFrom on, none has been missed.
	forgotten, wholeFrom uint64
	// followed is the last epoch in which the list lacked nothing, and worked the last of those with a jury at work.
	followed, worked uint64
}

type lapsedEpoch struct {
	epoch uint64
	notes []uint64 // ascending: 40 bits of an item's hash, and its count
}

// KeepLapsed has Covered go by lapsed entries too. What is older than those that it keeps is taken to have been listed.
func (l *List) KeepLapsed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapsed = &lapsed{}
}

// Follow says that the list lacks nothing now, in some epoch, and whether its juries are at work. It must keep what lapses.
func (l *List) Follow(epoch uint64, working bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if epoch > l.lapsed.followed+1 {
		l.lapsed.wholeFrom = rules.Before(epoch, rules.Retain)
	}
	if l.lapsed.followed = epoch; working {
		l.lapsed.worked = epoch
	}
}

// Worked returns the last epoch in which Follow was told of juries at work.
func (l *List) Worked() uint64 { return read(l, &l.lapsed.worked) }

// Sure says whether every peer that has missed nothing would agree with Covered, about the lapsed entries that matter to an epoch.
// Peers forget at different moments, so it is not sure of what it will soon forget.
func (l *List) Sure(countedIn uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m, since := l.lapsed, firstCovering(countedIn)
	if m == nil || since >= l.oldest {
		return true
	}
	fading := len(m.epochs) - LapsedEpochs*7/8
	return since >= m.wholeFrom && m.followed+1 >= l.oldest+rules.Retain && (fading < 0 || since > m.epochs[fading].epoch)
}

// take takes the tables of the epochs before one.
func (m *lapsed) take(tables []*table, before uint64) {
	if m == nil {
		return
	}
	had := len(m.epochs)
	for _, t := range tables {
		if t.epoch < before {
			m.epochs = append(m.epochs, lapsedEpoch{t.epoch, t.notes()})
		}
	}
	if len(m.epochs) == had && m.worked+1 >= before+rules.Retain {
		m.epochs = append(m.epochs, lapsedEpoch{epoch: before - 1})
	}
	if over := len(m.epochs) - LapsedEpochs; over > 0 {
		m.forgotten = m.epochs[over-1].epoch + 1
		m.epochs = slices.Delete(m.epochs, 0, over)
	}
}

func (t *table) notes() []uint64 {
	notes := make([]uint64, 0, t.used)
	for item := range t.items {
		k := keyOf(item)
		notes = append(notes, k.hash&^maxCount|uint64(t.find(k).count()))
	}
	slices.Sort(notes)
	return notes
}

// coveredEarlier is covered for the entries that have lapsed.
func (l *List) coveredEarlier(k key, countedIn, since uint64) (count int) {
	if l.lapsed == nil {
		return 0
	}
	if since < l.lapsed.forgotten {
		return maxCount
	}
	for _, past := range slices.Backward(l.lapsed.epochs) {
		if past.epoch < since {
			break
		}
		if i, _ := slices.BinarySearch(past.notes, k.hash&^maxCount); i < len(past.notes) && past.notes[i]^k.hash <= maxCount {
			count = max(count, l.worth(Entry{Item: k.item, Count: int(past.notes[i] & maxCount), CountedIn: past.epoch}, countedIn))
		}
	}
	return count
}
