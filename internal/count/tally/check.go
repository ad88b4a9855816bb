package tally

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// stored is a report as it was read back, and its slot.
type stored struct {
	evidence.Report
	slot *slot
}

// Picked is Holders for a caller that needs only some reports, and must see them to know which. pick
// is shown them unchecked, and perhaps two of a holder. If it returns a false one, it is asked again
// with the true ones alone. So a forgery costs one check of all, and keeps out nothing.
func (t *Tally) Picked(item evidence.Item, pick func([]evidence.Report) []evidence.Report) []evidence.Report {
	own, inherited := t.counted(item)
	slices.Reverse(own)
	read, older := t.read(item, own), t.before.read(item, inherited)
	picked := pick(append(reportsOf(read), reportsOf(older)...))
	wanted := map[[32]byte]bool{}
	for _, r := range picked {
		wanted[r.Digest()] = true
	}
	// A report can be in both tallies, and is checked in the first.
	unwanted := func(s stored) bool {
		digest := s.Digest()
		defer delete(wanted, digest)
		return !wanted[digest]
	}
	valid := len(t.verify(slices.DeleteFunc(read, unwanted)))
	if valid += len(t.before.verify(slices.DeleteFunc(older, unwanted))); valid < len(picked) {
		return pick(t.Holders(item))
	}
	return picked
}

// Sift checks up to so many of an item's reports that have not been checked, and returns how many that was.
func (t *Tally) Sift(item evidence.Item, most int) int {
	own, inherited := t.counted(item)
	checked := func(s *slot) bool { return s.source() == Checked }
	own, inherited = slices.DeleteFunc(own, checked), slices.DeleteFunc(inherited, checked)
	own = own[:min(len(own), most)]
	inherited = inherited[:min(len(inherited), most-len(own))]
	t.check(item, own)
	t.before.check(item, inherited)
	return len(own) + len(inherited)
}

func reportsOf(read []stored) []evidence.Report {
	reports := make([]evidence.Report, len(read))
	for i, s := range read {
		reports[i] = s.Report
	}
	return reports
}

// check reads reports back, and returns the item's true ones.
func (t *Tally) check(item evidence.Item, slots []*slot) []evidence.Report {
	return t.verify(t.read(item, slots))
}

// read returns the item's reports that the disk has kept whole.
func (t *Tally) read(item evidence.Item, slots []*slot) (read []stored) {
	for _, s := range slots {
		r, err := evidence.Read(wire.NewReader(t.view.Disk.Read(t.view.Epoch, s.extent())))
		if err != nil || evidence.Short(r.Digest()) != s.digest {
			s.setSource(void)
			t.faults.Damaged(s.extent())
		} else if r.Item == item {
			read = append(read, stored{r, s})
		}
	}
	return read
}

// verify returns the reports that are true, and voids the others.
func (t *Tally) verify(read []stored) (valid []evidence.Report) {
	var doubted []stored
	for _, s := range read {
		if s.slot.source() == Checked {
			valid = append(valid, s.Report)
		} else {
			doubted = append(doubted, s)
		}
	}
	if len(doubted) == 0 {
		return valid
	}
	for i, ok := range t.view.Rules.CheckEach(reportsOf(doubted)) {
		if s := doubted[i].slot; ok {
			s.setSource(Checked)
			valid = append(valid, doubted[i].Report)
		} else {
			t.faults.Forged(s.source())
			s.setSource(void)
		}
	}
	return valid
}
