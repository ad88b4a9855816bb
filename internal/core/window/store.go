// Package window keeps reports for as long as they count, and then as spares for those that come late.
//
// Delivering a report is over within three epochs, whatever the window. Keeping it is this package's job, and
// has one rule: a member takes from each partner what that one has for its committee. Its partners are its mates, and
// those in its own seat of every other committee. That one rule levels mates, refills a lost disk, brings
// a fallback's reports home, and hands the window over to a new roster's committees.
// A window of one epoch is over before delivery is, so it has no partners, and only the spares: see [Spares].
//
// Invariant: every report that is given out to be counted is true under the version that asks.
package window

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// segments is about how many a window is cut into. A lookup tries each, and each is dropped whole.
const segments = 24

// Store has a peer's kept reports, whichever roster version they came under.
type Store struct {
	genesis *genesis.Genesis
	journal
	// FirstStart says that the peer has never run before, and so has all that it has ever signed for.
	FirstStart bool
	// StartedBlank says that its log was empty or old at this start.
	StartedBlank bool
	// FoundLoss says that, since then, it has come back to a committee of which most had lost their reports.
	FoundLoss bool
	// run names the order of the shelves' entries, which is another after each start or shedding.
	run uint64
	// reach is the window in epochs, and oldest the first epoch whose count can be asked for.
	reach, oldest uint64
	// forgotten is the epoch before which no report is kept.
	forgotten uint64
	// own has the peer's own stamps, of which partners are told nothing. That one has no such store itself.
	own *Store

	segments []*segment // ascending
	// changed has every shelf, in the order of their last changes.
	changed []*shelf
	changes uint64
	reports int
	// pooled counts those that exceed a share, for each holder and segment.
	share, pooled int
}

// A segment has the reports that are dated in a run of epochs.
type segment struct {
	first, last uint64
	shelves     map[uint64]*shelf
	items       map[uint64]holding // by a secret hash
	reports     int
	shares      map[roster.ID]int // how many are each holder's
}

// A holding is a segment's records of one item, in the order of record.compare.
type holding struct {
	records []*record
	newest  uint64 // epoch
}

// A shelf has the reports of one epoch, in the order of their coming. A partner's cursor is a place in that order.
type shelf struct {
	epoch   uint64
	entries []entry
	change  uint64 // the number of its last
	file    uint64 // the latest of the log that has any of it
}

type entry struct {
	term   uint64 // stands for it in sums
	record *record
}

type record struct {
	item     evidence.Item // empty once it has been removed
	epoch    uint64
	signer   uint64 // a secret hash of the key that it was verified with, or 0 if it has not been since the start
	holder   roster.ID
	evidence [evidence.Bytes]byte
	draw     *sig.Draw // of a drawn claim
}

var secret = maphash.MakeSeed()

func keyOf(item evidence.Item) uint64 { return maphash.String(secret, string(item)) }

func (s *Store) recordOf(r evidence.Report, signer uint64) *record {
	kept := &record{item: r.Item, epoch: s.genesis.EpochAt(r.Date()), signer: signer, holder: r.Holder, evidence: [evidence.Bytes]byte(r.Evidence)}
	if r.Drawn() {
		kept.draw = new(sig.Draw(r.Evidence[evidence.Bytes:]))
	}
	return kept
}

func (r *record) report() evidence.Report {
	report := evidence.Report{Item: r.item, Holder: r.holder, Evidence: r.evidence[:]}
	if r.draw != nil {
		report.Evidence = append(report.Evidence, r.draw[:]...)
	}
	return report
}

// voice is a record's holder and source. An item has one report of each voice in an epoch.
func (r *record) voice() uint64 { return uint64(r.holder)<<8 | uint64(r.evidence[0]) }

func (r *record) compare(other *record) int {
	return cmp.Or(cmp.Compare(r.voice(), other.voice()), cmp.Compare(r.epoch, other.epoch))
}

// span returns the epochs in a new segment.
func (s *Store) span() uint64 { return s.reach/segments + 1 }

// find returns an epoch's segment, or nil and where that would go.
func (s *Store) find(epoch uint64) (*segment, int) {
	i := sort.Search(len(s.segments), func(i int) bool { return s.segments[i].last >= epoch })
	if i < len(s.segments) && s.segments[i].first <= epoch {
		return s.segments[i], i
	}
	return nil, i
}

// shelf returns an epoch's, or nil.
func (s *Store) shelf(epoch uint64) *shelf {
	if g, _ := s.find(epoch); g != nil {
		return g.shelves[epoch]
	}
	return nil
}

