// Package score measures how well keys find copies in real mail: Tallyfold's, Pyzor's and Rspamd's.
//
// Messages are replayed in order of arrival, and each stands for another relay.
// No network runs. docs/keys.md defines each figure.
package score

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/node/remember"
)

const (
	// Twins are spams with one subject, not too short a one, that arrive within twinGap.
	twinGap         = time.Hour
	leastTopicRunes = 12
)

// Sheet has one method's figures, for each corpus and for all together.
type Sheet struct {
	Method string
	rows   []row
	means  map[cell]mean
}

// row is one figure. Its format shows a mean, once that has been multiplied by scale.
type row struct {
	name, format string
	scale        float64
}

type cell struct {
	row    string
	corpus *Corpus // It is nil for all together.
}

type mean struct {
	sum   float64
	count int
}

func (s *Sheet) add(r row, c *Corpus, value float64) {
	if s.means == nil {
		s.means = map[cell]mean{}
	}
	if !slices.Contains(s.rows, r) {
		s.rows = append(s.rows, r)
	}
	for _, at := range []cell{{r.name, c}, {r.name, nil}} {
		s.means[at] = mean{s.means[at].sum + value, s.means[at].count + 1}
	}
}

// count adds one case to a figure that is a share.
func (s *Sheet) count(name string, c *Corpus, holds bool) {
	value := 0.0
	if holds {
		value = 1
	}
	s.add(row{name, "%.2f%%", 100}, c, value)
}

// Score measures one method.
func Score(ctx context.Context, method Method, corpora []*Corpus) (*Sheet, error) {
	var all []*message
	for _, c := range corpora {
		for _, m := range slices.Concat(c.spam, c.ham) {
			all = append(append(all, m), m.edited...)
		}
	}
	readings, err := method.read(ctx, all)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", method.Name, err)
	}
	t := trial{&Sheet{Method: method.Name}, corpora, map[*message]reading{}}
	for i, m := range all {
		t.of[m] = readings[i]
	}
	t.recallWithin("ten minutes", 10*time.Minute)
	t.recallWithin("a day", 24*time.Hour)
	t.recallWithin("a week", 7*24*time.Hour)
	t.recall()
	t.twins()
	t.falseMatches()
	t.cost()
	return t.Sheet, nil
}

type trial struct {
	*Sheet
	corpora []*Corpus
	of      map[*message]reading
}

func (t trial) recall() {
	for _, c := range t.corpora {
		earlier := newIndex()
		for _, m := range c.spam {
			if m.scored {
				t.count("recall, counting for ever", c, earlier.lists(t.of[m].sought))
			}
			if m.edited != nil && earlier.lists(t.of[m.edited[0]].sought) {
				for i := 1; i < len(edits); i++ {
					t.count("still listed after "+edits[i].name, c, earlier.lists(t.of[m.edited[i]].sought))
				}
			}
			earlier.add(m, t.of[m].Keys)
		}
	}
}

// recallWithin lists a key when enough spams have it within the window, and then remembers it as a node does.
func (t trial) recallWithin(name string, window time.Duration) {
	for _, c := range t.corpora {
		earlier, listed := newIndex(), newIndex()
		for _, m := range c.spam {
			remembered := func(last *message) bool { return m.Arrived.Sub(last.Arrived) <= remember.MaxAge }
			if m.scored {
				t.count("recall, counting for "+name, c, listed.has(t.of[m].sought, remembered))
			}
			earlier.add(m, t.of[m].Keys)
			listed.add(m, earlier.listedWithin(window, m, t.of[m].Keys))
		}
	}
}

func (t trial) twins() {
	for _, c := range t.corpora {
		latest := map[string]*message{}
		for _, m := range c.spam {
			twin := latest[m.topic]
			latest[m.topic] = m
			if !m.scored || twin == nil || len([]rune(m.topic)) < leastTopicRunes || m.Arrived.Sub(twin.Arrived) > twinGap {
				continue
			}
			x := newIndex()
			x.add(twin, t.of[twin].Keys)
			t.count("twins that share a key", c, x.has(t.of[m].sought, anyMessage))
		}
	}
}

func anyMessage(*message) bool { return true }

// falseMatches compares each ham with the mail of every corpus, earlier or later.
func (t trial) falseMatches() {
	spam, ham := newIndex(), newIndex()
	for _, c := range t.corpora {
		for _, m := range c.spam {
			spam.add(m, t.of[m].Keys)
		}
		for _, m := range c.ham {
			ham.add(m, t.of[m].Keys)
		}
	}
	for _, c := range t.corpora {
		for _, m := range c.ham {
			if m.scored {
				unrelated := func(other *message) bool { return other.topic != m.topic && other.From != m.From }
				withSpam, withHam := spam.has(t.of[m].sought, anyMessage), ham.has(t.of[m].sought, unrelated)
				t.count("ham that shares a key with spam", c, withSpam)
				t.count("ham that shares a key with unrelated ham", c, withHam)
				t.count("ham that shares a key with either", c, withSpam || withHam)
			}
		}
	}
}

func (t trial) cost() {
	for _, c := range t.corpora {
		for _, m := range slices.Concat(c.spam, c.ham) {
			if !m.scored {
				continue
			}
			hashes := 0
			for _, k := range t.of[m].Keys {
				hashes += max(1, len(k.Shingles))
			}
			t.add(row{"time for a message, mean", "%.2f ms", 1000}, c, t.of[m].Seconds)
			t.add(row{"keys or shingles for a message, mean", "%.2f", 1}, c, float64(hashes))
		}
	}
}
