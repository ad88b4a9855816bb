package memfs

import (
	"io"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
)

// The log's tests prove nothing unless this disk really loses data.
func TestWhatSurvivesACrash(t *testing.T) {
	for _, tc := range []struct {
		name  string
		after func(*FS, wal.File) // runs once "abc" has been written
		want  string
	}{
		{"both synced", func(m *FS, f wal.File) { m.SyncDir(); f.Sync() }, "abc"},
		{"file not synced", func(m *FS, f wal.File) { m.SyncDir() }, ""},
		{"directory not synced", func(m *FS, f wal.File) { f.Sync() }, ""},
		{"removal not synced", func(m *FS, f wal.File) { m.SyncDir(); f.Sync(); m.Remove("f") }, "abc"},
		{"sync saved", func(m *FS, f wal.File) { m.SyncDir(); m.FailSyncs(Saved); f.Sync() }, "abc"},
		{"sync lost, then retried", func(m *FS, f wal.File) { m.SyncDir(); m.FailOnce(0, Lost); f.Sync(); f.Sync() }, "\x00\x00\x00"},
		{"disk full", func(m *FS, f wal.File) { m.SyncDir(); m.SetCapacity(4); f.WriteAt([]byte("de"), 3); f.Sync() }, "abcd"},
		{"backup restored", func(m *FS, f wal.File) { old := m.Snapshot(); m.Damage(0); m.Restore(old) }, "abc"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			m := New()
			f, _ := m.Open("f")
			f.WriteAt([]byte("abc"), 0)
			tc.after(m, f)
			m.Crash(nil)
			if f.Sync() == nil {
				t.Error("an open file outlived the crash")
			}
			f, _ = m.Open("f")
			if got, _ := io.ReadAll(io.NewSectionReader(f, 0, 100)); string(got) != tc.want {
				t.Errorf("file holds %q, want %q", got, tc.want)
			}
		})
	}
}
