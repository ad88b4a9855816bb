package wal

// This file makes the files beside the log durable: by a commit in the ring, or by a checkpoint.

import (
	"encoding/binary"
	"errors"

	"tallyfold.org/tallyfold/internal/wire"
)

// A change gives a file's length, or says that it is removed. In the ring it has the file's newest bytes too.
type change struct {
	name         string
	born, length int64
	removed      bool
	tail         []byte
}

// A commit is what one sync or checkpoint changed.
type commit struct {
	position int64
	changes  []change
}

func (c commit) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(c.position))
	b = wire.AppendInt(b, len(c.changes))
	for _, ch := range c.changes {
		b = binary.AppendUvarint(wire.AppendSized(b, []byte(ch.name)), uint64(ch.born))
		if ch.removed {
			b = append(b, 0)
		} else {
			b = wire.AppendSized(binary.AppendUvarint(b, uint64(ch.length)+1), ch.tail)
		}
	}
	return b
}

// maxPosition keeps what is read from overflowing.
const maxPosition = 1 << 59

func parseCommit(b []byte) (c commit, ok bool) {
	r := wire.NewReader(b)
	number := func() int64 {
		n := r.Uint64()
		if n > maxPosition {
			r.Fail()
		}
		return int64(n)
	}
	c.position = number()
	for n := r.Int(); n > 0 && r.Err() == nil; n-- {
		ch := change{name: string(r.Sized()), born: number(), length: number() - 1}
		if ch.removed = ch.length < 0; !ch.removed {
			ch.tail = r.Sized()
		}
		if !plainName.MatchString(ch.name) || int64(len(ch.tail)) > max(0, ch.length) {
			r.Fail()
		}
		c.changes = append(c.changes, ch)
	}
	return c, r.End() == nil
}

func (f *shelfFile) changeFrom(offset int64) change {
	return change{f.name, f.born, f.size(), f.removed, f.buffer[offset-f.start:]}
}

// nextCommit returns what the ring must take for the files to be synced up to a position. Without ok, only a checkpoint will do.
func (l *Log) nextCommit() (b batch, position int64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fs := l.files
	b = batch{segment: &segment{marker: fs.marker, synced: fs.synced}}
	if fs.position == fs.synced {
		return b, fs.position, true
	}
	if !fs.manifest.begun || fs.position-fs.synced > longBytes {
		return b, 0, false
	}
	c := commit{position: fs.position}
	for _, f := range fs.changed {
		if f.stage == inMemory {
			c.changes = append(c.changes, f.changeFrom(f.journaled))
			f.journaled, f.stage = f.size(), inJournal
		}
	}
	fs.commit = c.appendTo(fs.commit[:0])
	b.bytes = fs.commit
	return b, fs.position, true
}

func (l *Log) committed(position int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files.synced = position
}

// checkpoint makes all that has been appended durable without the ring.
func (l *Log) checkpoint() error {
	fs := l.files
	if fs == nil {
		return nil
	}
	changed, c := l.takeChanges()
	if len(changed) == 0 {
		return nil
	}
	if err := l.prepareManifest(); err != nil {
		return err
	}
	made := fs.damaged // A file that was lost is made again.
	for i, f := range changed {
		if ch := c.changes[i]; !ch.removed && len(ch.tail) > 0 {
			made = made || f.written == 0
			if err := l.writeFile(fs.diskName(f), ch.tail, f.written); err != nil {
				return err
			}
		}
		c.changes[i].tail = nil
	}
	if made {
		if err := l.fs.SyncDir(); err != nil {
			return err
		}
	}
	if err := fs.manifest.add(c); err != nil {
		return err
	}
	l.checkpointed(changed, c)
	for i, f := range changed {
		if c.changes[i].removed {
			_ = l.fs.Remove(fs.diskName(f)) // It may never have been written. One that stays goes at the next start.
		}
	}
	return l.compactManifest()
}

func (l *Log) takeChanges() (changed []*shelfFile, c commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fs := l.files
	changed, fs.changed = fs.changed, nil
	c = commit{position: fs.position}
	for _, f := range changed {
		c.changes = append(c.changes, f.changeFrom(f.written))
		f.journaled, f.stage = f.size(), inManifest
	}
	return changed, c
}

// writeFile syncs at once, as settle does.
func (l *Log) writeFile(name string, bytes []byte, offset int64) error {
	file, err := l.fs.Open(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(bytes, offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (l *Log) checkpointed(changed []*shelfFile, c commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fs := l.files
	for _, f := range fs.recent {
		f.trim(0)
	}
	for i, f := range changed {
		f.written = c.changes[i].length
		f.trim(recentBytes)
	}
	fs.recent, fs.synced, fs.damaged = changed, c.position, false
}
