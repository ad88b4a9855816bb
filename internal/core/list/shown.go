package list

// Clients see an item's new status later than the roles do: only once no other peer can deny it. Until then its entries are held.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Add merges entries into the list, and shows them at once.
func (l *List) Add(entries ...Entry) {
	l.Hold(entries...)
	l.Show(entries...)
}

// Show lets clients see entries, and the held ones of their items that have no higher status.
func (l *List) Show(entries ...Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		if e.CountedIn >= l.oldest {
			l.showLike(keyOf(e.Item), e)
		}
	}
}

func (l *List) showLike(k key, e Entry) {
	for _, t := range l.epochs {
		switch {
		case e.Count <= 0, t.epoch > e.CountedIn && !l.prolongs(e.CountedIn):
		case !l.bars.Reported(e), l.bars.Reported(t.entry(k)):
			l.show(t, k, maxCount)
		case t.isFor(e):
			l.show(t, k, e.Count)
		}
	}
}

// ProlongFrom sets the first epoch whose shown entries let later ones of their items be shown without a wait.
func (l *List) ProlongFrom(epoch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prolongFrom = epoch
}

func (l *List) prolongs(epoch uint64) bool { return epoch > l.oldest && epoch >= l.prolongFrom }

func (l *List) show(t *table, k key, count int) {
	s := *t.find(k)
	if s&shown.bit() == 0 {
		return
	}
	k.item = t.itemAt(s.place()) // The changes need not keep a second copy.
	before, listed := l.bestShown(k)
	t.pass(shown, k, count)
	if after, _ := l.bestShown(k); after != before {
		if l.changed(after); !listed {
			l.items++
		}
	}
}

// WhyHeld is the reason for the doubt about an item that other peers may be showing already.
const WhyHeld = "a new listing waits until no node can deny it"

// Lookup returns an item's shown entry, which may have no count, and why its status cannot be believed, or "".
func (d Doubt) Lookup(item evidence.Item) (e Entry, why string) {
	l, k := d.list, keyOf(item)
	l.mu.RLock()
	e, listed := l.bestShown(k)
	held, has := l.best(k, 0)
	bars := l.bars
	l.mu.RUnlock()
	switch {
	case listed && !bars.Reported(e):
	case d.Covers(item): // The list may lack the very count that makes a reported item popular.
		why = d.Reason()
	case has && (!listed || !bars.Reported(held)):
		why = WhyHeld
	}
	return e, why
}

func (l *List) bestShown(k key) (Entry, bool) {
	e := Entry{Item: k.item}
	for _, t := range l.epochs {
		e = l.better(e, t.entryAt(shown, k))
	}
	return e, e.Count > 0
}

// Certified is Lookup among all entries, held or shown. No client may be given a status or a count by it.
func (l *List) Certified(item evidence.Item) (Entry, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.best(keyOf(item), 0)
}

// Held returns the entries that are.
func (l *List) Held() (held []Entry) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, t := range l.epochs {
		for _, s := range t.slots {
			if s&shown.bit() != 0 {
				held = append(held, t.entryIn(s, key{item: t.itemAt(s.place())}))
			}
		}
	}
	return held
}

// Entries counts them all, held or shown.
func (l *List) Entries() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return lo.SumBy(l.epochs, func(t *table) int { return t.used })
}
