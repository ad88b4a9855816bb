package ambush

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// stage is a network in which package liar's code holds a majority of committee 0, and the first rank of the jury.
type stage struct {
	*world
	// campaigns reach every honest peer, junk reaches only liars, and rare reaches one peer too few.
	campaigns, junk []evidence.Item
	rare            evidence.Item
	// said is every message from a liar to an honest peer, and heard every one the other way.
	said, heard []wire.Message
}

func newDen() *liar.Den { return liar.NewDen(sigtest.Backend{}) }

func play(t *testing.T, order trace.Line) *stage {
	s := &stage{world: found(t)}
	s.liars = slices.Concat(s.Layout.Members(0)[:s.Layout.Majority(0)], s.Layout.Members(1)[:2], s.Layout.Members(2)[2:4])
	if first := s.jury.Jurors[0]; !s.lies(first) {
		s.liars = append(s.liars, first)
	}
	s.honest = slices.DeleteFunc(slices.Clone(s.Roster.IDs()), s.lies)
	for i := range 6 {
		s.campaigns, s.junk = append(s.campaigns, s.item(evidence.Stamp, i%3)), append(s.junk, s.item(evidence.Stamp, i%3))
	}
	s.rare = s.item(evidence.Stamp, 1)
	s.begin()
	s.give(order)
	s.run(step)
	s.listen()
	s.deliver(s.rare, s.honest[:s.Roster.Sizes.Need-1]...)
	for i, item := range s.campaigns {
		s.deliver(item, s.honest...)
		s.deliver(s.junk[i], s.liars[:s.Roster.Sizes.Need]...)
	}
	s.run(6 * time.Second)
	for _, item := range s.campaigns {
		rulestest.Must(s.peers[s.honest[0]].AskTally(s.now(s.honest[0]), item, epoch))
	}
	s.boot(s.honest[1])
	s.run(6 * time.Second)
	return s
}

func (s *stage) listen() {
	s.Watch(scene.From(s.liars...), scene.To(s.honest...)).MayBeIdle().Do(func(_, _ roster.ID, m wire.Message) {
		s.said = append(s.said, m)
	})
	s.Watch(scene.From(s.honest...), scene.To(s.liars...)).Do(func(_, _ roster.ID, m wire.Message) {
		s.heard = append(s.heard, m)
	})
}

func (s *stage) give(order trace.Line) {
	for _, id := range s.liars {
		order.By = append(order.By, int(id))
	}
	items := map[string][]evidence.Item{trace.Bury: s.campaigns, trace.Frame: {s.rare}}[order.Attack]
	for _, item := range items {
		order.Item = hex.EncodeToString(item.Fingerprint())
		s.den.Attack(order)
	}
	if items == nil && order.Attack != "" {
		s.den.Attack(order)
	}
}

// saying counts the messages with some purposes that liars sent to honest peers, and that pass a test if there is one.
func (s *stage) saying(test func(wire.Message) bool, purposes scene.Purpose) (count int) {
	for _, m := range s.said {
		if purposes.Has(m) && (test == nil || test(m)) {
			count++
		}
	}
	return count
}

// hearing counts the messages with some purposes that honest peers sent to liars.
func (s *stage) hearing(purposes scene.Purpose) int { return lo.CountBy(s.heard, purposes.Has) }

func (s *stage) bans() (sum uint64) {
	for _, id := range s.honest {
		sum += s.status(id).Counters["bans"]
	}
	return sum
}

// fakes returns how many items liars reported that nobody was delivered.
func (s *stage) fakes() int {
	items := map[evidence.Item]bool{}
	for _, m := range s.said {
		for _, r := range reportsOnPath(m) {
			if r.Item[8] != 0 {
				items[r.Item] = true
			}
		}
	}
	return len(items)
}

func (s *stage) namesACampaign(m wire.Message) bool {
	return slices.ContainsFunc(s.campaigns, func(item evidence.Item) bool { return bytes.Contains(m.Body, []byte(item)) })
}

// forges says whether a message has a false report in an honest holder's name.
func (s *stage) forges(m wire.Message) bool {
	return slices.ContainsFunc(reportsOnPath(m), func(r evidence.Report) bool { return !s.lies(r.Holder) && s.CheckEvidence(r) != nil })
}

