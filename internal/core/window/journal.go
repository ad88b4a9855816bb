package window

// The log has a file for each epoch, and drops the old ones. So a segment goes in the file of the last epoch in which it counts.

import (
	"maps"
	"math"
	"slices"

	"github.com/samber/lo"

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
	keptForm   // reports
	shedForm   // reports that have been handed over
	wholeForm  // the peer is whole; then levelIn
	lostForm   // it is not
	lossesForm // after either note

	ownForm = 16 // the peer's own stamps
)

const (
	// These stand before lostIn, pastFrom, eldersOf and seemsNew, which either note has in the way of levelIn.
	noVersion, pastFromKey, eldersOfKey, seemsNewKey = 0, math.MaxInt64, math.MaxInt64 - 1, math.MaxInt64 - 2
	// blank is the lostIn of a peer that has lost its reports, or never had any, until it has caught up.
	blank = math.MaxInt64
)

// keptEpochs is for how many epochs a report is kept after the last in which it counts.
const keptEpochs = rules.Retain + rules.Hold

// journal is what a Store has on its disk.
type journal struct {
	disk *store.Disk
	form byte // of its reports
	// whole says that the peer has caught up on this disk, or has had it since before any report was kept.
	whole   bool
	wholeAt store.Mark // is synced before that is noted
	// keptUntil is the last epoch of the run before this one, unless its log is known to lack something.
	keptUntil uint64
	notedIn   uint64 // the file of the last note
	// outdated says that this note says less than it could.
	outdated bool
	// lostIn is the last epoch whose reports the peer may have lost, if it has since met only keepers that had lost them too. Otherwise it is 0.
	lostIn uint64
	// seemsNew says that the peer has the past only if its network is as new as it seems. It tells nobody of that until it is whole.
	seemsNew bool
	// pastFrom is the version whose keepers gave the peer the past, if it had lost that. It still lacks what it kept under earlier ones.
	pastFrom uint64
	// eldersOf is the last version whose unheard elders are among the losses.
	eldersOf uint64
	// levelIn has, by version, the last epoch in which its keeper was level with enough partners.
	levelIn map[uint64]uint64
	losses  losses
	// unlogged has the shelves that must be logged again, and how many of each one's entries.
	unlogged map[*shelf]int
}

// New returns an empty store, for a window of so many epochs.
func New(g *genesis.Genesis, disk *store.Disk, reach uint64) *Store {
	s := &Store{genesis: g, journal: journal{disk: disk, form: keptForm, lostIn: blank, losses: losses{}, levelIn: map[uint64]uint64{}, unlogged: map[*shelf]int{}}, reach: reach}
	s.own = &Store{genesis: g, journal: journal{disk: disk, form: ownForm, unlogged: map[*shelf]int{}}, reach: reach}
	return s
}

// Replay takes a wire.Window from the log.
func (s *Store) Replay(m wire.Message) {
	in := wire.NewReader(m.Body)
	form := in.Byte()
	if form == lossesForm {
		s.losses = unpackLosses(in.Rest())
	}
	if form == wholeForm || form == lostForm {
		clear(s.losses)
		s.whole, s.notedIn = form == wholeForm, m.Epoch
		for clear(s.levelIn); in.More(); {
			version, epoch := in.Uint64(), in.Uint64()
			s.levelIn[version] = epoch
		}
		var noted bool
		if s.lostIn, noted = s.levelIn[noVersion]; !noted && !s.whole {
			s.lostIn = blank
		}
		s.pastFrom, s.eldersOf = s.levelIn[pastFromKey], s.levelIn[eldersOfKey]
		s.seemsNew = s.levelIn[seemsNewKey] != 0
		s.levelIn = lo.OmitByKeys(s.levelIn, []uint64{noVersion, pastFromKey, eldersOfKey, seemsNewKey})
	}
	reports, _ := evidence.Unpack(in.Rest()) // The log has checked that these are the bytes that it was given.
	if form == ownForm {
		s = s.own
	}
	s.makeRoom(len(reports), rules.Before(s.notedIn, keptEpochs+s.reach))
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
	if s.compact(); restored {
		s.lostIn = blank
		s.Doubt()
	} else if s.lostIn != blank {
		s.keptUntil = s.notedIn
	}
	s.StartedBlank = s.lostIn == blank
}

// Doubt is for a start whose log may lack something that it once had. The peer vouches for nothing until it has caught up.
func (s *Store) Doubt() {
	s.whole = false
	if clear(s.levelIn); s.notedIn != 0 {
		s.note(s.notedIn)
	}
}

// MarkWhole is for a peer that has lost nothing.
func (s *Store) MarkWhole() { s.improve(true, 0) }

