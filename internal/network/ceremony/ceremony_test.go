package ceremony

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// meeting is a ceremony in memory. A keeper that has dropped out is nil.
type meeting struct {
	*founding.Network
	net     *sig.Network
	call    []byte
	record  *Transcript
	keepers []*Keeper
}

func convene(t testing.TB, n int) *meeting {
	t.Helper()
	params := genesis.Defaults(n, 0, 0)
	params.Start, params.JurySize = time.Unix(1e9, 0), n
	w, err := founding.New(rand.NewChaCha8([32]byte{}), params, n, nil)
	check(t, err)
	d := w.Roster.Next(10)
	d.DrawKeepers(w.Genesis)
	draft, err := d.Roster()
	check(t, err)
	m := &meeting{Network: w, net: sig.NewNetwork(w.Genesis.ID())}
	m.call = Call(m.net, w.Authorities[0], [32]byte{}, draft)
	m.record = m.open(t)
	for i := range n {
		k, err := Attend(m.open(t), w.Keys[i:i+1])
		check(t, err)
		m.keepers = append(m.keepers, k)
	}
	return m
}

func (m *meeting) open(t testing.TB) *Transcript {
	transcript, err := Open(m.Genesis, m.net, m.call)
	check(t, err)
	return transcript
}

// A cheat returns what keeper k says instead, or nil for silence.
type cheat func(m *meeting, k *Keeper) []byte

// step plays one round, in which the first liars keepers cheat if there is a way to.
func (m *meeting) step(liars int, how cheat) error {
	messages := map[int][]byte{}
	for i, k := range m.keepers {
		if k != nil && i < liars && how != nil {
			k.body = how(m, k)
		}
		if k != nil && k.body != nil {
			messages[i] = k.Message()
		}
	}
	minutes := m.record.Minutes(m.Authorities[0], messages)
	var wg sync.WaitGroup
	for i, k := range m.keepers {
		wg.Go(func() {
			if k != nil && k.Hear(minutes) != nil {
				m.keepers[i] = nil
			}
		})
	}
	wg.Wait()
	return m.record.Advance(minutes)
}

func (m *meeting) run(liars int, cheats map[Round]cheat) error {
	for m.record.Round() != Done {
		if err := m.step(liars, cheats[m.record.Round()]); err != nil {
			return err
		}
	}
	_, _, err := m.record.Outcome()
	return err
}

func silence(*meeting, *Keeper) []byte { return nil }
func garbage(*meeting, *Keeper) []byte { return []byte("{]") }

func copyLast(m *meeting, _ *Keeper) []byte { return m.keepers[len(m.keepers)-1].body }

func accuseAll(m *meeting, _ *Keeper) []byte {
	var c complaints
	for dealer := range m.keepers {
		c.Dealers = append(c.Dealers, uint32(dealer))
	}
	return encode(c)
}

func altered[Body any](change func(*Body)) cheat {
	return func(_ *meeting, k *Keeper) []byte {
		var body Body
		if err := json.Unmarshal(k.body, &body); err != nil {
			panic(err)
		}
		change(&body)
		return encode(body)
	}
}

