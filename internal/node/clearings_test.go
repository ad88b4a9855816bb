package node

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// seated is a scripted machine with two neighbours.
type seated struct {
	*rig
	chain *roster.Chain
}

func (s seated) Chain() *roster.Chain          { return s.chain }
func (s seated) Status(clock.Time) peer.Status { return peer.Status{Neighbours: []roster.ID{1, 2}} }

func (s seated) Roster(version uint64) *roster.Roster {
	return s.chain.Version(cmp.Or(version, s.chain.Latest().Version))
}

func (s seated) AddRoster(r *roster.Roster) error { return s.chain.Add(r) }

func TestAVersionsSignersAreHeardBeforeTheNextTick(t *testing.T) {
	w, newcomer := rulestest.New(3), sig.FromSeed([32]byte{9})
	n := &node{home: &home.Home{Dir: t.TempDir(), Genesis: w.Genesis}, log: slog.New(slog.DiscardHandler)}
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Version.Network, w.Roster))
	m := n.addClearings(seated{&rig{list: list.New()}, chain}, clock.Time{Wall: rulestest.Start})
	next := w.Next(5, func(d *roster.Draft) {
		policy := w.Genesis.Policy
		policy.Authorities = append(slices.Clone(policy.Authorities[1:]), newcomer.Public())
		d.Policy = &policy
	})
	heard := func() bool { return n.local.Clearings.Voices().Hears(clearing.Signer{Authority: newcomer.Public()}) }
	if heard() {
		t.Fatal("a stranger is heard")
	}
	if err := m.AddRoster(next.Roster); err != nil || !heard() {
		t.Errorf("the new authority is heard: %v (%v)", heard(), err)
	}
}

// On real links the pleas nearly always come before the list is current, so no fault test would miss this rule.
func TestACurrentMachineIsStaleUntilItsNeighboursHaveOfferedTheirPleas(t *testing.T) {
	w, now := rulestest.New(3), clock.Time{Wall: rulestest.Start}
	script := &rig{list: list.New(), standing: peer.Standing{Epoch: 1, HeardUntil: time.Hour, CurrentUntil: time.Hour}, effects: peer.Effects{Links: &peer.Links{}}}
	n := &node{home: &home.Home{Dir: t.TempDir(), Genesis: w.Genesis}, log: slog.New(slog.DiscardHandler)}
	m := n.addClearings(seated{script, rulestest.Must(roster.NewChain(w.Genesis, w.Version.Network, w.Roster))}, now)
	m.LinkUp(now, 1)
	if fx := m.Tick(now); len(fx.Frames) != 1 || m.Standing().Stale(now) != "clearings may be missing" {
		t.Fatalf("it sends %v, and stands at %+v", fx.Frames, m.Standing())
	}
	noOffers := []byte{0, 2, 1}
	err := m.Receive(now, 1, noOffers)
	if m.Tick(now); err != nil || m.Standing().Stale(now) != "" {
		t.Errorf("it stands at %+v (%v)", m.Standing(), err)
	}
}
