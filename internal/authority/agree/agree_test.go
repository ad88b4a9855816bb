package agree

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
)

// own proposes itself, and finds every value valid.
type own string

func (v own) Propose() []byte { return []byte(v) }
func (own) Valid([]byte) bool { return true }

// table is n parties, of which the first few lie. A liar casts every vote that would help it, for
// any value in any round, and adds them to the honest votes that it has seen to make certificates.
type table struct {
	random  *rand.Rand
	liars   int
	parties []*Party
	seen    []State // all that honest parties have shown
	seenBy  []int
}

func newTable(seed uint64, n, liars int) *table {
	tb := &table{random: rand.New(rand.NewPCG(seed, 0)), liars: liars}
	cfg := Config{Network: sig.NewNetworkWith([32]byte{}, sigtest.Backend{}), Question: sha256.Sum256(fmt.Append(nil, seed))}
	for _, key := range keys[:n] {
		cfg.Parties = append(cfg.Parties, key.Public())
	}
	for _, cfg.Key = range keys[:n] {
		tb.parties = append(tb.parties, New(cfg, State{}))
	}
	return tb
}

var keys = func() (keys []*sig.PrivateKey) {
	for i := range byte(7) {
		keys = append(keys, sig.FromSeed([32]byte{i}))
	}
	return keys
}()

// lie returns what a liar shows to one party.
func (tb *table) lie(liar, to int) State {
	victim := tb.parties[to].State()
	s := State{Round: victim.Round, Value: victim.Value}
	if s.Value == nil {
		s.Value = fmt.Append(nil, "lie ", tb.random.IntN(2))
	}
	s.Prepare, s.Commit = tb.forge(liar, prepareDomain, s.Round, s.Value), tb.forge(liar, commitDomain, s.Round, s.Value)
	if len(tb.seen) > 0 && tb.random.IntN(4) == 0 {
		old := tb.seen[tb.random.IntN(len(tb.seen))]
		s.Lock = tb.certify(prepareDomain, old, func(s State) []byte { return s.Prepare })
		s.Decision = tb.certify(commitDomain, old, func(s State) []byte { return s.Commit })
	}
	return s
}

func (tb *table) forge(liar int, phase sig.Domain, round uint64, value []byte) []byte {
	p := tb.parties[liar]
	return p.cfg.Network.Sign(p.cfg.Key, phase, p.body(round, value))
}

// certify returns all the votes that there are for what a party once prepared, be they a quorum or not.
func (tb *table) certify(phase sig.Domain, of State, voteOf func(State) []byte) *Certificate {
	c := &Certificate{Round: of.Round, Value: of.Value, Votes: make([][]byte, len(tb.parties))}
	for liar := range tb.liars {
		c.Votes[liar] = tb.forge(liar, phase, c.Round, c.Value)
	}
	for i, s := range tb.seen {
		if s.Round == c.Round && string(s.Value) == string(c.Value) && voteOf(s) != nil {
			c.Votes[tb.seenBy[i]] = voteOf(s)
		}
	}
	return c
}

func (tb *table) tell(from, to int, round uint64) {
	if from < tb.liars {
		tb.parties[to].Hear(from, tb.lie(from, to))
	} else {
		tb.parties[to].Hear(from, tb.parties[from].State())
	}
	tb.parties[to].Step(round, true, own(fmt.Sprint("value ", to)))
	tb.seen, tb.seenBy = append(tb.seen, tb.parties[to].State()), append(tb.seenBy, to)
}

// storm splits the honest parties anew in each round, loses most of what they say, skews their clocks and restarts them.
func (tb *table) storm(rounds uint64) {
	n := len(tb.parties)
	for round := range rounds {
		sides := tb.random.Uint64()
		for range tb.random.IntN(3 * n * n) {
			from, to := tb.random.IntN(n), tb.liars+tb.random.IntN(n-tb.liars)
			if from < tb.liars || sides>>from&1 == sides>>to&1 {
				tb.tell(from, to, round+uint64(tb.random.IntN(40)/39))
			}
			if tb.random.IntN(30) == 0 {
				tb.parties[to] = New(tb.parties[to].cfg, tb.parties[to].State())
			}
		}
	}
}