func TestAThirdCannotStopIt(t *testing.T) {
	const n, liars = 9, 3
	shortChange := altered(func(d *dealing) { d.Shares[8] = d.Shares[7] })
	for name, cheats := range map[string]map[Round]cheat{
		"all honest":                 {},
		"absent":                     {Enrol: silence},
		"enrol garbage":              {Enrol: garbage},
		"enrol another's key":        {Enrol: copyLast},
		"no deal":                    {Deal: silence},
		"deal garbage":               {Deal: garbage},
		"deal another's":             {Deal: copyLast},
		"deal too high a degree":     {Deal: altered(func(d *dealing) { d.Commitments = append(d.Commitments, d.Commitments[0]) })},
		"deal false commitments":     {Deal: altered(func(d *dealing) { slices.Reverse(d.Commitments) })},
		"deal to a stranger":         {Deal: altered(func(d *dealing) { d.Shares[99] = nil })},
		"one false share, put right": {Deal: shortChange},
		"one false share, and gone":  {Deal: shortChange, Justify: silence},
		"one false share, twice":     {Deal: shortChange, Justify: altered(func(j *justifications) { j.Shares[8] = make([]byte, 32) })},
		"deal and go":                {Complain: silence},
		"complain of everyone":       {Complain: accuseAll},
		"complain of a stranger":     {Complain: altered(func(c *complaints) { c.Dealers = []uint32{99} })},
		"justify garbage":            {Complain: accuseAll, Justify: garbage},
		"confirm another key":        {Confirm: func(m *meeting, _ *Keeper) []byte { return m.Roster.Beacon.Encode() }},
	} {
		t.Run(name, func(t *testing.T) {
			m := convene(t, n)
			check(t, m.run(liars, cheats))
			r, err := m.record.Roster(20)
			check(t, err)
			shares := map[int][]byte{}
			for i := liars; i < n; i++ {
				if m.keepers[i] == nil || !m.keepers[i].Share().Fits(r.Beacon) {
					t.Fatalf("honest keeper %d has no share", i)
				}
				shares[i] = beacon.BLS.Sign(m.keepers[i].Share(), m.net.ID, 20)
			}
			value, err := beacon.BLS.Combine(r.Beacon, shares)
			if err != nil || !beacon.BLS.Verify(r.Beacon, m.net.ID, 20, value) || r.Beacon == m.Roster.Beacon {
				t.Errorf("the honest keepers cannot make a new beacon: %v", err)
			}
		})
	}
}

func TestOneShortOfTheQuorumFails(t *testing.T) {
	for name, cheats := range map[string]map[Round]cheat{"absent": {Enrol: silence}, "dissent": {Confirm: garbage}} {
		if convene(t, 9).run(4, cheats) == nil {
			t.Errorf("%s: five keepers of nine made a key", name)
		}
	}
}

func TestOnlyAuthoritiesConvene(t *testing.T) {
	m := convene(t, 4)
	if _, err := Open(m.Genesis, m.net, Call(m.net, m.Keys[0], [32]byte{}, m.record.Draft())); err == nil {
		t.Error("a peer opened a ceremony")
	}
	messages := map[int][]byte{}
	for i, k := range m.keepers {
		messages[i] = k.Message()
	}
	if m.record.Advance(m.record.Minutes(m.Authorities[1], messages)) == nil {
		t.Error("minutes were taken from someone other than the convener")
	}
}

func TestMessagesAreBoundToTheirPlace(t *testing.T) {
	m := convene(t, 4)
	enrolled := m.keepers[0].Message()
	if !m.record.Accepts(0, enrolled) || m.record.Accepts(1, enrolled) {
		t.Error("a message does not stand for its sender alone")
	}
	// The convener shows an onlooker minutes without keeper 3.
	fork := m.open(t)
	check(t, fork.Advance(fork.Minutes(m.Authorities[0], map[int][]byte{0: enrolled, 1: m.keepers[1].Message(), 2: m.keepers[2].Message()})))
	check(t, m.step(0, nil))
	if m.record.Accepts(0, enrolled) || fork.Accepts(0, m.keepers[0].Message()) {
		t.Error("a message stands in another round, or after other minutes")
	}
}

func FuzzBody(f *testing.F) {
	m := convene(f, 3)
	for m.record.Round() != Done {
		f.Add(uint8(m.record.Round()), m.keepers[0].body)
		check(f, m.step(0, nil))
	}
	f.Fuzz(func(t *testing.T, round uint8, body []byte) {
		m := convene(t, 3)
		_, _ = Open(m.Genesis, m.net, body)
		_ = m.open(t).Advance(body)
		check(t, m.run(1, map[Round]cheat{Round(round) % Done: func(*meeting, *Keeper) []byte { return bytes.Clone(body) }}))
	})
}

// BenchmarkCeremony plays every keeper's part, on all cores.
func BenchmarkCeremony(b *testing.B) {
	for _, n := range []int{40, 160} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				check(b, convene(b, n).run(0, nil))
			}
		})
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
