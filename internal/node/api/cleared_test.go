package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
)

const clearA = `POST /v1/clearings {"fingerprints":["$A"]}`

func TestACertificateSaysThatItsItemIsCleared(t *testing.T) {
	p := newPleader(t)
	p.expect(t, clearA, 200, `"cleared":true`)
	p.expect(t, "GET /v1/items/$A/certificate", 200, `"cleared":true`)
}

func TestADoubtAboutTheListHidesNoClearing(t *testing.T) {
	p := newPleader(t)
	p.expect(t, clearA, 200, `"cleared":true`)
	p.list.Dispute(list.Entry{Item: checkedItem("claim", stamped(0xaa).Fingerprint()), Count: 4, CountedIn: 7})
	p.expect(t, "GET /v1/items/$A?scheme=claim", 200, `"status":"stale","cleared":true`)
}

func TestAClearedItemThatWasOnlyReportedIsNotExported(t *testing.T) {
	p := newPleader(t)
	s, note := &server{local: p.local}, rules.NoteHash(remember.AsReported(stamped(0xaa)))
	before := s.exemptNotes()[note]
	if p.expect(t, clearA, 200, `"cleared":true`); before || !s.exemptNotes()[note] {
		t.Errorf("its note is left out: %v before the clearing, and %v after", before, s.exemptNotes()[note])
	}
}

type claimsOnly struct{ *pleader }

func (claimsOnly) Policy() *genesis.Policy { return &genesis.Policy{Schemes: []string{"claim"}} }

func TestTheFeedHasAClearingUnderASchemeThatWasVotedOut(t *testing.T) {
	p := newPleader(t)
	s := &server{node: claimsOnly{p}, local: p.local}
	cursor := s.cursor(p.list.Cursor(), 0, s.standing())
	p.expect(t, clearA, 200, `"cleared":true`)
	if changes, _ := s.changesSince(cursor); len(changes.entries) != 1 {
		t.Errorf("the feed has %v", changes.entries)
	}
}

func TestAListingIsExplainedThoughItsSchemeWasVotedOut(t *testing.T) {
	p := newPleader(t)
	p.handler = New(genesis.Defaults(), claimsOnly{p}, p.local)
	p.expect(t, "GET /v1/items/$A/certificate?scheme=stamp", 200, `"scheme":"stamp"`)
	p.expect(t, "GET /v1/items/0123456789abcdef0123456789abcdef/certificate?scheme=stamp", 400, "has no scheme")
}

// crowded notes the most calls that have waited for its machine at once.
type crowded struct {
	*fake
	waiting atomic.Int32
	crowds  atomic.Bool
}

func (c *crowded) With(use func(clock.Time, peer.Machine)) {
	if c.waiting.Add(1) > 1 {
		c.crowds.Store(true)
	}
	time.Sleep(time.Millisecond) // as a search of the log does
	c.fake.With(use)
	c.waiting.Add(-1)
}

func TestATickWaitsBehindOneCertificateAtMost(t *testing.T) {
	c := &crowded{fake: newFake()}
	c.handler = New(genesis.Defaults(), c, c.local)
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			if w := c.call("GET /v1/items/$A/certificate"); w.Code != 200 {
				t.Errorf("got %d %s", w.Code, w.Body)
			}
		})
	}
	if calls.Wait(); c.crowds.Load() {
		t.Error("several calls waited for the machine at once")
	}
}