// MarkNew is for a peer whose log was empty because its network is new.
func (s *Store) MarkNew() {
	s.seemsNew = !s.whole && (s.seemsNew || s.lostIn != 0)
	s.improve(s.whole, 0)
}

// inherit is for a peer that has been given the past under a version, by keepers that know of some losses.
func (s *Store) inherit(version uint64, known losses) {
	s.whole, s.lostIn, s.pastFrom = true, 0, version
	maps.Copy(s.losses, known)
	s.noteOnceSafe()
}

func (s *Store) improve(whole bool, lostIn uint64) {
	if whole != s.whole || lostIn != s.lostIn {
		s.whole, s.lostIn, s.seemsNew = whole, lostIn, s.seemsNew && !whole
		s.noteOnceSafe()
	}
}

// noteOnceSafe has a change noted once all that led to it is on disk.
func (s *Store) noteOnceSafe() { s.wholeAt, s.outdated = s.disk.Appended(), true }

// hasPast says whether no report that counts in an epoch, and that the peer keeps under a version, is known to be lost.
func (s *Store) hasPast(version, epoch uint64) bool {
	return s.lostIn == 0 && s.pastFrom <= version || s.lostIn != 0 && s.lostIn+s.reach < epoch
}

func (s *Store) note(file uint64) {
	form := byte(lostForm)
	if s.whole {
		form = wholeForm
	}
	numbers := append(s.levels(), noVersion, s.lostIn)
	if s.pastFrom > 1 || s.eldersOf > 0 {
		numbers = append(numbers, pastFromKey, s.pastFrom, eldersOfKey, s.eldersOf)
	}
	if s.seemsNew {
		numbers = append(numbers, seemsNewKey, 1)
	}
	if s.write(form, file, nil, numbers...) {
		s.notedIn, s.outdated = file, false
	}
	if len(s.losses) > 0 {
		_, written := s.disk.Append(wire.Message{Kind: wire.Window, Period: wire.Period{Epoch: file}, Body: append([]byte{lossesForm}, s.losses.pack()...)})
		s.outdated = s.outdated || !written
	}
}

func (s *Store) markLevel(version, epoch uint64) {
	if epoch > s.levelIn[version]+1 { // What it has just fetched is of earlier epochs than a start would wait for.
		s.wholeAt = s.disk.Appended()
	}
	maps.DeleteFunc(s.levelIn, func(_, last uint64) bool { return last+keptEpochs < epoch })
	s.levelIn[version] = epoch
}

// levels returns levelIn for a note, unless the log lacks something.
func (s *Store) levels() (numbers []uint64) {
	if len(s.unlogged) == 0 {
		for _, version := range slices.Sorted(maps.Keys(s.levelIn)) {
			numbers = append(numbers, version, s.levelIn[version])
		}
	}
	return numbers
}

func (s *Store) write(form byte, file uint64, records []*record, numbers ...uint64) bool {
	body := appendNumbers([]byte{form}, numbers...)
	for _, r := range records {
		body = r.report().Pack(body)
	}
	_, written := s.disk.Append(wire.Message{Kind: wire.Window, Period: wire.Period{Epoch: file}, Body: body})
	return written
}

// log writes some of a shelf's records. Its file never goes back, so a start reads them in this order.
func (s *Store) log(form byte, on *shelf, records []*record) bool {
	g, _ := s.find(on.epoch)
	on.file = max(on.file, g.last+s.reach, s.oldest+keptEpochs-1)
	return len(records) == 0 || s.write(form, on.file, records)
}

// SetReach changes the window. A longer one has every report logged again, in a later file.
func (s *Store) SetReach(reach uint64) {
	if s.own != nil {
		s.own.SetReach(reach)
	}
	if reach > s.reach {
		s.forget(s.firstCounting())
		for _, on := range s.changed {
			s.unlogged[on] = len(on.entries)
		}
	}
	s.reach = reach
}

// tend makes the epoch's note, and logs a tick's worth of what must be logged again, in so many pages at most.
func (s *Store) tend(pages int) {
	present := s.oldest + keptEpochs - 1 // whatever the clock says
	if s.lostIn != blank && (s.notedIn < present || s.outdated) && s.disk.Safe(s.wholeAt) {
		s.note(max(s.notedIn, present))
	}
	s.logAgain(pages)
	s.own.logAgain(pages)
}

func (s *Store) logAgain(pages int) {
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
			if pages == 0 || s.disk.Behind() || !s.log(s.form, on, records) {
				return
			}
			s.unlogged[on], pages = start, pages-1
		}
	}
	clear(s.unlogged)
}
