package shelf_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// watched calls before each change to a log's files, since a sync may come between any two. That may refuse it.
type watched struct {
	*rulestest.Log
	before func(name string) error
}

func (w watched) AppendFile(name string, bytes []byte) error {
	if err := w.before(name); err != nil {
		return err
	}
	return w.Log.AppendFile(name, bytes)
}

func (w watched) RemoveFile(name string) {
	_ = w.before(name)
	w.Log.RemoveFile(name)
}

// synced returns a store whose disk is never behind for long: call sync between steps.
func synced(log store.Log) (s *shelf.Store, sync func()) {
	disk := store.New(log)
	return rulestest.Must(shelf.Open(disk)), func() {
		if disk.Await(); disk.StartSync(0) {
			disk.EndSync(nil)
		}
	}
}

func TestACrashWithinAnyChangeLeavesTheStoreAsBeforeOrAfterIt(t *testing.T) {
	random, log, m := rand.New(rand.NewPCG(2, 1)), &rulestest.Log{}, newModel()
	var moments []*rulestest.Log
	var last string
	s := open(watched{log, func(name string) error {
		if last != "" && !(strings.HasPrefix(last, "reports") && strings.HasPrefix(name, "reports")) && len(moments) < 3 {
			moments = append(moments, log.Snapshot())
		}
		last = name
		return nil
	}})
	judged := 0
	for range 12000 {
		before := m.clone()
		moments, last = nil, ""
		m.step(s, random)
		for _, moment := range moments {
			judged++
			after := open(moment)
			for _, epoch := range after.Epochs() { // Its shelf is made first.
				before.records[epoch] = slices.Clip(before.records[epoch])
			}
			if err := m.differs(after); err != nil && before.differs(after) != nil {
				t.Fatal(err)
			}
		}
	}
	if t.Logf("%d moments within changes", judged); judged < 20 {
		t.Error("too few")
	}
}

func TestWritesThatAreRefusedLoseNothingElse(t *testing.T) {
	random, log, m := rand.New(rand.NewPCG(3, 1)), &rulestest.Log{}, newModel()
	refusing := watched{log, func(string) error {
		if random.IntN(4) == 0 {
			return errors.New("the disk is behind")
		}
		return nil
	}}
	s := open(refusing)
	for round := range 3 {
		for range 20000 {
			m.step(s, random)
		}
		for _, epoch := range s.Epochs() {
			m.records[epoch] = slices.Clip(m.records[epoch])
		}
		if err := m.differs(s); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		s = open(refusing)
		if err := m.differs(s); err != nil {
			t.Fatalf("round %d, after a start: %v", round, err)
		}
	}
}

func filled(steps int) (*rulestest.Log, *model) {
	random, log, m := rand.New(rand.NewPCG(4, 1)), &rulestest.Log{}, newModel()
	s := open(log)
	for range steps {
		m.step(s, random)
	}
	return log, m
}

func (m *model) rewrite(epoch uint64, keep func(shelf.Record) bool) {
	var kept []shelf.Record
	var at shelf.Offset
	for _, r := range m.records[epoch] {
		if keep(r) {
			r.At, r.Next = at, at+r.Next-r.At
			kept, at = append(kept, r), r.Next
		}
	}
	m.records[epoch] = kept
	delete(m.summaries, epoch)
}

func TestARewriteLeavesTheOldShelfOrTheNew(t *testing.T) {
	log, m := filled(20000)
	epoch, keep := m.floor, func(r shelf.Record) bool { return r.Note != nil || r.Entry.Holder%3 > 0 }
	s, sync := synced(log)
	calls := 0
	for ; !s.Rewrite(epoch, keep); calls++ {
		r := shelf.Record{Entry: entry(calls, calls, true)}
		r.At, _, _ = s.Append(epoch, r.Entry)
		r.Next = s.End(epoch)
		m.records[epoch] = append(m.records[epoch], r)
		restarted, syncRestarted := synced(log.Snapshot())
		if err := errors.Join(m.differs(s), m.differs(restarted)); err != nil {
			t.Fatalf("after %d calls: %v", calls, err)
		}
		for syncRestarted(); !restarted.Rewrite(epoch, keep); {
			syncRestarted()
		}
		done := m.clone()
		done.rewrite(epoch, keep)
		if err := done.differs(restarted); err != nil {
			t.Fatalf("begun again after %d calls: %v", calls, err)
		}
		sync()
	}
	m.rewrite(epoch, keep)
	if err := errors.Join(m.differs(s), m.differs(open(log))); err != nil || calls < 2 {
		t.Fatalf("after all %d calls: %v", calls, err)
	}
	if lengths, _, _, _ := log.OpenFiles(); s.Bytes() != sum(lengths) {
		t.Errorf("it counts %d bytes, and has %d", s.Bytes(), sum(lengths))
	}
}

