package roster_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// drawn returns r with the draws of those authorities.
func (w network) drawn(r *roster.Roster, authorities ...int) *roster.Roster {
	for _, i := range authorities {
		var err error
		r, err = r.Draw(&w.Genesis.Policy, w.net, w.Authorities[i])
		check(w.t, err)
	}
	return r
}

// forced returns r signed by authorities that do not look at its seed.
func (w network) forced(r *roster.Roster) *roster.Roster {
	// This is the body as docs/roster-formats.md gives it. These rosters have no signatures yet, so a seal ends in one zero.
	seal := r.Seal().Encode()
	body := slices.Concat(w.Genesis.AppendTo(nil), []byte{0, 0}, seal[len("tallyfold/v1/roster"):len(seal)-1])
	for i, key := range w.Authorities {
		r = r.With(roster.Signature{Authority: i, Bytes: [64]byte(w.net.Sign(key, "roster", body))})
	}
	return r
}

func TestWhatASeedDependsOn(t *testing.T) {
	w := found(t)
	draft := w.unsigned(w.Roster.Next(10))
	seed := w.drawn(draft, 0, 1).Seed
	otherSizes := func(d *roster.Draft) { d.Sizes = draft.Sizes; d.Sizes.CommitteeSize-- }
	for _, tc := range []struct {
		name  string
		other *roster.Roster
		same  bool
	}{
		{"the order of the draws", w.drawn(draft, 1, 0), true},
		{"a draw too many", w.drawn(draft, 0, 0, 1, 2), true},
		{"the first epoch", w.drawn(w.unsigned(w.Roster.Next(11)), 0, 1), true},
		{"the quorum", w.drawn(draft, 0, 2), false},
		{"the members", w.drawn(w.unsigned(w.Roster.Next(10), join(1)), 0, 1), false},
		{"the sizes", w.drawn(w.unsigned(w.Roster.Next(10), otherSizes), 0, 1), false},
		{"the version", w.Roster, false},
	} {
		if same := bytes.Equal(tc.other.Seed, seed); same != tc.same || len(tc.other.Seed) != 32 {
			t.Errorf("changing %s gave the seed %x, against %x", tc.name, tc.other.Seed, seed)
		}
	}
}

func TestPeersRefuseASeedThatWasNotDrawn(t *testing.T) {
	w := found(t)
	draft := w.unsigned(w.Roster.Next(10))
	seeded := w.drawn(draft, 0, 1)
	check(t, w.chain().Add(w.forced(seeded)))

	picked, err := roster.Decode(bytes.Replace(seeded.Encode(), seeded.Seed, make([]byte, 32), 1))
	check(t, err)
	first := seeded.Draws()[0]
	for name, r := range map[string]*roster.Roster{
		"no draws":             draft,
		"one draw short":       w.drawn(draft, 0),
		"a seed without draws": w.unsigned(w.Roster.Next(10), func(d *roster.Draft) { d.Seed = seeded.Seed }),
		"a picked seed":        picked,
		"another list's draws": w.unsigned(w.Roster.Next(10), join(1)).WithDraws(&w.Genesis.Policy, seeded.Draws()...),
		"one draw as two":      draft.WithDraws(&w.Genesis.Policy, first, roster.Draw{Authority: 1, Proof: first.Proof}),
		"a stranger's draw":    draft.WithDraws(&w.Genesis.Policy, first, roster.Draw{Authority: 3}),
	} {
		if err := w.chain().Add(w.forced(r)); !errors.Is(err, roster.ErrSeed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := w.drawn(draft, 0).Sign(&w.Genesis.Policy, w.net, w.Authorities[0]); !errors.Is(err, roster.ErrSeed) {
		t.Errorf("signing before the seed gave %v", err)
	}
}
