package roster_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

type network struct {
	*founding.Network
	t   testing.TB
	net *sig.Network
}

// found returns a network of 12 peers, of whom 7 are keepers.
func found(t testing.TB) network {
	params := genesis.Defaults(12, 0, 0)
	params.Start, params.JurySize = time.Unix(1e9, 0), 7
	w, err := founding.New(rand.NewChaCha8([32]byte{}), params, 12, nil)
	check(t, err)
	return network{w, t, sig.NewNetwork(w.Genesis.ID())}
}

func (w network) unsigned(d *roster.Draft, changes ...func(*roster.Draft)) *roster.Roster {
	for _, change := range changes {
		change(d)
	}
	r, err := d.Roster()
	check(w.t, err)
	return r
}

func (w network) signed(d *roster.Draft, changes ...func(*roster.Draft)) *roster.Roster {
	r, err := w.Sign(w.unsigned(d, changes...))
	check(w.t, err)
	return r
}

func (w network) chain(later ...*roster.Roster) *roster.Chain {
	c, err := roster.NewChain(w.Genesis, w.net, append([]*roster.Roster{w.Roster}, later...)...)
	check(w.t, err)
	return c
}

func (w network) beacon(epoch uint64) []byte {
	shares := map[int][]byte{}
	for index, id := range w.Roster.Keepers {
		shares[index] = beacon.BLS.Sign(w.Shares(id)[0], w.net.ID, epoch)
	}
	value, err := beacon.BLS.Combine(w.Roster.Beacon, shares)
	check(w.t, err)
	return value
}

func leave(ids ...roster.ID) func(*roster.Draft) {
	return func(d *roster.Draft) {
		for _, id := range ids {
			_ = d.Leave(id)
		}
	}
}

func TestAdd(t *testing.T) {
	w := found(t)
	second := w.signed(w.Roster.Next(10), leave(11))
	third, rival := w.signed(second.Next(20)), w.signed(w.Roster.Next(11))
	one := third.Signatures()[0]
	for _, tc := range []struct {
		name   string
		roster *roster.Roster
		is     error
		says   string
	}{
		{name: "the next", roster: third},
		{name: "the latest", roster: second, is: roster.ErrKnown},
		{name: "an old one", roster: w.Roster, is: roster.ErrOld},
		{name: "a rival", roster: rival, is: roster.ErrConflict},
		{name: "a rival's heir", roster: w.signed(rival.Next(20)), is: roster.ErrConflict},
		{name: "one too far", roster: w.signed(third.Next(30)), is: roster.ErrGap},
		{name: "an unsigned rival", roster: w.unsigned(rival.Amend()), is: roster.ErrUnsigned},
		{name: "one signature short", roster: w.unsigned(third.Amend()).With(one, one), is: roster.ErrUnsigned},
		{name: "one signer as two", roster: third.With(roster.Signature{Authority: 1, Bytes: one.Bytes}), is: roster.ErrUnsigned},
		{name: "a stranger's signature", roster: third.With(roster.Signature{Authority: 3}), is: roster.ErrUnsigned},
		{name: "another's signatures", roster: third.With(second.Signatures()...), is: roster.ErrUnsigned},
		{name: "no later start", roster: w.signed(second.Next(10)), says: "must start after"},
		{name: "too few peers", roster: w.signed(second.Next(20), leave(0, 1, 2, 3)), says: "cannot fill a committee"},
		{name: "no beacon key", roster: w.signed(second.Next(20), func(d *roster.Draft) { d.DrawKeepers(w.Genesis) }), says: "no beacon key"},
		{name: "a reused id", says: "reuses id 11", roster: w.signed(second.Next(20), func(d *roster.Draft) {
			d.NextID = 11
			d.Join(sig.PublicKey{1}, "back:1")
		})},
	} {
		c := w.chain(second)
		err := c.Add(tc.roster)
		if tc.says == "" && !errors.Is(err, tc.is) || tc.says != "" && (err == nil || !strings.Contains(err.Error(), tc.says)) {
			t.Errorf("%s: got %v, want %v %q", tc.name, err, tc.is, tc.says)
		}
		if (c.Latest() == second) != (err != nil) {
			t.Errorf("%s: got %v, and the latest is %d", tc.name, err, c.Latest().Version)
		}
	}
	if _, err := roster.NewChain(w.Genesis, w.net, w.signed(w.Roster.Amend(), leave(11))); !errors.Is(err, roster.ErrConflict) {
		t.Errorf("a first roster that genesis does not name gave %v", err)
	}
}

func TestAt(t *testing.T) {
	w := found(t)
	c := w.chain(w.signed(w.Roster.Next(10)))
	for epoch, want := range map[uint64]uint64{0: 1, 9: 1, 10: 2, 99: 2} {
		if got := c.At(epoch).Version; got != want {
			t.Errorf("epoch %d has version %d, want %d", epoch, got, want)
		}
	}
}

func TestReview(t *testing.T) {
	const now = 500
	w := found(t)
	fresh, _, err := beacon.Deal(rand.NewChaCha8([32]byte{1}), 7)
	check(t, err)
	for _, tc := range []struct {
		name, want string
		change     func(*roster.Draft)
	}{
		{"one keeper leaves", "", leave(w.Roster.Keepers[0])},
		{"drawn keepers", "", func(d *roster.Draft) { d.DrawKeepers(w.Genesis); d.Beacon = fresh }},
		{"two keepers leave", "at risk", leave(w.Roster.Keepers[:2]...)},
		{"picked keepers", "not those that its seed draws", func(d *roster.Draft) { slices.Reverse(d.Keepers) }},
		{"old keepers with a new key", "not those that its seed draws", func(d *roster.Draft) { d.Beacon = fresh }},
		{"short notice", "too late", func(d *roster.Draft) { d.FromEpoch-- }},
		{"a picked seed", "not the beacon", func(d *roster.Draft) { d.Seed = w.beacon(now - 1) }},
		{"an old seed", "not the beacon", func(d *roster.Draft) { d.Seed, d.SeedEpoch = w.beacon(1), 1 }},
	} {
		d := w.Roster.Next(now + roster.Notice)
		d.Seed, d.SeedEpoch = w.beacon(now), now
		err := w.chain().Review(w.unsigned(d, tc.change), now)
		if (err == nil) != (tc.want == "") || err != nil && !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%s: got %v, want %q", tc.name, err, tc.want)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
