package list

// A late proof must be told from the replay of one that was listed. So a member's list keeps eight bytes of each entry that has lapsed.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/rules"
)

// They are kept for as long as a proof is valid. But beyond LapsedEpochs, only the latest mostLapsed are.
const (
	LapsedEpochs = 64
	mostLapsed   = 4 << 20
)

type lapsed struct {
	blocks []block // ascending
	most   int
	// The entries of the epochs before forgotten have gone, and those before fading soon will. From wholeFrom on, none has been missed.
	forgotten, fading, wholeFrom uint64
	// followed is the last epoch in which the list lacked nothing, and worked the last of those with a jury at work.
	followed, worked uint64
}

// A block has the entries of a run of epochs, so that a lookup takes few searches.
type block struct {
	first, last uint64
	notes       []uint64 // ascending
}

// A note has the top of an item's hash, its epoch less the block's first, and its count.
const (
	epochBits, countBits = 6, 21
	countMask            = 1<<countBits - 1
	hashMask             = 1<<64 - 1<<(epochBits+countBits)
)

// KeepLapsed has Covered go by lapsed entries too. What is older than those that it keeps is taken to have been listed.
func (l *List) KeepLapsed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapsed = &lapsed{most: mostLapsed}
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
	return since >= max(m.wholeFrom, m.fading) && m.followed+1 >= l.oldest+rules.Retain
}

// take takes the tables of the epochs before one.
func (m *lapsed) take(tables []*table, before uint64) {
	if m == nil {
		return
	}
	for _, t := range tables {
		if t.epoch < before {
			m.add(t)
		}
	}
	notes := 0
	for _, b := range slices.Backward(m.blocks) {
		notes += len(b.notes)
		if notes > m.most*7/8 {
			m.fading = max(m.fading, min(b.last+1, rules.Before(before, LapsedEpochs*7/8)))
		}
		if notes > m.most && b.last+LapsedEpochs < before || b.last+rules.MaxLate < before {
			m.forgotten = max(m.forgotten, b.last+1)
		}
	}
	m.blocks = slices.DeleteFunc(m.blocks, func(b block) bool { return b.last < m.forgotten })
}

func (m *lapsed) add(t *table) {
	if n := len(m.blocks); n == 0 || t.epoch-m.blocks[n-1].first >= 1<<epochBits || len(m.blocks[n-1].notes) >= m.most/64 {
		m.blocks = append(m.blocks, block{first: t.epoch})
	}
	b := &m.blocks[len(m.blocks)-1]
	b.last, b.notes = t.epoch, slices.Grow(b.notes, t.used)
	for item := range t.items {
		k := keyOf(item)
		b.notes = append(b.notes, k.hash&hashMask|(t.epoch-b.first)<<countBits|uint64(min(t.find(k).count(), countMask)))
	}
	slices.Sort(b.notes)
}

// coveredEarlier is covered for the entries that have lapsed.
func (l *List) coveredEarlier(k key, countedIn, since uint64) (count int) {
	if l.lapsed == nil {
		return 0
	}
	if since < l.lapsed.forgotten {
		return maxCount
	}
	for _, b := range slices.Backward(l.lapsed.blocks) {
		if b.last < since {
			break
		}
		for i, _ := slices.BinarySearch(b.notes, k.hash&hashMask); i < len(b.notes) && b.notes[i]&hashMask == k.hash&hashMask; i++ {
			e := Entry{Item: k.item, Count: int(b.notes[i] & countMask), CountedIn: b.first + b.notes[i]&^hashMask>>countBits}
			if e.CountedIn >= since {
				count = max(count, l.worth(e, countedIn))
			}
		}
	}
	return count
}
