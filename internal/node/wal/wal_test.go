package wal_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

var network = [32]byte{1}

type record struct {
	epoch   uint64
	offset  int64
	payload string
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs wal.FS) (l *wal.Log, replayed []record, damaged bool) {
	t.Helper()
	l, err := wal.Open(fs, network)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	damaged, err = l.Replay(func(epoch uint64, offset int64, payload []byte) {
		replayed = append(replayed, record{epoch, offset, string(payload)})
	})
	must(t, err)
	return l, replayed, damaged
}

func add(t testing.TB, l *wal.Log, epoch uint64, payloads ...string) (added []record) {
	t.Helper()
	for _, payload := range payloads {
		offset, err := l.Append(epoch, []byte(payload))
		must(t, err)
		added = append(added, record{epoch, offset, payload})
	}
	return added
}

// expect opens the log and checks what it replays.
func expect(t testing.TB, fs wal.FS, want []record, wantDamage bool) *wal.Log {
	t.Helper()
	l, got, damaged := open(t, fs)
	if !slices.Equal(got, want) || damaged != wantDamage {
		t.Fatalf("replayed %.20v, damaged %v; want %.20v, %v", got, damaged, want, wantDamage)
	}
	checkReads(t, l, want)
	return l
}

func checkReads(t testing.TB, l *wal.Log, records []record) {
	t.Helper()
	for _, r := range records {
		half := len(r.payload) / 2
		got := make([]byte, len(r.payload)-half)
		if err := l.Read(r.epoch, r.offset+int64(half), got); err != nil || string(got) != r.payload[half:] {
			t.Errorf("read %q, %v from the second half of %v", got, err, r)
		}
	}
}

func TestLifeOfALog(t *testing.T) {
	for name, fs := range map[string]wal.FS{"os": wal.OS(t.TempDir() + "/data"), "memory": memfs.New()} {
		t.Run(name, func(t *testing.T) {
			l := expect(t, fs, nil, false)
			newer, older := add(t, l, 10, "one", "", "three"), add(t, l, 9, "late")
			checkReads(t, l, newer)
			must(t, l.Sync())
			checkReads(t, l, append(add(t, l, 10, "never synced"), newer...))
			must(t, l.Close())

			l = expect(t, fs, slices.Concat(older, newer), false)
			must(t, l.Drop(10))
			expect(t, fs, newer, false)
		})
	}
}

func TestRefusals(t *testing.T) {
	l := expect(t, memfs.New(), nil, false)
	r := add(t, l, 5, "abc")[0]
	must(t, l.Drop(5))
	unreplayed, _ := wal.Open(memfs.New(), network)
	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"append before replay":    second(unreplayed.Append(1, nil)),
		"second replay":           second(l.Replay(nil)),
		"append to dropped epoch": second(l.Append(4, nil)),
		"oversized record":        second(l.Append(5, make([]byte, wal.MaxRecordBytes+1))),
		"read of unknown epoch":   l.Read(6, 0, nil),
		"read before the start":   l.Read(5, -1, make([]byte, 1)),
		"read past the end":       l.Read(5, r.offset, make([]byte, 4)),
	} {
		if err == nil {
			t.Errorf("%s was allowed", name)
		}
	}
	must(t, l.Sync())
}

func TestBacklogIsBounded(t *testing.T) {
	l := expect(t, memfs.New(), nil, false)
	big := string(make([]byte, wal.MaxRecordBytes))
	for epoch := range uint64(wal.MaxPendingBytes/wal.MaxRecordBytes - 1) {
		add(t, l, epoch, big)
	}
	if _, err := l.Append(1, []byte(big)); !errors.Is(err, wal.ErrBacklog) {
		t.Fatalf("err = %v, want ErrBacklog", err)
	}
	must(t, l.Sync())
	add(t, l, 1, big)
}

// gatedFS runs a hook inside every sync of the directory.
type gatedFS struct {
	wal.FS
	gate func()
}

func (g *gatedFS) SyncDir() error { g.gate(); return g.FS.SyncDir() }

func TestSyncBlocksNothing(t *testing.T) {
	fs := &gatedFS{memfs.New(), func() {}}
	l := expect(t, fs, nil, false)
	add(t, l, 1, "dropped in mid-sync")
	var kept []record
	fs.gate = sync.OnceFunc(func() {
		kept = add(t, l, 2, "added in mid-sync")
		checkReads(t, l, kept)
		must(t, l.Drop(2))
	})
	must(t, l.Sync())
	must(t, l.Sync())
	expect(t, fs, kept, false)
}

func TestAppendBesideSync(t *testing.T) {
	fs := memfs.New()
	l := expect(t, fs, nil, false)
	var syncs sync.WaitGroup
	var want []record
	for i := range uint64(1000) {
		want = append(want, add(t, l, i/100, fmt.Sprint("record ", i))...)
		syncs.Go(func() { l.Sync() })
		checkReads(t, l, want[max(0, len(want)-3):])
	}
	syncs.Wait()
	fs.Crash(nil)
	expect(t, fs, want, false)
}