// open makes an epoch's segment and shelf, if need be. The segments beside it may be of another window's span.
func (s *Store) open(epoch uint64) (*segment, *shelf) {
	g, i := s.find(epoch)
	if g == nil {
		first := epoch - epoch%s.span()
		g = &segment{first, first + s.span() - 1, map[uint64]*shelf{}, map[uint64]holding{}, 0, map[roster.ID]int{}}
		if i > 0 {
			g.first = max(g.first, s.segments[i-1].last+1)
		}
		if i < len(s.segments) {
			g.last = min(g.last, s.segments[i].first-1)
		}
		s.segments = slices.Insert(s.segments, i, g)
	}
	if g.shelves[epoch] == nil {
		g.shelves[epoch] = &shelf{epoch: epoch}
	}
	return g, g.shelves[epoch]
}

// has says whether a record would add nothing: its place has the same evidence, or other evidence under the same key.
func (s *Store) has(r *record) bool {
	g, _ := s.find(r.epoch)
	if g == nil {
		return false
	}
	records := g.items[keyOf(r.item)].records
	for i, _ := slices.BinarySearchFunc(records, r, (*record).compare); i < len(records) && records[i].compare(r) == 0; i++ {
		if had := records[i]; had.evidence == r.evidence || had.signer == r.signer && r.signer != 0 {
			return true
		}
	}
	return false
}

// add takes a record that the store lacks, and returns its shelf.
func (s *Store) add(r *record) *shelf {
	g, on := s.open(r.epoch)
	h := g.items[keyOf(r.item)]
	at, _ := slices.BinarySearchFunc(h.records, r, (*record).compare)
	g.items[keyOf(r.item)] = holding{slices.Insert(h.records, at, r), max(h.newest, r.epoch)}
	digest := r.report().Digest()
	on.entries = append(on.entries, entry{binary.BigEndian.Uint64(digest[:]), r})
	s.charge(g, r.holder, 1)

	if on.change > 0 {
		at := len(s.changed) - len(s.changedSince(on.change-1))
		s.changed = slices.Delete(s.changed, at, at+1)
	}
	s.changes++
	on.change, s.changed = s.changes, append(s.changed, on)
	return on
}

func (s *Store) changedSince(change uint64) []*shelf {
	return s.changed[sort.Search(len(s.changed), func(i int) bool { return s.changed[i].change > change }):]
}

// remove takes the record with the same evidence out of the index, and empties it.
func (s *Store) remove(r *record) {
	g, _ := s.open(r.epoch)
	key := keyOf(r.item)
	h := g.items[key]
	for i, _ := slices.BinarySearchFunc(h.records, r, (*record).compare); i < len(h.records) && h.records[i].compare(r) == 0; i++ {
		if had := h.records[i]; had.evidence == r.evidence {
			had.item, h.records = "", slices.Delete(h.records, i, i+1)
			s.charge(g, r.holder, -1)
			break
		}
	}
	if g.items[key] = h; len(h.records) == 0 {
		delete(g.items, key)
	}
}

// compact takes the removed records off the shelves.
func (s *Store) compact() {
	for _, on := range s.changed {
		on.entries = slices.DeleteFunc(on.entries, func(e entry) bool { return e.record.item == "" })
	}
}

// from returns the segments that do not end before an epoch.
func (s *Store) from(epoch uint64) []*segment { return s.segments[len(s.spare(epoch)):] }

// survey returns about how many records of an item count in an epoch or later, and the epoch of the newest.
func (s *Store) survey(item evidence.Item, epoch uint64) (records int, newest uint64) {
	key := keyOf(item)
	for _, g := range s.from(rules.Before(epoch, s.reach)) {
		h := g.items[key]
		records, newest = records+len(h.records), max(newest, h.newest)
	}
	return records, newest
}

// latest returns, in the order of voices, each one's newest true record of an item that is dated from first to last.
// It leaps over a voice's other records, so its cost does not grow with the window.
func (s *Store) latest(item evidence.Item, first, last uint64, isTrue func(*record) bool) (found []*record) {
	key := keyOf(item)
	for _, g := range slices.Backward(s.from(first)) {
		if g.first > last {
			continue
		}
		for rest := g.items[key].records; len(rest) > 0; {
			voice := rest[0].voice()
			end := sort.Search(len(rest), func(i int) bool { return rest[i].voice() > voice })
			at, heard := slices.BinarySearchFunc(found, voice, func(r *record, voice uint64) int { return cmp.Compare(r.voice(), voice) })
			for i := end - 1; !heard && i >= 0 && rest[i].epoch >= first; i-- {
				if heard = rest[i].epoch <= last && rest[i].item == item && isTrue(rest[i]); heard {
					found = slices.Insert(found, at, rest[i])
				}
			}
			rest = rest[end:]
		}
	}
	return found
}

// Len returns how many reports are kept.
func (s *Store) Len() int { return s.reports }

// Bytes returns about how much memory they take, with the peer's own stamps. Spare ones give way to all else, and are left out.
func (s *Store) Bytes() int {
	reports := s.own.reports + lo.SumBy(s.from(s.firstCounting()), func(g *segment) int { return g.reports })
	return reports * roster.ReportBytes
}
