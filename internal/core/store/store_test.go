package store_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func message(epoch uint64, body string) wire.Message {
	return wire.Message{Kind: wire.Update, Period: wire.Period{Version: 1, Epoch: epoch}, Body: []byte(body)}
}

func TestWhatIsReadIsWhatWasAppended(t *testing.T) {
	log := &rulestest.Log{}
	d := store.New(log)
	d.Append(message(1, "first"))
	ref, _ := d.Append(message(1, "second").Along(1, 2, 3))
	part := ref.Part(2, []byte("con"))
	if got, _ := d.Read(1, ref); string(got) != "second" || !ref.Holds(got) || ref.Holds([]byte("secant")) {
		t.Errorf("read %q", got)
	}
	if got, _ := d.Read(1, part); string(got) != "con" {
		t.Errorf("read the part %q", got)
	}
	if _, ok := d.Read(2, ref); ok || d.Damaged {
		t.Error("a missing file must fail the read, and is no damage")
	}
	log.Rot()
	if got, ok := d.Read(1, part); ok || !d.Damaged {
		t.Errorf("read %q from a damaged disk", got)
	}
}

func TestADiskIsBehindUntilItsBacklogIsBeingSynced(t *testing.T) {
	d := store.New(&rulestest.Log{})
	if d.Append(message(1, "short")); d.Behind() {
		t.Error("one short record put it behind")
	}
	if d.Append(message(1, string(make([]byte, params.SyncBytes)))); !d.Behind() {
		t.Error("a whole sync's bytes wait, and it is not behind")
	}
	if !d.StartSync(0) || d.Behind() {
		t.Error("a sync must begin, and leave nothing waiting")
	}
}

// farLog puts every record a terabyte into its file.
type farLog struct{ rulestest.Log }

func (l *farLog) Append(epoch uint64, record []byte) (int64, error) {
	offset, err := l.Log.Append(epoch, record)
	return offset + 1<<40, err
}

func (l *farLog) Read(epoch uint64, offset int64, into []byte) error {
	return l.Log.Read(epoch, offset-1<<40, into)
}

func TestTheLongestBodyInALongFile(t *testing.T) {
	d, m := store.New(&farLog{}), message(1, "")
	m.Body = bytes.Repeat([]byte{7}, wire.MaxBodyBytes)
	ref, _ := d.Append(m)
	if got, _ := d.Read(1, ref); !bytes.Equal(got, m.Body) {
		t.Errorf("read %d bytes of %d", len(got), len(m.Body))
	}
}

func TestReplayGivesTheSameRefsAndSkipsWhatIsMisplaced(t *testing.T) {
	log := &rulestest.Log{}
	d, want := store.New(log), map[store.Ref]wire.Message{}
	d.Append(message(1, "dropped"))
	for _, m := range []wire.Message{message(2, "a"), message(3, "b"), message(2, "c")} {
		ref, _ := d.Append(m)
		want[ref] = m
	}
	rulestest.Must(log.Append(2, message(3, "in the wrong file").Encode()))
	rulestest.Must(log.Append(2, nil))
	d.Drop(2)
	got := map[store.Ref]wire.Message{}
	if err := store.New(log).Replay(func(m wire.Message, ref store.Ref) { got[ref] = m }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestASyncCoversOnlyWhatCameBeforeIt(t *testing.T) {
	d := store.New(&rulestest.Log{})
	if d.StartSync(0) {
		t.Fatal("it syncs with nothing appended")
	}
	d.Append(message(1, "before"))
	before := d.Appended()
	if !d.StartSync(0) || d.Safe(before) {
		t.Fatal("a record must be synced, and is not safe until then")
	}
	d.Append(message(1, "during"))
	if d.StartSync(time.Hour) {
		t.Error("two syncs are under way")
	}
	d.EndSync(nil)
	if !d.Safe(before) || d.Safe(d.Appended()) {
		t.Error("the sync must cover the first record, and not the second")
	}
	if d.StartSync(time.Hour+time.Millisecond) || !d.StartSync(time.Hour+time.Second) {
		t.Error("the next sync must come, after a gap")
	}
}

func TestOnlyWhatIsAwaitedIsSyncedBeforeTheGapEnds(t *testing.T) {
	d := store.New(&rulestest.Log{})
	d.Append(message(1, "first"))
	d.StartSync(0)
	d.Await()
	d.Append(message(1, "nobody waits for this"))
	if d.EndSync(nil); d.StartSync(time.Millisecond) {
		t.Fatal("a wait that the last sync ended has hurried another")
	}
	mark := d.Await()
	if !d.StartSync(time.Millisecond) {
		t.Fatal("what is awaited is not synced at once")
	}
	if d.EndSync(nil); !d.Safe(mark) {
		t.Error("the sync did not cover it")
	}
}

func TestAFailedSyncIsForGoodAndAFailedAppendIsNot(t *testing.T) {
	log, failure := &rulestest.Log{}, errors.New("no space")
	d := store.New(log)
	log.Err = failure
	if _, ok := d.Append(message(1, "refused")); ok || d.Appended() != 0 {
		t.Error("a failed append is counted")
	}
	log.Err = nil
	if _, ok := d.Append(message(1, "taken")); !ok || !d.StartSync(0) {
		t.Fatal("the disk has not recovered")
	}
	d.EndSync(failure)
	_, appended := d.Append(message(1, "too late"))
	if mark, err := d.Durable(); appended || d.StartSync(time.Hour) || mark != 0 || !errors.Is(err, failure) {
		t.Errorf("after a failed sync: appended %v, safe up to %d, %v", appended, mark, err)
	}
}

func TestWhatIsOnlyWantedCausesNoSyncWhileThoseAreMany(t *testing.T) {
	for gap, want := range map[time.Duration]bool{2 * time.Second / params.FewSyncs: true, time.Second / (params.FewSyncs + 1): false} {
		d, now := store.New(&rulestest.Log{}), time.Duration(0)
		for range 100 {
			now += gap
			d.Append(message(1, "awaited"))
			if d.Await(); !d.StartSync(now) {
				t.Fatal("what is awaited is not synced at once")
			}
			d.EndSync(nil)
		}
		d.Append(message(1, "wanted"))
		if d.Want(); d.StartSync(now) != want || !want && !d.StartSync(now+params.SyncGap) {
			t.Errorf("with syncs %v apart, it should be synced at once: %v, or else within the gap", gap, want)
		}
	}
}