func (s *stage) tallies(count int) func(wire.Message) bool {
	return func(m wire.Message) bool {
		a, err := readAnswer(m.Body)
		said, signed := countIn(a)
		return err == nil && said == count && signed
	}
}

func (s *stage) proves(test func(rules.Proof) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		proof, err := s.ReadProof(m)
		return err == nil && test(proof)
	}
}

// A run that keeps every promise shows nothing unless its attacks really reached honest peers.
// Each attack must show a sign that a run without it does not, and only one that forges may be banned.
func TestAttacksReachHonestPeers(t *testing.T) {
	t.Parallel()
	calm := play(t, trace.Line{})
	more := func(times int, purposes scene.Purpose) func(*stage) bool {
		return func(s *stage) bool { return s.saying(nil, purposes) > times*calm.saying(nil, purposes) }
	}
	none := func(purposes scene.Purpose) func(*stage) bool {
		return func(s *stage) bool { return s.saying(nil, purposes) == 0 }
	}
	const epochsFakes = 600 // of which 120 to 170 are due in the time that is played
	for _, tc := range []struct {
		order  trace.Line
		banned bool
		shows  func(*stage) bool
	}{
		{trace.Line{Attack: trace.Frame}, true, func(s *stage) bool {
			return s.saying(s.proves(func(p rules.Proof) bool { return p.Item == s.rare }), scene.FirstProofs) > 0
		}},
		{trace.Line{Attack: trace.Bury}, false, func(s *stage) bool {
			carriers := scene.Reports | scene.Shares | scene.Batches | scene.Proofs | scene.Proposals | scene.Updates
			fromTheirs := func(m wire.Message) bool { return s.committee(m.Origin) == 0 }
			return s.saying(s.namesACampaign, carriers) == 0 && s.saying(fromTheirs, scene.Receipts) > 0
		}},
		{trace.Line{Attack: trace.Flood, Count: epochsFakes}, true, func(s *stage) bool { return s.fakes() > 120*len(s.liars) }},
		{trace.Line{Attack: trace.Flood, Count: epochsFakes, Shared: true}, true, func(s *stage) bool { return s.fakes() > 120 && s.fakes() < 170 }},
		{trace.Line{Attack: trace.Grind, Count: epochsFakes}, true, func(s *stage) bool {
			elsewhere := func(m wire.Message) bool {
				return slices.ContainsFunc(reportsOnPath(m), func(r evidence.Report) bool {
					return r.Item[8] != 0 && (s.Assign(r.Item).Home != epoch || m.Routed && s.committee(m.To) != epoch)
				})
			}
			return s.fakes() > 0 && s.saying(elsewhere, scene.Reports) == 0
		}},
		{trace.Line{Attack: trace.Eclipse, Victims: everyone()}, false, func(s *stage) bool {
			return len(s.said) > 0 && len(s.said) == s.saying(nil, scene.Heartbeats|scene.Vouchers|scene.Levels)
		}},
		{trace.Line{Attack: trace.Silent}, false, func(s *stage) bool { return len(s.said) == 0 }},
		{trace.Line{Attack: trace.Equivocate}, true, func(s *stage) bool { return s.versionsOfAProposal() > 1 }},
		{trace.Line{Attack: trace.Garbage}, true, func(s *stage) bool { return s.malformed > 0 }},
		{trace.Line{Attack: trace.Drop}, false, none(scene.Proofs | scene.Votes)},
		{trace.Line{Attack: trace.Twins}, false, more(1, scene.Signatures)},
		{trace.Line{Attack: trace.Replay}, true, more(1, scene.Updates)},
		{trace.Line{Attack: trace.Inflate}, true, func(s *stage) bool { return s.saying(s.tallies(peers), scene.Answers) > 0 }},
		{trace.Line{Attack: trace.Deflate}, false, func(s *stage) bool { return s.saying(s.tallies(0), scene.Answers) > 0 }},
		{trace.Line{Attack: trace.Slow}, false, more(2, scene.Comparisons)},
		{trace.Line{Attack: trace.Repeat}, false, more(10, scene.Retries)},
		{trace.Line{Attack: trace.Jam}, true, more(2, scene.Batches)},
		{trace.Line{Attack: trace.Phantom, Count: 500}, false, func(s *stage) bool {
			return slices.ContainsFunc(s.heard, func(m wire.Message) bool { return scene.Fetches.Has(m) && gossip.IDs(m)[0] == gossip.ID{15: 1} })
		}},
		{trace.Line{Attack: trace.Pad}, true, func(s *stage) bool {
			return s.saying(s.proves(func(p rules.Proof) bool { return !s.VerifyProofs(p)[0].Valid() }), scene.Recounts) > 0
		}},
		{trace.Line{Attack: trace.Preempt}, false, func(s *stage) bool {
			return s.hearing(scene.Retries) > calm.hearing(scene.Retries)
		}},
		{trace.Line{Attack: trace.Stall}, false, func(s *stage) bool {
			honestProposal := func(m wire.Message) bool { return scene.Proposals.Has(m) && s.namesACampaign(m) }
			return s.saying(s.namesACampaign, scene.Proposals) > 0 && slices.ContainsFunc(s.heard, honestProposal)
		}},
		{trace.Line{Attack: trace.Hurry}, false, more(10, scene.Proposals)},
		{trace.Line{Attack: trace.Stuff}, false, func(s *stage) bool {
			return s.saying(func(m wire.Message) bool { return bytes.Contains(m.Body, []byte(s.junk[0])) && !s.namesACampaign(m) }, scene.Proposals) > 0
		}},
		{trace.Line{Attack: trace.Whisper}, false, func(s *stage) bool {
			return s.saying(nil, scene.FirstProofs) > 0 && s.saying(func(m wire.Message) bool { return m.Routed }, scene.FirstProofs) == 0
		}},
		{trace.Line{Attack: trace.Shout}, false, func(s *stage) bool {
			routed := func(m wire.Message) bool { return m.Routed }
			return s.saying(routed, scene.FirstProofs) > 2*calm.saying(routed, scene.FirstProofs)
		}},
		{trace.Line{Attack: trace.Creep}, false, func(s *stage) bool {
			return s.saying(s.proves(func(p rules.Proof) bool { return len(p.Reports) == s.Roster.Sizes.Need+2 }), scene.Recounts) > 0
		}},
		{trace.Line{Attack: trace.Tease}, false, none(scene.Updates)},
		{trace.Line{Attack: trace.Vouch}, false, func(s *stage) bool { return s.saying(nil, scene.Vouchers) > 0 && none(scene.Announcements)(s) }},
		{trace.Line{Attack: trace.Clog}, false, more(5, scene.Receipts)},
		{trace.Line{Attack: trace.Snub}, true, func(s *stage) bool {
			return s.saying(nil, scene.Seals) > 0 && none(scene.Receipts)(s)
		}},
		{trace.Line{Attack: trace.Dawdle}, false, func(s *stage) bool {
			several := func(m wire.Message) bool {
				return len(rulestest.Must(rules.ReadProposal(m.Period, m.Body)).Entries) > 1
			}
			return s.saying(s.namesACampaign, scene.Proposals) > 0 && s.saying(several, scene.Proposals) == 0
		}},
		{trace.Line{Attack: trace.Usurp}, false, func(s *stage) bool {
			return s.saying(func(m wire.Message) bool { return m.Epoch > epoch }, scene.Updates) > 0
		}},
	} {
		t.Run(tc.order.Attack, func(t *testing.T) {
			t.Parallel()
			s := play(t, tc.order)
			if !tc.shows(s) || tc.shows(calm) {
				t.Errorf("the attack's sign shows with it: %v, and without: %v", tc.shows(s), tc.shows(calm))
			}
			if bans := s.bans() + s.suspicions(); bans > 0 != tc.banned && !(tc.banned && mayGoUnbanned(tc.order.Attack)) {
				t.Errorf("honest peers gave %d bans", bans)
			}
			s.checkList()
			s.checkLiarsHeardNoLie()
		})
	}
}

