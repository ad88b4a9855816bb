package node

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// withChain is a machine that has a chain.
type withChain struct {
	*rig
	chain *roster.Chain
}

func (m withChain) Chain() *roster.Chain { return m.chain }

// It may have missed more versions than its neighbours keep.
func TestAStaleMemberAsksForRostersThoughItHearsEveryNeighbour(t *testing.T) {
	w := rulestest.New(7)
	withRig(t, func(t *testing.T, r *rig) {
		n := &node{driver: r.driver, role: role{member: true}}
		r.tick(func() {
			r.driver.machine = withChain{r, rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))}
			r.standing = r.current()
		})
		if asked := n.whomToAsk(); len(asked) != 0 {
			t.Errorf("it is current, and asks %d members", len(asked))
		}
		r.tick(func() { r.standing.CurrentUntil = 0 })
		if asked := n.whomToAsk(); len(asked) != 1 {
			t.Errorf("it is stale, and asks %d members", len(asked))
		}
	})
}
