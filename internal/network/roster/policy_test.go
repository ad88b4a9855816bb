package roster_test

import (
	"errors"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestEachVersionIsSignedByTheAuthoritiesOfTheOneBefore(t *testing.T) {
	w := found(t)
	heir := sig.FromSeed([32]byte{99})
	byHeir := func(r *roster.Roster, signers *genesis.Policy) *roster.Roster {
		r, err := r.Draw(signers, w.net, heir)
		check(t, err)
		r, err = r.Sign(signers, w.net, heir)
		check(t, err)
		return r
	}
	handover := w.Roster.Next(10)
	policy := handover.ChangePolicy(w.Genesis)
	policy.Authorities, policy.Quorum = []sig.PublicKey{heir.Public()}, 1
	if err := w.chain().Add(byHeir(w.unsigned(handover), policy)); !errors.Is(err, roster.ErrUnsigned) {
		t.Errorf("an authority that named itself: %v", err)
	}

	second := w.signed(handover)
	chain := w.chain()
	rebuilt, err := chain.Rebuild(second.Difference(w.Roster))
	check(t, err)
	check(t, chain.Add(rebuilt))
	if err := chain.Add(w.signed(second.Next(20))); !errors.Is(err, roster.ErrUnsigned) {
		t.Errorf("the former authorities: %v", err)
	}
	check(t, chain.Add(byHeir(w.unsigned(second.Next(20)), chain.Signers(3))))
}

func TestOneSealProvesThatThereIsALaterVersion(t *testing.T) {
	w := found(t)
	second := w.signed(w.Roster.Next(10))
	third := w.signed(second.Next(20), func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Sources = []sig.PublicKey{{}, {7}} })
	fourth, err := w.Next(third, 30)
	check(t, err)
	later := []*roster.Roster{second, third, fourth}
	for had := range len(later) + 1 {
		behind := w.chain(later[:had]...)
		seal, found := w.chain(later...).SealAfter(behind.Latest().Version)
		if err := behind.CheckLater(seal); found != (had < len(later)) || found != (err == nil) {
			t.Errorf("after version %d it found one: %v; of that: %v", behind.Latest().Version, found, err)
		}
	}
	if err := w.chain().CheckLater(w.unsigned(w.Roster.Next(10)).Seal()); !errors.Is(err, roster.ErrUnsigned) {
		t.Errorf("a seal that nobody signed: %v", err)
	}
}

func TestAPolicyMustFollowTheOneBefore(t *testing.T) {
	w := found(t)
	second := w.signed(w.Roster.Next(10), func(d *roster.Draft) {
		p := d.ChangePolicy(w.Genesis)
		p.Sources, p.Protocol = []sig.PublicKey{{}, {7}}, 3
	})
	for want, change := range map[string]func(*genesis.Policy){
		"quorum is 1":       func(p *genesis.Policy) { p.Quorum = 1 },
		"goes back":         func(p *genesis.Policy) { p.Protocol = 2 },
		"drops a source":    func(p *genesis.Policy) { p.Sources = p.Sources[:1] },
		"place of source 0": func(p *genesis.Policy) { p.Sources[0] = sig.PublicKey{8} },
		"needs a source":    func(p *genesis.Policy) { p.Schemes, p.Sources[1] = []string{"stamp"}, sig.PublicKey{} },
	} {
		third, err := w.Next(second, 20, func(d *roster.Draft) { change(d.ChangePolicy(w.Genesis)) })
		check(t, err)
		if err := w.chain(second).Add(third); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
