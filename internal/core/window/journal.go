package window

// The log has a file for each epoch, and drops the old ones. So a segment goes in the file of the last epoch in which it counts.

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// The first byte of a wire.Window. The first two are sent, and the others logged.
const (
	askForm = iota
	pageForm
	keptForm  // reports
	shedForm  // reports that have been handed over
	wholeForm // the peer has lost nothing
	lostForm  // it may have
)

// keptEpochs is for how many epochs a report is kept after the last in which it counts.
const keptEpochs = rules.Retain + rules.Hold

// journal is what a Store has on its disk.
type journal struct {
	disk *store.Disk
	// whole says that the peer has caught up on this disk, or has had it since before any report was kept.
	whole   bool
	wholeAt store.Mark // is synced before that is noted
	notedIn uint64     // the file of the last note
	// unlogged has the shelves that must be logged again, and how many of each one's entries.
	unlogged map[*shelf]int
}

// New returns an empty store, for a window of so many epochs.
func New(g *genesis.Genesis, disk *store.Disk, reach uint64) *Store {
	return &Store{genesis: g, journal: journal{disk: disk, unlogged: map[*shelf]int{}}, reach: reach}
}

// Replay takes a wire.Window from the log.
func (s *Store) Replay(m wire.Message) {
	in := wire.NewReader(m.Body)
	form := in.Byte()
	if form == wholeForm || form == lostForm {
		s.whole, s.notedIn = form == wholeForm, m.Epoch
	}
	reports, _ := evidence.Unpack(in.Rest()) // The log has checked that these are the bytes that it was given.
	for _, report := range reports {
		r := s.recordOf(report, 0)
		if form == shedForm {
			s.remove(r)
		} else if !s.has(r) {
			if on := s.add(r); m.Epoch < r.epoch+s.reach {
				s.unlogged[on] = len(on.entries)
			}
		}
		s.shelf(r.epoch).file = m.Epoch
	}
}

// Replayed ends the replay. restored says that the log is known to lack something that it once had.
func (s *Store) Replayed(restored bool) {
	if s.compact(); restored && s.whole {
		s.whole = false
		s.write(lostForm, s.notedIn, nil)
	}
}

// MarkWhole is for a peer that has lost nothing.
func (s *Store) MarkWhole() {
	if !s.whole {
		s.whole, s.wholeAt = true, s.disk.Appended()
	}
}

func (s *Store) write(form byte, file uint64, records []*record) bool {
	body := []byte{form}
	for _, r := range records {
		body = r.report().Pack(body)
	}
	_, written := s.disk.Append(wire.Message{Kind: wire.Window, Period: wire.Period{Epoch: file}, Body: body})
	return written
}

// log writes some of a shelf's records. Its file never goes back, so a start reads them in this order.
func (s *Store) log(form byte, on *shelf, records []*record) bool {
	g, _ := s.find(on.epoch)
	on.file = max(on.file, g.last+s.reach)
	return len(records) == 0 || s.write(form, on.file, records)
}

// SetReach changes the window. A longer one has every report logged again, in a later file.
func (s *Store) SetReach(reach uint64) {
	if reach > s.reach {
		for _, on := range s.changed {
			s.unlogged[on] = len(on.entries)
		}
	}
	s.reach = reach
}

// tend makes the epoch's note, and logs a tick's worth of what must be logged again.
func (s *Store) tend() {
	present := s.oldest + keptEpochs - 1 // whatever the clock says
	if s.whole && s.notedIn < present && s.disk.Safe(s.wholeAt) && s.write(wholeForm, present, nil) {
		s.notedIn = present
	}
	if len(s.unlogged) == 0 {
		return
	}
	for _, on := range s.changed {
		for end := min(s.unlogged[on], len(on.entries)); end > 0; end = s.unlogged[on] {
			start, records := max(0, end-params.PageReports), []*record(nil)
			for _, e := range on.entries[start:end] {
				if e.record.item != "" {
					records = append(records, e.record)
				}
			}
			if s.disk.Behind() || !s.log(keptForm, on, records) {
				return
			}
			s.unlogged[on] = start
		}
	}
	clear(s.unlogged)
}
