package ambush

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

var firstStorm, storms = flag.Uint64("first-storm", 1, "the first seed of the roster storms"), flag.Uint64("storms", 4, "how many to play")

// A rosterStorm is cuts, restarts and one member's restores, while versions come to single members. Nobody lies, and under half of the founders are dropped.
type rosterStorm struct {
	*world
	random  *rand.Rand
	latest  *rulestest.Network
	rosters []*roster.Roster
	// begun is the latest that has had a head.
	begun   *roster.Roster
	dropped int
	// restore boots the last founder from its last backup.
	restore func()
	// best has the highest status that any peer has shown of each item, and in which epoch that expires.
	best          map[evidence.Item]shownStatus
	delivered     []evidence.Item
	judged, stale int
}

type shownStatus struct {
	rank  int
	until uint64
}

var statusRanks = map[string]int{client.NotPopular: 0, client.Reported: 1, client.Popular: 2}

func TestNoStatusGoesBackInAStormOfRosters(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, setting{readsAtTick: true}, rulesDistrusting(genesis.Anyone, 5+int(seed%5), 15*time.Second))
			w.restart(w.Roster.IDs()...)
			w.awaitTheStart()
			s := rosterStorm{world: w, random: rand.New(rand.NewPCG(seed, 0)), latest: w.Network, begun: w.Roster, rosters: []*roster.Roster{w.Roster}, best: map[evidence.Item]shownStatus{}}
			for range 12 {
				for range 1 + s.random.IntN(3) {
					s.strike()
					w.during(time.Duration(s.random.IntN(40))*step, s.judge)
				}
				for range 1 + s.random.IntN(7) {
					s.mail()
					w.during(w.Genesis.Epoch, s.judge)
				}
			}
			w.setApart()
			w.runIntoEpoch(s.latest.Roster.FromEpoch)
			w.awaitDenials((rules.Retain+3)*w.Genesis.Epoch, s.latest.Roster.IDs()...)
			if t.Logf("%d lookups of a shown item were judged, and %d were stale", s.judged, s.stale); s.judged == 0 {
				t.Error("setting up: no item was shown")
			}
		})
	}
}

func (s *rosterStorm) strike() {
	members, last := s.latest.Roster.IDs(), s.Roster.NextID-1
	someone := members[s.random.IntN(len(members))]
	switch fault := s.random.IntN(10); {
	case fault < 3:
		begun := slices.Clone(s.begun.IDs())
		s.random.Shuffle(len(begun), func(i, j int) { begun[i], begun[j] = begun[j], begun[i] })
		side := begun[:len(begun)/2+s.random.IntN(2)] // A bare majority, or just too few.
		s.Log(s.elapsed, "cut", side)
		s.setApart(side...)
	case fault == 3:
		s.Log(s.elapsed, "heal")
		s.setApart()
	case fault == 4:
		s.Log(s.elapsed, "restart", someone)
		s.peers[someone].restored = false
		s.restart(someone)
	case fault == 5 || s.restore == nil:
		s.Log(s.elapsed, "backup")
		p := newNode(last, s.Key(last), slices.Clone(s.peers[last].rosters)...)
		p.log, p.begun, p.backup, p.restored = s.peers[last].log.Snapshot(), s.peers[last].begun, s.peers[last].backup+1, true
		s.restore = func() { s.replace(p) }
	case fault == 6:
		s.Log(s.elapsed, "restore")
		s.restore()
		s.restore = nil
	case len(s.rosters) < roster.Kept-1:
		s.issue(someone)
	}
}

// issue makes a version that admits some peers, and may write a founder off. Only its newcomers and one member get it.
func (s *rosterStorm) issue(to roster.ID) {
	var keys []*sig.PrivateKey
	s.latest = s.latest.Next(max(s.latest.Roster.FromEpoch+1, s.epoch()+uint64(s.random.IntN(1+roster.Notice))), func(d *roster.Draft) {
		if d.WritesOff = s.random.IntN(2) == 0 && 2*(s.dropped+1) < s.Roster.Len(); d.WritesOff {
			rulestest.Must(0, d.Leave(roster.ID(s.dropped)))
			s.dropped++
		}
		for i := range s.random.IntN(max(1, min(7, 19-len(s.peers)))) {
			keys = append(keys, sig.FromSeed([32]byte{2, byte(len(s.peers) + i)}))
			d.Join(keys[i].Public(), s.Network.Network.VoteKey(keys[i]), fmt.Sprintf("newcomer%d.invalid:7400", len(s.peers)+i))
		}
	})
	s.rosters = append(s.rosters, s.latest.Roster)
	s.Log(s.elapsed, "peer", to, "gets version", s.latest.Roster.Version, "from epoch", s.latest.Roster.FromEpoch, s.latest.Roster.IDs())
	for _, r := range s.rosters[s.peers[to].Roster(0).Version:] {
		rulestest.Must(0, s.peers[to].AddRoster(r))
	}
	for _, key := range keys {
		s.add(key, slices.Clone(s.rosters)...)
	}
}

// mail gives a new item to most peers. Those that are on no roster in force refuse it.
func (s *rosterStorm) mail() {
	item := s.item(evidence.Claim)
	for _, id := range s.running() {
		if s.random.IntN(4) > 0 {
			_, _ = s.peers[id].Observe(s.now(id), item, nil)
		}
	}
	s.delivered = append(s.delivered[max(0, len(s.delivered)-6):], item)
}

func (s *rosterStorm) judge() {
	for _, p := range s.peers {
		if head := p.Standing().Head; head != nil && head.Update().Version > s.begun.Version {
			s.begun = s.rosters[head.Update().Version-1]
		}
	}
	for _, item := range s.delivered {
		before := s.best[item]
		for _, id := range s.running() {
			p := s.peers[id]
			v := answer.Verdict(answer.Standing(p.Standing(), s.now(id)), p.List(), item)
			rank, isVerdict := statusRanks[v.Status]
			if s.epoch() <= before.until && before.rank > 0 {
				s.judged, s.stale = s.judged+lo.Ternary(isVerdict, 1, 0), s.stale+lo.Ternary(isVerdict, 0, 1)
				if isVerdict && rank < before.rank {
					s.Fatalf("after %v, in epoch %d, peer %d says %s of an item that was shown as %+v", s.elapsed, s.epoch(), id, v.Status, before)
				}
			}
			if rank > s.best[item].rank || rank > 0 && s.epoch() > s.best[item].until {
				s.best[item] = shownStatus{rank, v.CountedIn + v.LateBy + rules.Retain}
			}
		}
	}
}