// Among the stage's few peers nobody carries anything for another, so these attacks need more.
func TestCarriersAttacksReachHonestPeers(t *testing.T) {
	t.Parallel()
	for attack, shows := range map[string]func(*stage) bool{
		trace.Smuggle: func(s *stage) bool { return s.saying(s.forges, scene.Reports) > 0 },
		trace.Muffle:  (*stage).isMuffled,
	} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			s := playWide(t, attack)
			if calm := playWide(t, ""); !shows(s) || shows(calm) {
				t.Errorf("the attack's sign shows with it: %v, and without: %v", shows(s), shows(calm))
			}
			s.checkList()
			s.checkLiarsHeardNoLie()
		})
	}
}

func playWide(t *testing.T, attack string) *stage {
	s := &stage{world: newWorld(t, setting{}, townRules(130, 20*time.Second))}
	s.den = newDen()
	for _, id := range s.Roster.IDs() {
		if id%3 == 2 {
			s.liars = append(s.liars, id)
		} else {
			s.honest = append(s.honest, id)
		}
	}
	s.begin()
	s.give(trace.Line{Attack: attack})
	s.run(step)
	s.listen()
	s.rare = s.item(evidence.Stamp, 1)
	s.deliver(s.rare, s.honest[:s.Roster.Sizes.Need-1]...)
	for i := range 6 {
		s.campaigns = append(s.campaigns, s.item(evidence.Stamp, i%3))
		s.deliver(s.campaigns[i], s.honest[:20]...)
		s.run(time.Second)
	}
	s.run(max(s.Genesis.Epoch/4, 5*params.Heartbeat))
	return s
}

