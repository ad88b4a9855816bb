package list

import "tallyfold.org/tallyfold/internal/rules"

// SetBars is for the list's owner to call whenever it has a new roster.
func (l *List) SetBars(b rules.Bars) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bars = b
}

// Bars tells the popular entries from those that are only reported. It must be read after the entries are.
func (l *List) Bars() rules.Bars {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.bars
}
