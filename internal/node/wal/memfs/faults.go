package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A Failure is what befalls a change to the disk.
type Failure int

// The ways in which a change can end.
const (
	None  Failure = iota // it succeeds
	Lost                 // it is reported as an error, and has no effect
	Saved                // it is reported as an error, yet takes effect
	Hangs                // it is reported as an error, and a sync's writes stay on their way, for a crash to tear
)

func (f Failure) apply(change func()) error {
	if f == None || f == Saved {
		change()
	}
	if f != None {
		return errInjected
	}
	return nil
}

// failure returns the fate of the next change, which is usual unless FailOnce picked it.
func (m *FS) failure(usual Failure) Failure {
	m.skip--
	if m.skip == -1 && m.next != None {
		return m.next
	}
	return usual
}

// FailOnce lets skip changes through and fails the next. A change is a
// creation, write, truncation, removal or sync.
func (m *FS) FailOnce(skip int, how Failure) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.skip, m.next = skip, how
}

// FailSyncs fails every sync from now on; None mends the disk.
func (m *FS) FailSyncs(how Failure) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncs = how
}

// SetCapacity makes the disk full at that many bytes; 0 removes the limit.
func (m *FS) SetCapacity(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Crash cuts the power: open files die, and what was not synced is lost. With
// a source of randomness the writes are torn instead: each file keeps some
// prefix of its unsynced bytes, and any of the sectors that were overwritten.
func (m *FS) Crash(tear *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	m.files = maps.Clone(m.durable)
	for _, name := range m.names() {
		f := m.files[name]
		if tear != nil {
			f.clean += tear.IntN(len(f.data) - f.clean + 1)
		}
		for _, was := range slices.Backward(f.overwritten) {
			if tear == nil || tear.IntN(2) == 0 {
				was.onto(patch{0, f.data})
			}
		}
		f.forgetLost()
		f.data, f.overwritten = f.data[:f.clean], nil
	}
}

// Damage inverts the byte at position, counting through the files in the order
// of their names. It does nothing unless position is below Size.
func (m *FS) Damage(position int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range m.names() {
		data := m.files[name].data
		if position < len(data) {
			data[position] ^= 0xff
			return
		}
		position -= len(data)
	}
}

// Snapshot returns a backup: a healthy disk holding a synced copy of the files.
func (m *FS) Snapshot() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	backup := New()
	for name, f := range m.files {
		backup.files[name] = &inode{data: slices.Clone(f.data), clean: len(f.data)}
	}
	backup.durable = maps.Clone(backup.files)
	return backup
}

// Restore replaces the files with a copy of backup's; open files die.
// Restoring New() wipes the disk.
func (m *FS) Restore(backup *FS) {
	fresh := backup.Snapshot()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	m.files, m.durable = fresh.files, fresh.durable
}