// checkLiarsHeardNoLie tests what lets liars on real processes do without checking signatures.
func (s *stage) checkLiarsHeardNoLie() {
	s.Helper()
	for _, id := range s.liars {
		if failed := s.peers[id].signatures.failed; failed > 0 {
			s.Errorf("liar %d was given %d false signatures; as a process it would pass them on, and be ignored", id, failed)
		}
	}
}

// checkList holds the list to promises 1 and 2.
func (s *stage) checkList() {
	s.Helper()
	list := s.peers[s.honest[0]].List()
	for _, item := range s.campaigns {
		if entry, listed := list.Certified(item); !listed || entry.Count > len(s.honest) {
			s.Errorf("a campaign with %d holders is listed with %d", len(s.honest), entry.Count)
		}
	}
	if _, listed := list.Certified(s.rare); listed {
		s.Error("the rare item is listed")
	}
	s.wantShown(s.honest[:1], s.campaigns...)
}

// False votes show only where an honest juror proposes.
func TestFalseVotesAreFoundOut(t *testing.T) {
	t.Parallel()
	s := play(t, trace.Line{Attack: trace.Spoil})
	s.give(trace.Line{Attack: trace.Stall})
	s.await("a ban", 20*time.Second, func() bool { return s.bans() > 0 })
	s.checkList()
}

func TestALuckyLiarClaimsWithLowTickets(t *testing.T) {
	t.Parallel()
	s := play(t, trace.Line{Attack: trace.Lucky})
	item := s.item(evidence.Claim, 1)
	s.deliver(item, s.liars...)
	s.run(2 * time.Second)
	low := func(m wire.Message) bool {
		first, _ := lo.First(reportsOnPath(m))
		return first.Item == item && first.Ticket().Fraction() < 1e-6
	}
	if claims := s.saying(low, firstWay); claims < len(s.liars) {
		t.Errorf("%d liars sent %d claims with low tickets", len(s.liars), claims)
	}
}

// versionsOfAProposal returns the most proposals that liars made within two milliseconds.
func (s *stage) versionsOfAProposal() (most int) {
	versions := map[int64]map[string]bool{}
	for _, m := range s.said {
		if p, err := rules.ReadProposal(m.Period, m.Body); scene.Proposals.Has(m) && err == nil {
			at := p.Time.UnixMilli() / 2
			if versions[at] == nil {
				versions[at] = map[string]bool{}
			}
			versions[at][string(m.Body)] = true
			most = max(most, len(versions[at]))
		}
	}
	return most
}

func everyone() (all []int) {
	for id := range peers {
		all = append(all, id)
	}
	return all
}

func TestASleeperWakesAfterAnEpoch(t *testing.T) {
	t.Parallel()
	s := play(t, trace.Line{Attack: trace.Sleeper})
	if s.run(rulestest.Epoch - s.elapsed - time.Second); s.fakes() > 0 {
		t.Error("it woke too early")
	}
	if s.run(3 * time.Second); s.fakes() == 0 {
		t.Error("it sleeps on")
	}
}

func TestHoardedMailComesInTheMiddleOfAnEpoch(t *testing.T) {
	t.Parallel()
	s := play(t, trace.Line{Attack: trace.Hoard})
	if s.run(rulestest.Epoch/2 - s.elapsed); s.count(s.junk[0]) > 0 {
		t.Error("it was not kept back")
	}
	s.await("its listing", 5*time.Second, func() bool { return s.count(s.junk[0]) > 0 })
}
