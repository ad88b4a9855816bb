package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Liars sign every listing, ahead of half of the honest jurors, and so sit on every panel. They neither propose nor sign a recount.
func TestLiarsOnAPanelKeepNoCountLow(t *testing.T) {
	a := newArena(t, 34, 20*time.Second)
	recounts := map[[8]byte]bool{}
	a.Tap(func(from, _ roster.ID, m wire.Message) bool {
		switch {
		case scene.Proposals.Has(m):
			p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
			digest := p.Digest()
			recounts[[8]byte(digest[:])] = slices.ContainsFunc(p.Entries, func(e rules.Entry) bool { return e.Count > 4 })
			return !a.lies(from) || !recounts[[8]byte(digest[:])]
		case scene.Votes.Has(m) && recounts[[8]byte(m.Body)]:
			return !a.lies(from)
		}
		return !scene.Votes.Has(m) || slices.Index(a.honest, from) < len(a.honest)/2
	})
	item := a.item(evidence.Stamp)
	a.deliver(item, a.honest...)
	low := func(id roster.ID) bool {
		e, _ := a.peers[id].List().Lookup(item)
		return e.Count < len(a.honest)
	}
	a.await("every honest peer has the whole count", a.Genesis.Epoch, func() bool { return !slices.ContainsFunc(a.honest, low) })
}
