package shelf_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func item(n int) evidence.Item {
	return rulestest.Must(evidence.NewItem(evidence.Claim, fmt.Appendf(nil, "%032d", n)))
}

func entry(n, holder int, kept bool) shelf.Entry {
	proof := bytes.Repeat([]byte{byte(holder)}, evidence.Bytes)
	proof[0] = 0
	return shelf.Entry{Report: evidence.Report{Item: item(n), Holder: roster.ID(holder), Evidence: proof}, Version: uint64(n), Marks: uint16(n + holder), Kept: kept}
}

func open(log store.Log) *shelf.Store { return rulestest.Must(shelf.Open(store.New(log))) }

// A model is what a store should hold.
type model struct {
	records   map[uint64][]shelf.Record
	summaries map[uint64][]byte
	state     []byte
	floor     uint64
}

func newModel() *model {
	return &model{records: map[uint64][]shelf.Record{}, summaries: map[uint64][]byte{}}
}

func (m *model) clone() *model {
	c := &model{maps.Clone(m.records), maps.Clone(m.summaries), m.state, m.floor}
	for epoch, records := range c.records {
		c.records[epoch] = slices.Clip(records)
	}
	return c
}

const modelItems = 3000

// step makes one random change to both, and says whether the store took it.
func (m *model) step(s *shelf.Store, random *rand.Rand) (ok bool) {
	epoch := m.floor + random.Uint64N(1+random.Uint64N(12))
	blob := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(2000))
	var r shelf.Record
	switch n := random.IntN(10000); {
	case n < 1:
		m.floor++
		s.Drop(m.floor)
		delete(m.records, m.floor-1)
		delete(m.summaries, m.floor-1)
		return true
	case n < 100:
		if ok = s.SetState(blob); ok {
			m.state = blob
		}
		return ok
	case n < 600:
		s.SetSummary(epoch, blob)
		if ok = bytes.Equal(s.Summary(epoch), blob); ok {
			m.summaries[epoch], m.records[epoch] = blob, slices.Clip(m.records[epoch]) // It now has a shelf.
		}
		return ok
	case n < 800:
		r.Note = blob
		r.At, ok = s.AppendNote(epoch, blob)
	default:
		r.Entry = entry(random.IntN(1+random.IntN(modelItems)), random.IntN(400000), random.IntN(5) > 0)
		r.At, _, ok = s.Append(epoch, r.Entry)
	}
	if ok {
		r.Next = s.End(epoch)
		m.records[epoch] = append(m.records[epoch], r)
	}
	return ok
}

// differs returns the first way in which a store is not as the model has it.
func (m *model) differs(s *shelf.Store) error {
	epochs := slices.Sorted(maps.Keys(m.records))
	if !slices.Equal(s.Epochs(), epochs) || !bytes.Equal(s.State(), m.state) {
		return fmt.Errorf("the epochs are %v, want %v; or the state differs", s.Epochs(), epochs)
	}
	places, kept := map[evidence.Item][]shelf.Place{}, 0
	for _, epoch := range epochs {
		want := m.records[epoch]
		for r := range s.Scan(epoch, 0) {
			read, _ := s.Read(epoch, r.At)
			if len(want) == 0 || !reflect.DeepEqual(r, want[0]) || !reflect.DeepEqual(read, r) {
				return fmt.Errorf("shelf %d has another record at %d", epoch, r.At)
			}
			if want = want[1:]; r.Entry.Kept {
				kept++
				places[r.Entry.Item] = append(places[r.Entry.Item], shelf.Place{Epoch: epoch, At: r.At, Holder: r.Entry.Holder})
			}
		}
		if len(want) > 0 || !bytes.Equal(s.Summary(epoch), m.summaries[epoch]) {
			return fmt.Errorf("shelf %d lacks %d records, or has another summary", epoch, len(want))
		}
	}
	crowded := map[shelf.Place]bool{}
	for item, want := range places {
		if got := s.Find(item, nil); !slices.Equal(got, want) {
			return fmt.Errorf("%v is at %v, want %v", item, got, want)
		}
		if len(want) >= 5 {
			crowded[want[len(want)-1]] = true
		}
	}
	got := s.Crowded(5)
	if len(got) != len(crowded) || slices.ContainsFunc(got, func(c shelf.Crowd) bool { p, _ := s.Last(c); return !crowded[p] }) {
		return fmt.Errorf("%d items are crowded, want %d", len(got), len(crowded))
	}
	if s.Kept() != kept || s.Damaged() {
		return fmt.Errorf("it keeps %d, want %d; damaged: %v", s.Kept(), kept, s.Damaged())
	}
	return nil
}

func TestAStoreIsAsItWasAtItsLastSync(t *testing.T) {
	random, log, m := rand.New(rand.NewPCG(1, 1)), &rulestest.Log{}, newModel()
	s := open(log)
	for round := range 6 {
		for range 25000 {
			if !m.step(s, random) {
				t.Fatal("a change was refused")
			}
		}
		log.Sync()
		synced := m.clone()
		for range 5000 {
			m.step(s, random)
		}
		if err := m.differs(s); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		if err := m.differs(open(log.Snapshot())); err != nil {
			t.Fatalf("round %d, in a backup: %v", round, err)
		}
		if round%2 == 1 {
			log.Crash()
			s, m = open(log), synced
			if err := m.differs(s); err != nil {
				t.Fatalf("round %d, after a crash: %v", round, err)
			}
		}
	}
}

func TestAnEditionChangesOnlyWithTheOffsets(t *testing.T) {
	s := open(&rulestest.Log{})
	s.AppendNote(1, []byte("first"))
	first := s.Edition(1)
	s.AppendNote(1, []byte("second"))
	s.AppendNote(2, []byte("another shelf's"))
	if s.Edition(1) != first || s.Edition(2) == first {
		t.Error("it changes with an addition, or is another shelf's too")
	}
	if !s.Rewrite(1, func(r shelf.Record) bool { return r.At > 0 }) || s.Edition(1) == first {
		t.Error("it outlasts a rewrite")
	}
}
