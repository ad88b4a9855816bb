package api

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules"
)

// stepped runs each change just before the reader's call of that number.
type stepped struct {
	*fake
	calls   int
	before  [2]int
	changes [2]func(*fake)
}

func (s *stepped) step() {
	s.calls++
	for i, change := range s.changes {
		if s.calls == s.before[i] {
			change(s.fake)
		}
	}
}
func (s *stepped) List() *list.List                        { s.step(); return s.fake.List() }
func (s *stepped) Standing() (peer.Standing, clock.Time)   { s.step(); return s.fake.Standing() }
func (s *stepped) With(use func(clock.Time, peer.Machine)) { s.step(); s.fake.With(use) }

// ports stands for DNS and Pyzor among the requests.
const ports = "ports"

func (s *stepped) ask(request string) string {
	if request == ports {
		v := inlet.New(genesis.Defaults(), s, s.local.Past).Look(stamped(0xaa))
		return fmt.Sprintf(`{"epoch":%d,"stale":%v,"count":%d}`, v.Epoch, v.Stale != "", v.Count)
	}
	s.handler = New(genesis.Defaults(), s, s.local)
	return s.call(request).Body.String()
}

// In each story the node takes two steps. Whenever it is current in one epoch, it lists $A; or else it never does.
func TestNoAnswerMixesTwoMoments(t *testing.T) {
	entry := list.Entry{Item: stamped(0xaa), Count: 9, CountedIn: 6}
	const epoch, calls = 6 + rules.Retain, 16
	add := func(f *fake) { f.list.Add(entry) }
	withdraw := func(f *fake) { f.list.Withdraw([]list.Entry{entry}, list.New()) }
	gaps := func(are bool) func(*fake) { return func(f *fake) { f.standing.Gaps = are } }
	for name, story := range map[string]struct {
		given  func(*fake)
		steps  [2]func(*fake)
		listed bool
	}{
		"gaps end":                     {gaps(true), [2]func(*fake){add, gaps(false)}, true},
		"it is withdrawn and seconded": {add, [2]func(*fake){withdraw, add}, true},
		"it expires":                   {add, [2]func(*fake){func(f *fake) { f.list.Expire(7) }, func(f *fake) { f.standing.Epoch++ }}, true},
		"it comes once stale":          {gaps(false), [2]func(*fake){gaps(true), add}, false},
	} {
		for request, sign := range map[string]string{
			"GET /v1/items/$A": `"count":9`, `POST /v1/lookups {"fingerprints":["$A"]}`: `"count":9`,
			"GET /v1/items/$A/certificate": `"count":9`, "GET /v1/popular": `"count":9`, "GET /v1/search": `"count":9`,
			`POST /v1/mail {"keys":[{"fingerprint":"$A"}]}`: `"count":9`, ports: `"count":9`, "GET /v1/status": `"listed":1`,
			`POST /v1/observations {"observations":[{"fingerprint":"$A","evidence":"b2s="}]}`: `"count":9`,
		} {
			current, wrong := 0, ""
			for first := 1; first <= calls; first++ {
				for second := first; second <= calls; second++ {
					f := newFake()
					f.list, f.standing.Epoch = list.New(), epoch
					story.given(f)
					got := (&stepped{fake: f, before: [2]int{first, second}, changes: story.steps}).ask(request)
					if !strings.Contains(got, fmt.Sprintf(`"epoch":%d,"stale":false`, epoch)) {
						continue
					}
					if current++; strings.Contains(got, sign) != story.listed {
						wrong = fmt.Sprintf("with steps before calls %d and %d, it answers %.200s", first, second, got)
					}
				}
			}
			if wrong != "" || current == 0 {
				t.Errorf("%s; %.30s: %d answers were current; %s", name, request, current, wrong)
			}
		}
	}
}
