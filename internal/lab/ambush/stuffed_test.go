//go:build !streams

package ambush

import (
	"encoding/binary"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// stuff has a liar give each honest member so many pages of the same claims, all of the first epoch. Only the first has another date for each.
func (a *world) stuff(liar roster.ID, pages int) {
	const askForm, pageForm, hasMore = 0, 1, 2
	given, total := map[roster.ID]int{}, 0
	a.Drop(scene.Pages, scene.To(liar)).Do(func(member, _ roster.ID, m wire.Message) {
		in := wire.NewReader(m.Body)
		if in.Byte() != askForm || a.lies(member) || given[member] == pages {
			return
		}
		claims := make([]evidence.Report, params.PageReports)
		for i := range claims {
			claims[i] = a.Report(rulestest.ItemOf(evidence.Claim, given[member]*len(claims)+i), liar, 1)
		}
		claims[0] = a.ReportAt(claims[0].Item, liar, a.Genesis.Start.Add(time.Duration(member)*time.Second))
		given[member], total = given[member]+1, total+1
		m.Body = wire.AppendSized(append(binary.AppendUvarint([]byte{pageForm, hasMore}, in.Uint64()), 1, 0, 1, 0, 0), evidence.PackAll(claims))
		a.say(liar, m, member)
	})
	a.await("the pages to be taken", time.Hour, func() bool { return total == pages*len(a.honest) })
}

// One liar has filled a twelfth of the room that is open to anyone.
func TestARestartCostsSecondsThoughLiarsHaveStuffedTheWindow(t *testing.T) {
	t.Parallel()
	a := newArena(t, 7, time.Minute, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
	a.kill(a.liars[1])
	a.run(3 * time.Minute)
	a.stuff(a.liars[0], 400)
	a.run(time.Minute)
	member, began := a.honest[0], a.elapsed
	pages := a.Watch(scene.Pages, scene.To(member))
	a.restart(member)
	a.await("the member to catch up", time.Hour, func() bool { return !a.status(member).CatchingUp })
	if took := a.elapsed - began; took > 10*time.Second {
		t.Errorf("it kept its disk, yet signed no tally and was not ready for %v, and was sent %d MB", took, pages.Bytes/1e6)
	}
}
