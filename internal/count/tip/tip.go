// Package tip is the quick way to an item's first listing.
//
// Bundles are slow on purpose, and start afresh in each epoch. So a holder also
// tips off the item's spotters: some seats of one committee, the same in every
// epoch, that keep tips in memory only. Spotters tell each other of an item that
// is halfway to the threshold, and send the jury its proof when it gets there.
//
// No promise rests on tips. Whatever is lost here, the item's committee proves a few seconds later.
package tip

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// spotters is how many an item has. With a third lying, one tip in 350 meets a liar on every lane. An item
	// at the threshold needs all of its tips, and those that lose one are what sets the p99 of time to flag.
	spotters = 10
	// promptTips leave ahead of the answer to the relay, where a network is small enough to spare
	// the frames. Until the report is in an honest bundle, they are all that would outlive this peer's disk.
	promptTips = 3
	// maxStrain is where tips stop: they are the first load to shed.
	maxStrain = 500 * time.Millisecond
	// generations of half an epoch each keep a tip for the whole span of promise 1.
	generations = 3
)

// Spotters returns an item's committee of spotters, and their lanes.
func Spotters(l *overlay.Layout, item evidence.Item) (committee int, lanes []int) {
	b := append(append(make([]byte, 0, 160), "tallyfold/v1/spotters\x00"...), l.Roster.Seed...)
	sum := sha256.Sum256(append(b, item...))
	first := int(binary.BigEndian.Uint64(sum[8:]) % uint64(l.Lanes()))
	lanes = make([]int, min(spotters, l.Lanes()))
	for i := range lanes {
		lanes[i] = (first + i) % l.Lanes()
	}
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(l.Committees())), lanes
}

// Spotter sends a peer's tips, and keeps others', under one roster version.
type Spotter struct {
	*role.Kit
	router    *post.Router
	threshold int
	epoch     uint64 // by the wall clock

	seed      maphash.Seed
	tables    []*table // oldest first
	rotateAt  time.Duration
	convicted map[roster.ID]bool
	stirred   []evidence.Item // have had a tip since the last tick, and are halfway
	proving   []*proving
}

// New returns nil where reports are sampled: there a listing takes too many for tips to help.
func New(k *role.Kit, r *post.Router) *Spotter {
	if r == nil || k.Genesis.BaseCutoff(r.Roster.Len()) < 1 {
		return nil
	}
	s := &Spotter{Kit: k, router: r, threshold: k.Genesis.Threshold(r.Roster.Len()), seed: maphash.MakeSeed(), convicted: map[roster.ID]bool{}}
	s.rotate()
	return s
}

func (s *Spotter) rotate() {
	s.epoch = s.Genesis.EpochAt(s.Now.Wall)
	if s.Now.Mono < s.rotateAt {
		return
	}
	span := s.Genesis.Epoch / (generations - 1)
	peers, sent := s.router.Roster.Len(), spotters*span.Seconds()
	most := int(quota.LargestPerSecond*sent)/peers + 64
	total := 2*most + int(4*quota.MeanPerSecond*sent) + 1<<14
	t := &table{first: map[uint64]uint32{}, holders: quota.New(total, most, peers), mates: quota.New(total/2, total/8, s.router.Lanes())}
	if s.tables, s.rotateAt = append(s.tables, t), s.Now.Mono+span; len(s.tables) > generations {
		s.tables = slices.Delete(s.tables, 0, 1)
	}
}

// timely says whether evidence counts in this epoch or the next.
func (s *Spotter) timely(proof []byte) bool {
	dated := s.Genesis.EpochAt(evidence.Date(proof))
	return dated <= s.epoch+1 && s.epoch < dated+uint64(s.Genesis.Hold)
}

// check says which reports have true evidence, each for the epoch of its date.
func (s *Spotter) check(reports []evidence.Report) []bool {
	return evidence.Rules{Genesis: s.Genesis, Network: s.Network, Rosters: s.Rosters}.CheckEach(reports)
}

// Forged says whether a tip is one that no honest peer sends.
func (s *Spotter) Forged(r evidence.Report) bool {
	return s.timely(r.Evidence) && !s.check([]evidence.Report{r})[0]
}

// listed is true only of a listing that will last for some epochs yet.
func (s *Spotter) listed(item evidence.Item) bool {
	_, ok := s.Listed(item, s.epoch+1-min(s.epoch+1, uint64(s.Genesis.Retain)))
	return ok
}

// Tip tells an item's spotters of this peer's report, unless it has an excerpt: that would make a tip ten times as long.
func (s *Spotter) Tip(r evidence.Report) {
	if len(r.Evidence) == evidence.SignedBytes && s.Strain <= maxStrain && !s.listed(r.Item) {
		committee, lanes := Spotters(s.router.Layout, r.Item)
		to, tip := post.ToLane(committee), &wire.Message_Tips{Tips: r.Pack(nil)}
		if s.router.Meshed() {
			prompt := min(promptTips, len(lanes))
			s.router.SendDirect(to, tip, post.Now, lanes[:prompt]...)
			lanes = lanes[prompt:]
		}
		s.router.SendDirect(to, tip, post.Soon, lanes...)
	}
}

// TakeTips keeps tips from the end of a lane, unchecked.
func (s *Spotter) TakeTips(f post.Flow, packed []byte) {
	for r := wire.NewReader(packed); r.More(); {
		report, err := evidence.Read(r)
		if err != nil || report.Holder != f.Origin {
			s.router.Close(f)
			return
		}
		if tips, wanted := s.wants(report); wanted && from(tips, report.Holder) == nil {
			if t := s.tables[len(s.tables)-1]; t.holders.Take(report.Holder) {
				s.keep(t, report, unchecked, f, len(tips))
			}
		}
	}
}

// TakeShared keeps the tips that another spotter has checked.
func (s *Spotter) TakeShared(mate roster.ID, packed []byte) {
	if !s.router.IsMate(mate) || s.convicted[mate] {
		return
	}
	t := s.tables[len(s.tables)-1]
	for r := wire.NewReader(packed); r.More() && t.mates.Room(mate); {
		report, err := evidence.Read(r)
		if err != nil {
			s.convicted[mate] = true
			return
		}
		tips, wanted := s.wants(report)
		old := from(tips, report.Holder)
		if !wanted || s.enough(tips) || old != nil && (old.state == checked || string(old.evidence[:]) == string(report.Evidence)) {
			continue
		}
		if s.Forged(report) {
			s.convicted[mate] = true
			return
		}
		t.mates.Take(mate)
		s.keep(t, report, checked, post.Flow{}, s.threshold) // The mate has half of the threshold, so what is here matters.
	}
}

func (s *Spotter) wants(r evidence.Report) (tips []*slot, wanted bool) {
	if len(r.Evidence) != evidence.SignedBytes || !s.timely(r.Evidence) {
		return nil, false
	}
	tips = s.tips(r.Item)
	return tips, len(tips) == 0 || len(tips) < 4*s.threshold && !s.listed(r.Item)
}

// enough says whether tips make a proof in this epoch without any more being checked.
func (s *Spotter) enough(tips []*slot) bool {
	sound := 0
	for _, tip := range tips {
		if tip.state == checked && s.Genesis.EpochAt(evidence.Date(tip.evidence[:])) <= s.epoch {
			sound++
		}
	}
	return sound >= s.threshold
}

func (s *Spotter) keep(t *table, r evidence.Report, st state, f post.Flow, others int) {
	if t.add(s.key(r.Item), r, st, f); 2*(others+1) >= s.threshold {
		s.stirred = append(s.stirred, r.Item)
	}
}
