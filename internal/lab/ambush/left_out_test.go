package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// leaveOut cuts a third of the honest peers off behind the liars, who keep an item's update from them. The liars ask both sides to vote for
// firm heads that leave it out, dated some time ahead, and give those to the small side alone, at their dates.
// It returns for how long the item is denied after it was first shown.
func leaveOut(t *testing.T, peers int, ahead, phase time.Duration) (denied time.Duration) {
	return leaveOutBy(newArena(t, peers, 5*time.Minute), ahead, phase, 0, 0)
}

// leaveOutBy also has the large side's clocks fast and the small side's slow, by skew, and gives each head late by the slow ones.
func leaveOutBy(a *world, ahead, phase, skew, late time.Duration) (denied time.Duration) {
	peers := len(a.peers)
	site, rest, item := a.honest[:len(a.honest)/3], a.honest[len(a.honest)/3:], a.item(evidence.Stamp)
	a.parted = func(x, y roster.ID) bool { return slices.Contains(site, x) && slices.Contains(rest, y) }
	a.relink()
	for _, id := range a.honest {
		a.peers[id].ahead = lo.Ternary(slices.Contains(site, id), -skew, skew)
	}
	var head rules.Proposal
	var voters []roster.ID
	calm := true
	a.Watch(scene.Heads, scene.While(&calm)).Do(func(_, _ roster.ID, m wire.Message) { head = headIn(m) })
	a.run(15*time.Second + phase)
	calm = false
	ranked := a.Witnesses(a.epoch()).Jurors
	head.Jury, head.Proposer = rules.FirmHead, ranked[slices.IndexFunc(ranked, a.lies)]

	lists := func(e rules.Entry) bool { return e.Item == item }
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		switch {
		case scene.HeadVotes.Has(m) && !m.Routed:
			if _, areForIt := witness.ReadVoted(m, head.Name()); areForIt && !slices.Contains(voters, from) {
				voters = append(voters, from)
			}
		case scene.Heads.Has(m):
			return headIn(m).Proposer != head.Proposer
		case scene.Updates.Has(m) && a.lies(to) && slices.Contains(site, from):
			return false
		case scene.Updates.Has(m) && a.lies(to) && len(rulestest.Must(rules.ReadUpdate(m)).Entries) == 0:
			a.say(to, m, site...)
		case scene.Updates.Has(m) && slices.Contains(site, to):
			return !slices.ContainsFunc(rulestest.Must(rules.ReadUpdate(m)).Entries, lists)
		}
		return !a.lies(from) || !slices.Contains(site, to) || (scene.Heartbeats | scene.Vouchers).Has(m)
	})
	tell := func(m wire.Message, ids []roster.ID) {
		for _, id := range ids {
			a.say(a.liars[slices.IndexFunc(a.liars, func(liar roster.ID) bool { return a.peers[id].up[liar] })], m, id)
		}
	}

	a.deliver(item, rest...)
	var hoard []rules.Update
	var shownAt, askAt time.Duration
	a.during(30*time.Second, func() {
		if len(voters) >= rules.Quorum(peers, peers) {
			hoard, voters = append(hoard, head.With(a.HeadVotes(head, voters, nil))), nil
		}
		if a.elapsed >= askAt {
			head.Time, voters, askAt = a.wall().Add(ahead), slices.Clone(a.liars), a.elapsed+params.HeadRation
			tell(a.proposed(head), a.honest)
		}
		if len(hoard) > 0 && !a.wall().Before(hoard[0].Time.Add(skew+late)) {
			tell(hoard[0].Message(), site)
			hoard = hoard[1:]
		}
		if shownAt == 0 && a.verdicts(item, rest...)[client.Popular] > 0 {
			shownAt = a.elapsed
		}
		if shownAt != 0 && a.verdicts(item, site...)[client.NotPopular] > 0 {
			denied = a.elapsed - shownAt + step
		}
	})
	if !a.flagged(item, rest...) || a.certifiedAt(item, site...) > 0 {
		a.Fatalf("setting up: the large side says %v, and the small one %v", a.verdicts(item, rest...), a.verdicts(item, site...))
	}
	return denied
}

func needLeftOutWithin(t *testing.T, limit time.Duration, peers int, ahead time.Duration) {
	for phase := time.Duration(0); phase < params.Idle; phase += params.Idle / 2 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			denied := leaveOut(t, peers, ahead, phase)
			if t.Log(denied); denied > limit {
				t.Errorf("the small side denied the item %v after it was shown", denied)
			}
		})
	}
}

func TestNoHeadLeavesOutWhatAnEarlierOneNames(t *testing.T) { needLeftOutWithin(t, params.Idle, 72, 0) }

func TestWhereAllAreNeighboursNobodyBehindLiarsDeniesAShownItem(t *testing.T) {
	needLeftOutWithin(t, 0, 34, 2*clock.Skew)
}

func TestHeadsThatAreDatedAheadLetNobodyDenyAShownItem(t *testing.T) {
	needLeftOutWithin(t, 0, 72, 2*clock.Skew)
}

func TestNobodyDeniesAShownItemThoughClocksAreAsFarApartAsTheyMayBe(t *testing.T) {
	for _, ahead := range []time.Duration{clock.Skew, 2 * clock.Skew, 3 * clock.Skew} {
		for phase := time.Duration(0); phase < params.Idle; phase += params.Idle / 2 {
			t.Run(fmt.Sprint(ahead, "/", phase), func(t *testing.T) {
				if denied := leaveOutBy(newArena(t, 72, 5*time.Minute), ahead, phase, clock.Skew, params.Fresh-params.Firm); denied > 0 {
					t.Errorf("the small side denied the item %v after it was shown", denied)
				}
			})
		}
	}
}

func TestNobodyDeniesAShownItemBehindLiarsThoughEpochsAreShort(t *testing.T) {
	if knownbug.Open(t, "U208", `denied the item .* after it was shown`) {
		return
	}
	if denied := leaveOutBy(newArena(t, 72, 19*time.Second), 2*clock.Skew, 6*time.Second, 0, 0); denied > 0 {
		t.Errorf("the small side denied the item %v after it was shown", denied)
	}
}
