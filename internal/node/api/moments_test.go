package api

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules"
)

// stepped runs change just before the reader's nth call.
type stepped struct {
	*fake
	n      int
	change func()
}

func (s *stepped) step() {
	if s.n--; s.n == 0 {
		s.change()
	}
}
func (s *stepped) List() *list.List                        { s.step(); return s.fake.List() }
func (s *stepped) Standing() (peer.Standing, clock.Time)   { s.step(); return s.fake.Standing() }
func (s *stepped) With(use func(clock.Time, peer.Machine)) { s.step(); s.fake.With(use) }

func everyOrder(t *testing.T, request string, given, change func(*fake), wrong func(string) bool) {
	for n := 1; n < 25; n++ {
		f := newFake()
		given(f)
		f.handler = New(genesis.Defaults(), &stepped{f, n, func() { change(f) }}, f.local)
		if w := f.call(request); wrong(w.Body.String()) {
			t.Errorf("%.30s, change before call %d: %d %s", request, n, w.Code, w.Body)
		}
	}
}

func TestNoAnswerMixesTwoMoments(t *testing.T) {
	if knownbug.Open(t, "D58", "change before call") {
		return
	}
	asGapsEnd(t)
	asAnEntryIsWithdrawn(t)
	asAnEntryExpires(t)
}

func asGapsEnd(t *testing.T) {
	for _, r := range []string{"GET /v1/items/$C/certificate", "GET /v1/items/$C", `POST /v1/lookups {"fingerprints":["$C"]}`, "GET /v1/popular", "GET /v1/search"} {
		everyOrder(t, r, func(f *fake) { f.standing.Gaps = true },
			func(f *fake) {
				f.list.Add(list.Entry{Item: stamped(0xcc), Count: 5, CountedIn: 7})
				f.standing.Gaps = false
			},
			func(b string) bool {
				return strings.Contains(b, `"stale":false`) && !strings.Contains(b, `"count":5`) && !strings.Contains(b, "ask another node")
			})
	}
}

func asAnEntryIsWithdrawn(t *testing.T) {
	for _, r := range []string{"GET /v1/items/$B/certificate", "GET /v1/items/$B", "GET /v1/popular", "GET /v1/search"} {
		everyOrder(t, r, func(*fake) {},
			func(f *fake) {
				f.list.Withdraw([]list.Entry{{Item: stamped(0xbb), Count: 4, CountedIn: 7}}, list.New())
			},
			func(b string) bool {
				return strings.Contains(b, `"stale":false`) && !strings.Contains(b, `"count":4`) && !strings.Contains(b, "ask another node")
			})
	}
}

func asAnEntryExpires(t *testing.T) {
	for _, r := range []string{"GET /v1/items/$A", "GET /v1/popular", "GET /v1/search", `POST /v1/mail {"keys":[{"fingerprint":"$A"}]}`} {
		old := uint64(6 + rules.Retain)
		everyOrder(t, r, func(f *fake) { f.standing.Epoch = old },
			func(f *fake) { f.list.Expire(7); f.standing.Epoch++ },
			func(b string) bool {
				return strings.Contains(b, `"epoch":`+string(rune('0'+old))+`,"stale":false`) && !strings.Contains(b, `"count":9`)
			})
	}
}