// calm lets the honest parties hear each other five times in each round.
func (tb *table) calm(first uint64, liarsSpeak bool) {
	n := len(tb.parties)
	for round := first; round <= first+uint64(2*n); round++ {
		for i := range 5 * n * n {
			if from, to := i%n, i/n%n; to >= tb.liars && (liarsSpeak || from >= tb.liars) {
				tb.tell(from, to, round)
			}
		}
	}
}

func (tb *table) decisions() map[string]bool {
	values := map[string]bool{}
	for _, p := range tb.parties[tb.liars:] {
		values[string(p.Decided())] = true
	}
	return values
}

func TestLiarsNeitherSplitNorStop(t *testing.T) {
	for _, n := range []int{1, 3, 4, 5, 6, 7} {
		seeds := uint64(100)
		if n == 4 || n == 5 {
			seeds = 1500
		}
		for seed := range seeds {
			tb := newTable(seed, n, Tolerated(n))
			tb.storm(12)
			tb.calm(13, seed%2 == 0)
			if values := tb.decisions(); len(values) != 1 || values[""] {
				t.Fatalf("%d parties, seed %d: they decided %v", n, seed, values)
			}
		}
	}
}

// TestOneLiarTooManySplits shows that the liars of the other test are dangerous.
func TestOneLiarTooManySplits(t *testing.T) {
	for seed := range uint64(100) {
		tb := newTable(seed, 4, 2)
		tb.storm(12)
		if values := tb.decisions(); len(values) == 2 && !values[""] {
			return
		}
	}
	t.Fatal("two liars of four never split the others")
}

func TestOneShortOfAQuorumDecidesNothing(t *testing.T) {
	tb := newTable(1, 4, 2)
	tb.calm(1, false)
	if values := tb.decisions(); len(values) != 1 || !values[""] {
		t.Fatalf("two of four decided %v", values)
	}
}

// stepAmong has a party hear that all the others are in a round, and step in it.
func stepAmong(p *Party, round uint64, value own) {
	for from := range p.states {
		p.Hear(from, State{Round: round})
	}
	p.Step(round, true, value)
}

func TestAClockSetBackCastsNoSecondVote(t *testing.T) {
	p := newTable(1, 4, 0).parties[0]
	round := uint64(8)
	for p.leader(round) != 0 {
		round++
	}
	stepAmong(p, round, "first")
	stepAmong(p, round-4, "second")
	stepAmong(p, round, "third")
	if s := p.State(); s.Round != round || string(s.Value) != "first" {
		t.Fatalf("it has prepared %q in round %d", s.Value, s.Round)
	}
}

func TestQuorumsShareAnHonestPartyAndNeedNoLiar(t *testing.T) {
	for n := 1; n <= 64; n++ {
		if shared := 2*Quorum(n) - n; shared <= Tolerated(n) || Quorum(n) > n-Tolerated(n) {
			t.Errorf("%d parties have a quorum of %d, and tolerate %d", n, Quorum(n), Tolerated(n))
		}
	}
}

// ledBy returns the first round from 8 on that a party leads.
func (tb *table) ledBy(party int) uint64 {
	round := uint64(8)
	for tb.parties[0].leader(round) != party {
		round++
	}
	return round
}

// poll has some parties hear each other as they were before, and step.
func (tb *table) poll(round uint64, late bool, who ...int) {
	shown := map[int]State{}
	for _, from := range who {
		shown[from] = tb.parties[from].State()
	}
	for _, to := range who {
		for _, from := range who {
			tb.parties[to].Hear(from, shown[from])
		}
		tb.parties[to].Step(round, late, own(fmt.Sprint("value ", to)))
		tb.seen, tb.seenBy = append(tb.seen, tb.parties[to].State()), append(tb.seenBy, to)
	}
}

