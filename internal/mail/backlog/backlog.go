// Package backlog keeps on disk the sightings that have come faster than a node could take them.
//
// They are in numbered files, the parts. The newest part is worked off first, since a campaign that is running matters most.
//
// Promise: once Write has returned nil, its sightings outlast the process until their part is removed. After the next Sync they
// outlast the machine too. There are never more than MaxSightings. A Backlog is safe for concurrent use, but
// only one goroutine may call Load, Newest, Remove and PutOff.
package backlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	// DirName is that of its folder, in a node's data.
	DirName = "backlog.v1"
	// MaxSightings take a node about 17 minutes to work off. As Pyzor's digests they are 36 MB.
	MaxSightings = 1 << 20
	// partSightings take about a second, which is how long newer ones may have to wait.
	partSightings = 1000
	// A write is given up after patience. After that, or a failure, there is no room for a while.
	patience, restAfterFailure = time.Second, 5 * time.Second
)

var errHung = errors.New("the disk has not taken a write in a second")

// Backlog has no room until it is loaded.
type Backlog struct {
	dir string

	mu    sync.Mutex // It is never held while the disk is used.
	parts []*Part    // Oldest first.
	// size counts the sightings in those, and those that there is a place for.
	size      int
	loaded    bool
	overdue   int
	restUntil time.Time

	writing sync.Mutex
	// file is that of open, if that may still grow.
	file   *os.File
	open   *Part
	number uint64 // the highest so far
}

// A Part is one file.
type Part struct {
	number    uint64
	sightings int
	synced    bool
}

func (b *Backlog) path(p *Part) string { return filepath.Join(b.dir, fmt.Sprintf("%020d", p.number)) }

// Load finds what an earlier run has left in dir, which is made when it is needed. After an error it must be called again.
func (b *Backlog) Load(dir string) error {
	b.dir = dir
	names, err := disk.Names(b.dir, "")
	var parts []*Part
	size := 0
	for _, name := range names {
		if number, foreign := strconv.ParseUint(name, 10, 63); foreign == nil {
			p := &Part{number: number}
			sightings, _ := b.read(p) // It is tried again in its turn.
			p.sightings, b.number = len(sightings), max(b.number, number)
			parts, size = append(parts, p), size+p.sightings
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parts, b.size, b.loaded = parts, size, err == nil
	return err
}

func (b *Backlog) read(p *Part) ([]Sighting, error) {
	records, err := disk.Read(b.path(p), MaxSightings*maxRecordBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return decode(records), err
}

// Len returns how many sightings are waiting.
func (b *Backlog) Len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}

// Reserve makes a place for one sighting, which must then be given to Write. It returns false if there is none.
func (b *Backlog) Reserve(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	room := b.loaded && b.size < MaxSightings && b.overdue == 0 && !now.Before(b.restUntil)
	if room {
		b.size++
	}
	return room
}

// Write hands sightings to the kernel, and waits for a second at most. After an error some may be kept all the same.
func (b *Backlog) Write(sightings []Sighting) (err error) {
	records, count, ended := encode(sightings), len(sightings), make(chan error, 1)
	go func() { ended <- b.write(records, count) }()
	limit := time.NewTimer(patience)
	defer limit.Stop()
	select {
	case err = <-ended:
	case <-limit.C:
		err = errHung
		b.change(func() { b.overdue++ })
		go func() {
			<-ended
			b.change(func() { b.overdue-- })
		}()
	}
	if err != nil {
		b.change(func() { b.restUntil = time.Now().Add(restAfterFailure) })
	}
	return err
}

func (b *Backlog) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *Backlog) write(records []byte, count int) (err error) {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.file == nil {
		err = b.begin()
	}
	if err == nil {
		_, err = b.file.Write(records)
	}
	full := false
	b.change(func() {
		if err != nil {
			b.size -= count
			return
		}
		b.open.sightings += count
		b.open.synced, full = false, b.open.sightings >= partSightings
	})
	if full || err != nil { // Nothing may follow a record that is cut short.
		b.closeOpen()
	}
	return err
}

// begin and closeOpen are called with writing held.
func (b *Backlog) begin() (err error) {
	b.number++
	p := &Part{number: b.number}
	if err := disk.MakeSecretDir(b.dir); err != nil {
		return err
	}
	if b.file, err = disk.OpenOrMake(b.path(p), os.O_WRONLY|os.O_APPEND); err != nil {
		return err
	}
	b.open = p
	b.change(func() { b.parts = append(b.parts, p) })
	return nil
}

func (b *Backlog) closeOpen() {
	if b.file != nil {
		_ = b.file.Close() // Sync tells of a failure.
	}
	b.file, b.open = nil, nil
}

// Close lets go of the open part. A later Write begins another.
func (b *Backlog) Close() {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.closeOpen()
}

// Sync puts all that has been written on the disk itself.
func (b *Backlog) Sync() (err error) {
	var unsynced []*Part
	b.change(func() {
		for _, p := range b.parts {
			if !p.synced {
				p.synced, unsynced = true, append(unsynced, p)
			}
		}
	})
	for _, p := range unsynced {
		file, failure := os.Open(b.path(p))
		if failure == nil {
			failure = errors.Join(file.Sync(), file.Close())
		}
		if failure != nil && !errors.Is(failure, fs.ErrNotExist) { // Or it has been worked off meanwhile.
			err = failure
			b.change(func() { p.synced = false })
		}
	}
	if len(unsynced) > 0 {
		err = errors.Join(err, disk.SyncDir(b.dir))
	}
	return err
}

// Newest returns the newest part, which grows no further, or nil if there is none.
func (b *Backlog) Newest() (p *Part, sightings []Sighting, err error) {
	b.writing.Lock()
	b.closeOpen()
	b.change(func() {
		if len(b.parts) > 0 {
			p = b.parts[len(b.parts)-1]
		}
	})
	b.writing.Unlock()
	if p != nil {
		sightings, err = b.read(p)
	}
	return p, sightings, err
}

// PutOff makes a part the last to be worked off.
func (b *Backlog) PutOff(p *Part) {
	b.change(func() { b.parts = slices.Insert(without(b.parts, p), 0, p) })
}

// Remove deletes a part, and returns how many sightings had been written to it. If its file stays, the next run works it off again.
func (b *Backlog) Remove(p *Part) (written int) {
	_ = os.Remove(b.path(p))
	b.change(func() { b.parts, b.size = without(b.parts, p), b.size-p.sightings })
	return p.sightings
}

func without(parts []*Part, p *Part) []*Part {
	return slices.DeleteFunc(parts, func(other *Part) bool { return other == p })
}