func sum(lengths map[string]int64) (all int64) {
	for _, length := range lengths {
		all += length
	}
	return all
}

func TestAShelfThatCannotBeReadFailsTheDiskAndLosesNothing(t *testing.T) {
	log, m := filled(300)
	failing := &unreadable{Log: log}
	disk, all := store.New(failing), func(shelf.Record) bool { return true }
	s := rulestest.Must(shelf.Open(disk))
	disk.MoveMark()
	disk.StartSync(0)
	if failing.err = errors.New("permission denied"); s.Rewrite(0, all) {
		t.Fatal("it is done with a shelf that it could not read")
	}
	disk.EndSync(nil)
	if _, failure := disk.Durable(); !errors.Is(failure, failing.err) {
		t.Errorf("the disk's failure is %v", failure)
	}
	failing.err = nil
	s = open(failing)
	if err := m.differs(s); err != nil || s.Damaged() {
		t.Errorf("after a start, damaged: %v; %v", s.Damaged(), err)
	}
	m.rewrite(0, all)
	if done := s.Rewrite(0, all); !done || m.differs(open(log)) != nil {
		t.Errorf("done: %v; %v", done, m.differs(open(log)))
	}
}

type unreadable struct {
	*rulestest.Log
	err error
}

func (u *unreadable) ReadFile(name string, offset int64, into []byte) error {
	return errors.Join(u.err, u.Log.ReadFile(name, offset, into))
}

func contents(log *rulestest.Log, name string) []byte {
	lengths, _, _, _ := log.OpenFiles()
	bytes := make([]byte, lengths[name])
	_ = log.ReadFile(name, 0, bytes)
	return bytes
}

// damaged returns a copy in which one byte has changed.
func damaged(log *rulestest.Log, name string, at int) *rulestest.Log {
	copied, bytes := log.Snapshot(), contents(log, name)
	bytes[at] ^= 0x10
	copied.RemoveFile(name)
	_ = copied.AppendFile(name, bytes)
	return copied
}

func TestAChangedByteCostsAtMostItsRecord(t *testing.T) {
	log, m := filled(16000)
	lengths, _, _, _ := log.OpenFiles()
	random, sorts := rand.New(rand.NewPCG(5, 1)), map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(lengths)) {
		sort, _, _ := strings.Cut(name, "-")
		sorts[sort] = true
		for _, at := range []int{0, 4, 6, int(lengths[name]) - 1, random.IntN(int(lengths[name]))} {
			disk := damaged(log, name, at)
			s, sync := synced(disk)
			lost := 0
			for epoch, records := range m.records {
				for _, want := range records {
					got, ok := s.Read(epoch, want.At)
					indexed := slices.Contains(s.Find(want.Entry.Item, nil), shelf.Place{Epoch: epoch, At: want.At, Holder: want.Entry.Holder})
					if !ok {
						lost++
					} else if !reflect.DeepEqual(got, want) || indexed != want.Entry.Kept {
						t.Fatalf("with byte %d of %s changed, a record is another, or is not found", at, name)
					}
				}
			}
			if !s.Damaged() || lost != len(s.Spoilt()) || (lost == 1) != (sort == "reports") || s.State() != nil && !slices.Equal(s.State(), m.state) {
				t.Fatalf("byte %d of %s costs %d records, or gives an old state; damaged: %v, spoilt: %v", at, name, lost, s.Damaged(), s.Spoilt())
			}
			for _, epoch := range s.Spoilt() {
				for sync(); !s.Rewrite(epoch, func(shelf.Record) bool { return true }); {
					sync()
				}
			}
			s = open(disk)
			for epoch, records := range m.records {
				lost += len(slices.Collect(s.Scan(epoch, 0))) - len(records)
			}
			if s.Damaged() || lost != 0 {
				t.Fatalf("byte %d of %s is found again after a rewrite, or that lost more", at, name)
			}
		}
	}
	if len(sorts) != 3 {
		t.Errorf("only %v were damaged", sorts)
	}
}

