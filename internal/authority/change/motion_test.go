package change_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Among 10 peers, a share of 0.1 would list an item with one report. The version has the defaults, and passes the choice on.
func TestThresholdsOutlastAVersionThatTheyDoNotSuit(t *testing.T) {
	w := authoritytest.New(t, 1, 50) // 0.1 is also the default for 50.
	next := func(b change.Ballot) *roster.Roster {
		outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], b)}))
		authoritytest.Check(t, err)
		w.Base = change.NewBase(w.Genesis, w.Network, outcome.Draft)
		return outcome.Draft
	}
	next(change.Ballot{Changes: []change.Change{{Kind: change.SetThresholds, PopularPPM: 100_000}}})
	small := next(change.Ballot{Absent: w.Roster.IDs()[10:]})
	if popular, rare := small.Thresholds(); popular != 0.1 || rare != 0 || small.Sizes.PopularPPM != 500_000 {
		t.Errorf("with %d peers popular_ppm is %d, and later versions keep %v and %v", small.Len(), small.Sizes.PopularPPM, popular, rare)
	}
}

// busyNetwork plans for so much mail that a week of it does not fit.
func busyNetwork(t *testing.T) *authoritytest.World {
	w, mail := authoritytest.New(t, 1, 50), change.Change{Kind: change.SetSize, Size: "daily_mail", Number: 60_000}
	outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], change.Ballot{Changes: []change.Change{mail}})}))
	authoritytest.Check(t, err)
	w.Base = change.NewBase(w.Genesis, w.Network, outcome.Draft)
	return w
}

func TestAWindowOutlastsItsVote(t *testing.T) {
	w := busyNetwork(t)
	week, day := change.Change{Kind: change.SetSize, Size: "window", Number: 7 * 86400}, change.Change{Kind: change.SetSize, Size: "window", Number: 86400}
	if w.CheckMotion(week) == nil || w.CheckMotion(day) != nil {
		t.Errorf("a week gives %v, and a day %v; only the day fits", w.CheckMotion(week), w.CheckMotion(day))
	}
	for _, b := range []change.Ballot{{Changes: []change.Change{day}}, {Absent: []roster.ID{3}}} {
		outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], b)}))
		authoritytest.Check(t, err)
		w.Base = change.NewBase(w.Genesis, w.Network, outcome.Draft)
	}
	if r := w.Base.Roster; r.Sizes.Window.Seconds != day.Number || len(r.Former) != 1 || w.CheckMotion(day) == nil {
		t.Errorf("two versions on, the window is %+v, the former keys are %v, and the vote gives %v", r.Sizes.Window, r.Former, w.CheckMotion(day))
	}
}

func TestNoVoteForAnotherSizeCutsTheWindow(t *testing.T) {
	w := busyNetwork(t)
	size := func(name string, n int) change.Change {
		return change.Change{Kind: change.SetSize, Size: name, Number: n}
	}
	outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], change.Ballot{Changes: []change.Change{size("window", 4*86400)}})}))
	authoritytest.Check(t, err)
	windowed := change.NewBase(w.Genesis, w.Network, outcome.Draft)
	for _, c := range []change.Change{size("hops", 2), size("sample", 30), size("committee_size", 25)} {
		fits := c.Size != "committee_size" // A member of a larger committee keeps more.
		if w.CheckMotion(c) != nil || (windowed.CheckMotion(c) == nil) != fits {
			t.Errorf("to %v gives %v, and under a window %v", c, w.CheckMotion(c), windowed.CheckMotion(c))
		}
	}
}

func TestAStandingSizeGivesWayToTheWindow(t *testing.T) {
	w, sample := authoritytest.New(t, 1, 7), change.Change{Kind: change.SetSize, Size: "sample", Number: 7}
	for _, c := range []change.Change{{Kind: change.SetSize, Size: "window", Number: 86400}, w.Invite(0, "guest").Apply(w.Network, authoritytest.Card("guest"))} {
		outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], change.Ballot{Changes: []change.Change{sample, c}})}))
		authoritytest.Check(t, err)
		w.Base = change.NewBase(w.Genesis, w.Network, outcome.Draft)
	}
	if err := w.Roster.Sizes.CheckWindow(w.Roster.Len()); err != nil || w.Roster.Len() != 8 {
		t.Errorf("among %d: %v", w.Roster.Len(), err)
	}
}
