package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// clocked is a node whose clock is in some epoch, whatever its standing.
type clocked struct {
	*fake
	now clock.Time
}

func (c clocked) With(use func(clock.Time, peer.Machine)) { use(c.now, machine{f: c.fake}) }

// The node's epoch is 7, so it answers for epoch 4. Its clock enters epoch 8 before a head comes.
func TestAReportThatHasJustExpiredIsNotDenied(t *testing.T) {
	g := rulestest.New(4).Genesis
	for _, c := range []struct {
		clock uint64
		asked string
		stale bool
	}{{7, "4", false}, {8, "4", true}, {8, "5", false}, {8, "3", false}} {
		f := newFake()
		f.handler = New(g, clocked{f, clock.Time{Wall: g.StartOf(c.clock)}}, f.local)
		w := f.call("GET /v1/reports/$B?epoch=" + c.asked)
		var got client.Standing
		if err := json.Unmarshal(w.Body.Bytes(), &got); err != nil || w.Code != http.StatusNotFound || got.Stale != c.stale {
			t.Errorf("with its clock in epoch %d, of epoch %s it says %d: %s", c.clock, c.asked, w.Code, w.Body)
		}
	}
}
