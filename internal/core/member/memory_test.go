package member_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// larder is a stage that is given reports in bulk.
type larder struct {
	*stage
	items int
}

func newLarder() *larder {
	s, _ := begin()
	return &larder{stage: s}
}

// fresh returns new items, for which the member's committee is some choice.
func (l *larder) fresh(count, choice int) (items []evidence.Item) {
	for ; len(items) < count; l.items++ {
		if item := rulestest.Item(l.items); network.Assign(item).Committee(choice) == roletest.Home {
			items = append(items, item)
		}
	}
	return items
}

// hold shares some holders' reports of each item, and returns how many were stored.
func (l *larder) hold(items []evidence.Item, holders ...roster.ID) (stored int) {
	before := l.m.Stored()
	for _, holder := range holders {
		for some := range slices.Chunk(items, rules.MaxBatchReports) {
			var reports []evidence.Report
			for _, item := range some {
				reports = append(reports, network.Report(item, holder, roletest.FirstEpoch))
			}
			l.m.TakeShare(l.Now, roletest.Verified(reports))
		}
	}
	return l.m.Stored() - before
}

func (l *larder) tickWith(storedBytes int) role.Output {
	l.Now.StoredBytes = storedBytes
	return l.m.Tick(l.Now, l.heard)
}

// plannedMail is a peer's of one epoch, at one committee.
func plannedMail() int {
	return network.Roster.Sizes.PlannedMail * int(network.Genesis.Epoch.Seconds()) / network.Layout.Committees()
}

// What made memory tight must not be a way to fill the rest: a guest takes twice the memory of its host.
func TestAFloodMakesNoRoomForGuestsOnceMemoryIsTight(t *testing.T) {
	const liar, otherLiar, largeRelay, smallRelay = 1, 2, 3, 4
	l := newLarder()
	junk := l.fresh(30*plannedMail(), 0)
	l.hold(junk, liar)
	l.hold(l.fresh(len(junk), 0), otherLiar, largeRelay)

	l.tickWith(params.TightBytes)
	if guests := l.hold(junk, otherLiar); guests > 0 {
		t.Errorf("a flooder's %d reports made room for %d more", len(junk), guests)
	}
	if stored := l.hold(l.fresh(1, 0), smallRelay, largeRelay); stored != 2 {
		t.Errorf("of a small relay's report and a large one's beside it, %d were stored", stored)
	}
}

// Each roster version has its own rooms for each of its epochs. With a new version in every epoch, a peer has 19 such.
func TestLiarsCannotFillMemoryThroughManyRosterVersions(t *testing.T) {
	const indexes, honest = 2 + 3 + 4 + 5 + 5, 0
	l, need := newLarder(), network.Roster.Sizes.Need
	for stored := 1; stored > 0; {
		stored = 0
		for first := 1; first+need <= 1+network.Roster.Len()/3; first += need {
			l.tickWith(params.TightBytes + indexes*l.m.Bytes()) // Liars do the same in each.
			for choice := range rules.Keepers + 1 {
				stored += l.hold(l.fresh(32, choice), network.Roster.IDs()[first:first+need]...)
			}
		}
	}
	if stored := l.hold(l.fresh(plannedMail(), 0), honest); stored != plannedMail() {
		t.Errorf("with %d MiB taken, it stored %d of an honest holder's %d reports", l.Now.StoredBytes>>20, stored, plannedMail())
	}
}

// floodWithGuests has each liar spend its room on items of its own, and bring as many guests as it can to each. Memory is tight, and they do so in many indexes.
func (l *larder) floodWithGuests(indexes int) {
	before, liars := l.m.Bytes(), network.Roster.IDs()[1:1+network.Roster.Len()/3]
	guests, hosts := liars[:network.Roster.Sizes.Need], liars[network.Roster.Sizes.Need:]
	for stored := 1; stored > 0; {
		stored = 0
		for _, host := range hosts {
			l.tickWith(params.TightBytes + indexes*(l.m.Bytes()-before))
			for choice := range rules.Keepers + 1 {
				items := l.fresh(32, choice)
				stored += l.hold(items, host) + l.hold(items, guests...)
			}
		}
	}
}

func TestLiarsCannotFillMemoryWithGuests(t *testing.T) {
	const honest = 0
	for indexes, wanted := range map[int]int{5: plannedMail(), 2 + 3 + 4 + 5 + 5: plannedMail() / 2} {
		l := newLarder()
		l.floodWithGuests(indexes)
		if stored := l.hold(l.fresh(plannedMail(), 0), honest); stored < wanted {
			t.Errorf("with %d MiB taken in %d indexes, it stored %d of an honest holder's %d reports", l.Now.StoredBytes>>20, indexes, stored, plannedMail())
		}
	}
}

// These holders send just what as many liars would, who could make more such items than any memory holds.
func TestAnItemIsStoredThoughAllItsHoldersAreCrowdedOutAndMemoryIsTight(t *testing.T) {
	if knownbug.Open(t, "S5", `it stored 0 of the campaign's`) {
		return
	}
	l, flooded := newLarder(), network.Roster.IDs()[network.Roster.Len()-network.Roster.Sizes.Need:]
	l.hold(l.fresh(30*plannedMail(), 0), flooded...)
	l.floodWithGuests(5)
	if stored := l.hold(l.fresh(1, 0), flooded...); stored != len(flooded) {
		t.Errorf("it stored %d of the campaign's %d reports", stored, len(flooded))
	}
}

// Liars fill the room that is for anyone's reports, which takes a few megabytes. Then a campaign reaches only large relays.
func TestAFloodKeepsNoCampaignOfLargeRelaysFromTheProver(t *testing.T) {
	l, large := newLarder(), network.Roster.IDs()[:network.Roster.Sizes.Need]
	l.hold(l.fresh(30*plannedMail(), 0), large...)
	for _, liar := range network.Roster.IDs()[network.Roster.Len()-network.Roster.Len()/3:] {
		l.hold(l.fresh(30*plannedMail(), 0), liar)
	}
	l.tickWith(l.m.Bytes())

	campaign := l.fresh(1, 0)
	if stored := l.hold(campaign, large...); stored != len(large) {
		t.Fatalf("it stored %d of the campaign's %d reports", stored, len(large))
	}
	if grown := l.tickWith(l.m.Bytes()).Grown; len(grown) != 1 || grown[0].Item != campaign[0] {
		t.Errorf("with %d MiB taken, the prover is told of %v", l.m.Bytes()>>20, grown)
	}
}

func TestALargeRelaysReportsAreStoredThoughMemoryIsTight(t *testing.T) {
	if knownbug.Open(t, "U15", `it stored \d+ of the relay's`) {
		return
	}
	l := newLarder()
	l.floodWithGuests(5)
	if stored := l.hold(l.fresh(30*plannedMail(), 0), 0); stored != 30*plannedMail() {
		t.Errorf("it stored %d of the relay's %d reports", stored, 30*plannedMail())
	}
}
