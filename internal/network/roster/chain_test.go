package roster_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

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

// found returns a network of 12 peers.
func found(t testing.TB) network { return foundOf(t, roster.DefaultSizes(12, 0, 0), 12) }

func foundOf(t testing.TB, sizes roster.Sizes, n int) network {
	params := genesis.Defaults()
	params.Start = time.Unix(1e9, 0)
	w, err := founding.New(rand.NewChaCha8([32]byte{}), params, sizes, n, nil)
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
		{name: "too few peers", roster: w.signed(second.Next(20), leave(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)), says: "cannot separate"},
		{name: "sizes that do not fit", roster: w.signed(second.Next(20), func(d *roster.Draft) { d.Sizes = w.Roster.Sizes }), says: "cannot fill the juries"},
		{name: "a reused id", says: "reuses id 11", roster: w.signed(second.Next(20), func(d *roster.Draft) {
			d.NextID = 11
			d.Join(sig.PublicKey{1}, sig.VoteKey{}, "back:1")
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
	if _, err := roster.NewChain(w.Genesis, w.net, w.signed(w.Roster.Amend(), join(1))); !errors.Is(err, roster.ErrConflict) {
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
	const now = 500_000 // However long the network has been silent.
	w := found(t)
	check(t, w.chain().Review(w.unsigned(w.Roster.Next(now+roster.Notice)), now))
	if err := w.chain().Review(w.unsigned(w.Roster.Next(now+roster.Notice-1)), now); !errors.Is(err, roster.ErrLate) {
		t.Errorf("short notice gave %v", err)
	}
	check(t, roster.ReviewFirst(w.Genesis, w.net, w.unsigned(w.Roster.Amend())))
	if roster.ReviewFirst(w.Genesis, w.net, w.unsigned(w.Roster.Amend(), func(d *roster.Draft) { d.FromEpoch++ })) == nil {
		t.Error("a first roster may start after epoch 1")
	}
}

func join(n int) func(*roster.Draft) {
	return func(d *roster.Draft) {
		for i := range n {
			d.Join(sig.PublicKey{byte(i), byte(i >> 8)}, sig.VoteKey{}, "new.invalid:1")
		}
	}
}

func TestSizesFollowTheRoster(t *testing.T) {
	for _, tc := range []struct {
		name          string
		from, to      int
		popular, rare float64
		change        func(*roster.Draft)
	}{
		{name: "growth", from: 5, to: 1000, change: join(995)},
		{name: "two leave", from: 8, to: 6, change: leave(0, 1)},
		{name: "three leave", from: 8, to: 5, change: leave(0, 1, 2)},
		{name: "a chosen popular stays", from: 20, to: 1000, popular: 0.3, change: join(980)},
		{name: "a chosen rare stays", from: 20, to: 21, popular: 0.3, rare: 0.05, change: join(1)},
	} {
		w := foundOf(t, roster.DefaultSizes(tc.from, tc.popular, tc.rare), tc.from)
		got := w.chain(w.signed(w.Roster.Next(10), tc.change)).Latest().Sizes
		if want := roster.DefaultSizes(tc.to, tc.popular, tc.rare); got != want {
			t.Errorf("%s: got %+v, want %+v", tc.name, got, want)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
