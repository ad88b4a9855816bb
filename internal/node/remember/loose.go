package remember

// A note is loose if the node's head does not lead to it. No walk finds such a note, so members keep track of theirs, to be polled.
// To take a note for loose only costs bytes, so that is what every failure here comes to.

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// looseFile has a checksum of the rest, the span, a summary that names the past, and the notes.
	looseFile = "loose"
	// maxLoose is more than the largest network plans for two epochs.
	maxLoose = 100_000
	// maxSteps bounds the summaries that a guest's query has a member read, and the notes that any move searches for.
	maxSteps = 1 << 12
	// restPerStep is for how long guests cause no move, for each summary that the last read in vain. After a stall all nodes poll, and many lack some.
	restPerStep = 50 * time.Millisecond
)

// A span of notes' times includes both ends. The zero span is empty.
type span struct{ from, until uint32 }

var always = span{0, math.MaxUint32}

func (s span) has(at uint32) bool { return s.from <= at && at <= s.until }

// with returns a span that has some times, and all of this one unless that is too old to matter.
func (s span) with(times span) span {
	if s.until < oldestKept() {
		return times
	}
	return span{min(s.from, times.from), max(s.until, times.until)}
}

type loose struct {
	moving    sync.Mutex // It is held throughout moveTo.
	restUntil time.Time  // moving guards it.

	mu sync.Mutex // It is never held while the disk is used.
	// Every note of the store is in notes, or has its time in all, or past leads to it.
	notes   map[uint64]uint32
	all     span
	past    []rules.Ref
	unsaved bool
}

func oldestKept() uint32 { return seconds(time.Now().Add(-MaxAge)) }

func seconds(at time.Time) uint32 { return uint32(max(at.Unix(), 0)) }

func (l *loose) has(hash uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notes[hash] > 0
}

func (l *loose) add(n note) {
	l.mu.Lock()
	fits := l.notes[n.hash] > 0 || len(l.notes) < maxLoose
	if fits {
		l.notes[n.hash], l.unsaved = max(l.notes[n.hash], n.at), true
	}
	l.mu.Unlock()
	if !fits {
		l.addAll(span{n.at, n.at})
	}
}

// addAll takes all of the store's notes of some times for loose.
func (l *loose) addAll(times span) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all, l.unsaved = l.all.with(times), true
}

// untie takes a summary's note for loose, if the store has it: it may have been withdrawn. Its time does as well, and needs no search.
func (s *Store) untie(n note, search bool) {
	if search {
		if at, whole := s.latest(n.hash, time.Now()); whole {
			if at >= n.at {
				s.loose.add(n)
			}
			return
		}
	}
	s.loose.addAll(span{n.at, n.at})
}

func (l *loose) save(dir string) error {
	l.mu.Lock()
	if !l.unsaved {
		l.mu.Unlock()
		return nil
	}
	oldest := oldestKept()
	maps.DeleteFunc(l.notes, func(_ uint64, at uint32) bool { return at < oldest })
	file := make([]byte, checksumBytes, 256+len(l.notes)*noteBytes)
	file = binary.AppendUvarint(binary.AppendUvarint(file, uint64(l.all.from)), uint64(l.all.until))
	file = wire.AppendSized(file, rules.Summary{TimeMS: math.MaxInt64, Earlier: l.past}.Pack())
	for hash, at := range l.notes {
		file = note{hash, at}.appendTo(file)
	}
	l.unsaved = false
	l.mu.Unlock()
	binary.BigEndian.PutUint32(file, crc32.ChecksumIEEE(file[checksumBytes:]))
	err := disk.Write(filepath.Join(dir, looseFile), file, disk.Secret)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsaved = l.unsaved || err != nil
	return err
}

// load takes all older notes for loose unless the file is sound, as after an upgrade.
func (l *loose) load(dir string, hasNotes bool) {
	file, _ := disk.Read(filepath.Join(dir, looseFile), 2*maxLoose*noteBytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(file) < checksumBytes || binary.BigEndian.Uint32(file) != crc32.ChecksumIEEE(file[checksumBytes:]) || l.unsaved {
		if hasNotes {
			l.all, l.unsaved = span{0, seconds(time.Now())}, true
		}
		return
	}
	in := wire.NewReader(file[checksumBytes:])
	l.all = span{uint32(in.Uint64()), uint32(in.Uint64())}
	named, _ := rules.ReadSummary(in.Sized()) // The checksum holds.
	for l.past = named.Earlier; in.More(); {
		var b [noteBytes]byte
		in.Fill(b[:])
		n := noteOf(b[:])
		l.notes[n.hash] = n.at
	}
}

// moveTo has the loose notes go by another past. It goes back from both until their ways have met, and at least to some time.
// What only the old one leads to is loose again, as after a fork or a break. Unless a walk has just fetched
// all that it could, moveTo gives up where a summary is lacking or the way is long, and then returns false.
func (s *Store) moveTo(past []rules.Ref, since time.Time, walked bool) bool {
	const byOld, byNew = 1, 2
	l := &s.loose
	l.moving.Lock()
	defer l.moving.Unlock()
	if !walked && since.Before(l.restUntil) {
		return false
	}
	var w walk
	ways, apart := map[rules.Ref]int{}, 0
	reach := func(refs []rules.Ref, by int) {
		for _, ref := range refs {
			if was := ways[ref]; w.needs(ref) && was|by != was {
				if ways[ref] = was | by; was != 0 {
					apart--
				} else if by != byOld|byNew {
					apart++
				}
			}
		}
		w.want(refs...)
	}
	reach(l.past, byOld)
	reach(past, byNew)
	own, net, tied, untied := s.archive.reader(), s.net.Load(), map[uint64]uint32{}, 0
	for steps := 0; len(w.wanted) > 0 && (apart > 0 || w.wanted[len(w.wanted)-1].TimeMS >= since.UnixMilli()); steps++ {
		ref := w.next()
		by := ways[ref]
		if delete(ways, ref); by != byOld|byNew {
			apart--
		}
		summary, held := own.find(ref)
		if !walked && (!held || steps == maxSteps) {
			l.restUntil = since.Add(time.Duration(steps) * restPerStep)
			return false
		}
		reach(summary.Earlier, by)
		if by == byOld && !held {
			l.addAll(span{0, seconds(time.UnixMilli(ref.TimeMS))})
		}
		for _, given := range summary.Notes {
			if n := net.noteOf(given); by == byOld {
				untied++
				s.untie(n, untied <= maxSteps)
			} else if l.has(n.hash) {
				tied[n.hash] = max(tied[n.hash], n.at)
			}
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.notes, func(hash uint64, at uint32) bool { return at <= tied[hash] })
	l.restUntil = time.Time{}
	l.past, l.unsaved = past, l.unsaved || len(tied) > 0 || !slices.Equal(past, l.past)
	return true
}
