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
	tb.parties[to].Step(round, own(fmt.Sprint("value ", to)))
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

func TestAClockSetBackCastsNoSecondVote(t *testing.T) {
	p := newTable(1, 4, 0).parties[0]
	round := uint64(8)
	for p.leader(round) != 0 {
		round++
	}
	p.Step(round, own("first"))
	p.Step(round-4, own("second"))
	p.Step(round, own("third"))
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
