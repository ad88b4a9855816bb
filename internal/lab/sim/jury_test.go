package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// These networks have a jury of 48 whose first 24 can certify alone, and a stand-by of as many.
const juryPeers, narrowRanks = 96, 24

// An overheardBallot is a proposal, and what became of it.
type overheardBallot struct {
	rules.Proposal
	began     time.Duration
	asked     map[roster.ID]bool
	certified bool
}

// newJuryHardship has only mail that gets listed, and too few liars to leave a narrow part short.
func newJuryHardship(t *testing.T, epochs int) *hardship {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	hs := newHardship(t, "siege", workload.Options{
		Nodes: juryPeers, Epoch: 20 * time.Second, Epochs: epochs, Rate: 24, Liars: new(0.1),
		Sizes: map[string]int{"committee_size": 12, "links": 24, "paths": 8, "jury_size": 2 * narrowRanks, "narrow_size": narrowRanks},
	})
	holders := map[string]int{}
	for _, l := range hs.lines {
		holders[l.Deliver] += len(l.To)
	}
	hs.lines = slices.DeleteFunc(hs.lines, func(l trace.Line) bool { return l.Attack == trace.Flood || l.Deliver != "" && holders[l.Deliver] < 4 })
	return hs
}

// ballots plays the trace, which must break no promise. It returns the ballots that began in some stretch of it.
func (hs *hardship) ballots(t *testing.T) func(from, until time.Duration) []*overheardBallot {
	var all []*overheardBallot
	byBody := map[string]*overheardBallot{}
	hs.overhear = func(at time.Duration, _, to roster.ID, frame []byte) {
		_ = wire.Each(frame, func(m wire.Message) {
			switch m.Kind {
			case wire.Proposal:
				if byBody[string(m.Body)] == nil {
					p, _ := rules.ReadProposal(m.Period, m.Body)
					all = append(all, &overheardBallot{Proposal: p, began: at, asked: map[roster.ID]bool{}})
					byBody[string(m.Body)] = all[len(all)-1]
				}
				byBody[string(m.Body)].asked[to] = true
			case wire.Update:
				if u, _ := rules.ReadUpdate(m); byBody[string(u.Proposal.Pack())] != nil {
					byBody[string(u.Proposal.Pack())].certified = true
				}
			}
		})
	}
	hs.recordCalm(t)
	return func(from, until time.Duration) []*overheardBallot {
		return slices.DeleteFunc(slices.Clone(all), func(b *overheardBallot) bool { return b.began < from || b.began >= until })
	}
}

// juryWork sums some ballots up. A repeat is a certified entry that an earlier one of them had too.
type juryWork struct{ ballots, wide, standBy, updates, proposed, news, repeats int }

func workOf(t *testing.T, ballots []*overheardBallot) (w juryWork) {
	listed := map[rules.Entry]bool{}
	for _, b := range ballots {
		w.ballots, w.standBy, w.proposed = w.ballots+1, w.standBy+b.Jury, w.proposed+len(b.Entries)
		if len(b.asked) > narrowRanks {
			w.wide++
		}
		if b.certified {
			w.updates, w.repeats = w.updates+1, w.repeats+len(b.Entries)
			for _, e := range b.Entries {
				listed[e] = true
			}
		}
	}
	w.news, w.repeats = len(listed), w.repeats-len(listed)
	t.Logf("%+v", w)
	needCases(t, "certified entries", w.news, 200)
	return w
}

func TestABusyJuryIsNarrowFromTheStartAndCertifiesAboutOnceABeat(t *testing.T) {
	const from, until = 10 * time.Second, 30 * time.Second // A new jury sits halfway.
	w := workOf(t, newJuryHardship(t, 2).ballots(t)(from, until))
	if w.wide > 0 || w.updates > 3*int((until-from).Seconds()) {
		t.Errorf("in %v there were %d updates, and %d ballots went to the whole jury", until-from, w.updates, w.wide)
	}
}

func TestSlowMachinesPutNoMoreJurorsToWork(t *testing.T) {
	hs := newJuryHardship(t, 2)
	hs.header.PerMachine, hs.header.Limits = 12, trace.Limits{Cores: 1, Speed: 0.17}
	if w := workOf(t, hs.ballots(t)(0, 40*time.Second)); 20*w.wide > w.ballots || w.standBy > 0 || 5*w.repeats > w.news {
		t.Errorf("lateness made more work: %+v", w)
	}
}

// Two fifths are cut off, so that the narrow part falls short.
func TestAJuryIsNarrowAgainSoonAfterACut(t *testing.T) {
	const cut, heal = 5 * time.Second, 25 * time.Second
	hs := newJuryHardship(t, 2)
	all := rand.New(rand.NewPCG(1, 1)).Perm(juryPeers)
	hs.header.PerMachine, hs.header.Limits = 12, trace.Limits{Cores: 1, Speed: 0.33}
	hs.add(trace.Line{T: cut.Seconds(), Fault: trace.Partition, Sides: [][]int{all[:juryPeers*2/5], all[juryPeers*2/5:]}}, trace.Line{T: heal.Seconds(), Fault: trace.Heal})
	between := hs.ballots(t)
	w := workOf(t, between(cut, 40*time.Second))
	needCases(t, "wide ballots", w.wide, 1)
	if 2*w.repeats > w.news {
		t.Errorf("%d entries were certified again, of %d", w.repeats, w.news)
	}
	if w := workOf(t, between(heal+8*time.Second, 40*time.Second)); w.wide > 0 || w.standBy > 0 {
		t.Errorf("from 8 s after the heal: %+v", w)
	}
}