// The liar leads a round, has two parties prepare, and shows the lock to one of them in the round's last moment.
// The next leader is the third, whose clock is a little ahead. The liar tells it that the round has begun, and no more.
func TestALeaderWaitsToHearWhoIsBound(t *testing.T) {
	tb := newTable(1, 4, 1)
	round := tb.ledBy(0)
	lie := State{Round: round, Value: []byte("lie")}
	tb.parties[2].Hear(0, lie)
	tb.parties[3].Hear(0, lie)
	for range 3 {
		tb.poll(round, true, 1, 2, 3)
	}
	lie.Lock = tb.certify(prepareDomain, lie, func(s State) []byte { return s.Prepare })
	tb.parties[2].Hear(0, lie)
	tb.poll(round, true, 2)

	tb.parties[1].Hear(0, State{Round: round + 1})
	tb.poll(round+1, false, 1, 3)
	tb.poll(round+1, false, 1, 3)
	tb.poll(round+1, false, 1, 2, 3)
	for range 5 {
		tb.poll(round+1, true, 1, 2, 3)
	}
	if values := tb.decisions(); len(values) != 1 || values[""] {
		t.Fatalf("with an honest leader, they decided %v", values)
	}
}

// A party leads a round of next year, and the liar plays along. Then its clock is put right.
func TestAClockAheadCastsNoVote(t *testing.T) {
	tb := newTable(1, 4, 1)
	ahead := tb.ledBy(1) + 4e6
	for range 3 {
		tb.tell(0, 1, ahead)
	}
	tb.calm(1, false)
	if values := tb.decisions(); len(values) != 1 || values[""] {
		t.Fatalf("a quorum with right clocks decided %v", values)
	}
}

// A party commits, and comes back with an empty disk. It hears the others. Then the liar leads, and proposes something else.
func TestAPartyThatRecoversCastsNoSecondVote(t *testing.T) {
	for name, roundsLater := range map[string]uint64{"in the same round": 0, "in a later one": 4} {
		tb := newTable(1, 4, 1)
		round := tb.ledBy(0)
		for _, p := range tb.parties[1:] {
			p.Hear(0, State{Round: round, Value: []byte("first")})
		}
		for range 2 + roundsLater/4 { // They prepare, and then commit.
			tb.poll(round, true, 1, 2, 3)
		}
		p := New(tb.parties[1].cfg, State{})
		p.Hear(2, tb.parties[2].State())
		round += roundsLater
		p.Recover(round)
		p.Hear(3, State{Round: round})
		p.Hear(0, State{Round: round, Value: []byte("second")})
		if p.Step(round, true, own("")); p.State().Prepare != nil {
			t.Errorf("%s, it prepared %q", name, p.State().Value)
		}
	}
}

// lockOf returns a lock with the votes of all.
func (tb *table) lockOf(round uint64, value string) *Certificate {
	lock := &Certificate{Round: round, Value: []byte(value)}
	for i := range tb.parties {
		lock.Votes = append(lock.Votes, tb.forge(i, prepareDomain, round, lock.Value))
	}
	return lock
}

func TestABoundPartyFollowsOnlyALaterLock(t *testing.T) {
	for lockedIn, follows := range map[uint64]bool{1: false, 3: true} {
		tb := newTable(1, 4, 1)
		p, round := tb.parties[1], tb.ledBy(0)
		p.Hear(2, State{Lock: tb.lockOf(2, "committed")})
		p.Step(2, true, own(""))
		p.Hear(2, State{Round: round})
		p.Hear(0, State{Round: round, Value: []byte("other"), Lock: tb.lockOf(lockedIn, "other")})
		if p.Step(round, true, own("")); (p.State().Prepare != nil) != follows {
			t.Errorf("bound in round 2, and shown a lock of round %d, it prepared %q", lockedIn, p.State().Value)
		}
	}
}

// A service hears a state only once, and the others may be in a round before its leader is.
func TestALeaderUsesALockThatItHeardInTheRoundBefore(t *testing.T) {
	tb := newTable(1, 4, 1)
	p, round := tb.parties[1], tb.ledBy(0)
	p.Hear(0, State{Round: round, Value: []byte("lie")})
	p.Hear(2, State{Round: round})
	p.Step(round, true, own(""))
	p.Hear(2, State{Round: round + 1, Lock: tb.lockOf(round-1, "locked")})
	p.Hear(3, State{Round: round + 1})
	if p.Step(round+1, true, own("its own")); string(p.State().Value) != "locked" {
		t.Errorf("it proposed %q", p.State().Value)
	}
}