// The attacker knows the format and where its note will lie, and has another store to copy from.
func TestANoteCannotPoseAsARecord(t *testing.T) {
	const name, header = "reports-1-1", 7
	other := &otherSecret{}
	s := open(other)
	s.AppendNote(1, nil)
	s.Append(1, entry(1, 1, true))
	log := &rulestest.Log{}
	s = open(log)
	s.AppendNote(1, contents(&other.Log, name)[header:])
	s.Append(1, entry(2, 2, true))
	got := slices.Collect(open(damaged(log, name, 0)).Scan(1, 0))
	if len(got) != 1 || got[0].Entry.Holder != 2 {
		t.Errorf("it finds %+v", got)
	}
}

type otherSecret struct{ rulestest.Log }

func (l *otherSecret) OpenFiles() (map[string]int64, []byte, bool, error) {
	return nil, []byte("other"), false, nil
}

func TestWhatIsRefused(t *testing.T) {
	s := open(&rulestest.Log{})
	s.Drop(5)
	short, huge := entry(1, 1, true), entry(1, 1, true)
	short.Evidence, huge.Holder = short.Evidence[1:], math.MaxInt32+1
	taken := func(_ shelf.Offset, _ int, ok bool) bool { return ok }
	_, longNote := s.AppendNote(5, make([]byte, shelf.MaxNoteBytes+1))
	for what, ok := range map[string]bool{
		"a dropped epoch": taken(s.Append(4, entry(1, 1, true))), "short evidence": taken(s.Append(5, short)), "no holder": taken(s.Append(5, huge)),
		"a long note": longNote, "a long state": s.SetState(make([]byte, shelf.MaxLabelBytes+1)),
	} {
		if ok {
			t.Errorf("it takes %s", what)
		}
	}
	if _, ok := s.Read(5, 0); ok || s.Bytes() != 0 || s.Damaged() {
		t.Error("those left something")
	}
}

func TestAppendCountsAnItemsKeptEntries(t *testing.T) {
	s := open(&rulestest.Log{})
	for i := range shelf.MaxCount + 10 {
		s.Append(uint64(i%2), entry(1, i, false))
		carried := len(s.Find(item(1), nil))
		_, kept, _ := s.Append(uint64(i%2), entry(1, i<<20, true))
		if carried != i || kept != min(i+1, shelf.MaxCount) {
			t.Fatalf("after %d it counts %d, and then %d", i, carried, kept)
		}
	}
	s.Drop(1)
	found := s.Find(item(1), nil)
	if _, left, _ := s.Append(1, entry(1, 0, true)); left != 518 || len(found) != 517 || found[516].Holder != 1033<<20 {
		t.Errorf("after a drop it counts %d, and finds %d", left, len(found))
	}
}

func TestTheFilesDoNotGrowWithTheStoresAge(t *testing.T) {
	log := &rulestest.Log{}
	s := open(log)
	for epoch := range uint64(3000) {
		for i := range 100 {
			s.Append(epoch, entry(int(epoch)*100+i, i, true))
		}
		for i := range 5 {
			s.SetSummary(epoch, fmt.Appendf(nil, "%2000d", i))
		}
		s.Drop(max(epoch, 99) - 99)
	}
	for _, s := range []*shelf.Store{s, open(log)} {
		if lengths, _, _, _ := log.OpenFiles(); sum(lengths) > 4<<20 || s.Bytes() != sum(lengths) || s.Kept() != 10000 || len(s.Find(item(290000), nil)) != 1 || len(s.Find(item(289999), nil)) != 0 {
			t.Errorf("it keeps %d entries in %d bytes, and counts %d", s.Kept(), sum(lengths), s.Bytes())
		}
	}
}
