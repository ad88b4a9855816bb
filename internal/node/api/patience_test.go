package api

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// hung is a node whose tick is reading from a disk that does not answer.
type hung struct {
	*fake
	until chan struct{}
}

func (h hung) With(use func(clock.Time, peer.Machine)) {
	<-h.until
	h.fake.With(use)
}

func TestCallsEndAndLookupsAreAnsweredWhileATickHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, relief := newFake(), make(chan struct{})
		f.handler = New(genesis.Defaults(), hung{f, relief}, f.local)
		time.AfterFunc(time.Hour, func() { close(relief) })
		for request, code := range map[string]int{
			"GET /v1/ready": 503, "GET /v1/status": 429, "GET /metrics": 429, "POST /v1/observations?wait=saved " + observeA: 429,
		} {
			began := time.Now()
			w := f.call(request)
			if checkAnswer(t, w); w.Code != code || time.Since(began) > time.Minute {
				t.Errorf("%s: %d after %v", request, w.Code, time.Since(began))
			}
		}
		var clients sync.WaitGroup
		for range maxRequests {
			clients.Go(func() { f.call("GET /v1/reports/$A") })
		}
		synctest.Wait()
		if w := f.call("GET /v1/items/$A"); w.Code != http.StatusOK {
			t.Errorf("a lookup, beside calls that wait: %d %s", w.Code, w.Body)
		}
		clients.Wait()
		time.Sleep(2 * time.Hour)
		if w := f.call("GET /v1/ready"); w.Code != http.StatusOK {
			t.Errorf("once the disk is back: %d %s", w.Code, w.Body)
		}
	})
}

// ageing is a node whose clock runs, and which announces nothing.
type ageing struct {
	*fake
	started time.Time
}

func (a ageing) Standing() (peer.Standing, clock.Time) {
	return a.standing, clock.Time{Mono: time.Since(a.started)}
}

func TestALongPollLearnsThatANodeWhoseTickHangsIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := newFake(), time.Now()
		f.standing.HeardUntil = 4 * time.Second
		f.handler = New(genesis.Defaults(), ageing{f, began}, f.local)
		var first client.Changes
		if err := json.Unmarshal(f.call("GET /v1/changes").Body.Bytes(), &first); err != nil || first.Stale {
			t.Fatal(first, err)
		}
		got := f.call("GET /v1/changes?wait=30s&cursor=" + first.Cursor).Body.String()
		if took := time.Since(began); took > 5*time.Second || !strings.Contains(got, `"stale":true`) {
			t.Errorf("after %v: %s", took, got)
		}
	})
}

// cutOff is a node that gets no receipts.
type cutOff struct{ *fake }

func (c cutOff) With(use func(clock.Time, peer.Machine)) { use(clock.Time{}, unsaved{}) }

func (cutOff) AwaitDurable(context.Context, peer.Mark) error { return nil }

type unsaved struct{ machine }

func (unsaved) Observe(clock.Time, evidence.Item, []byte) (uint64, error) { return 7, nil }

func (unsaved) Report(evidence.Item, uint64) (peer.Report, bool) {
	return peer.Report{State: peer.Pending, Epoch: 7}, true
}

func TestWaitsForReceiptsLeaveRoomForMail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.handler = New(genesis.Defaults(), cutOff{f}, f.local)
		var clients sync.WaitGroup
		var refused atomic.Int64
		for range maxRequests + 1 {
			clients.Go(func() {
				if w := f.call("POST /v1/observations?wait=saved " + observeA); !strings.Contains(w.Body.String(), `"state":"pending"`) {
					refused.Add(1)
				}
			})
			synctest.Wait()
		}
		if w := f.call(`POST /v1/mail {"keys": []}`); w.Code != http.StatusOK {
			t.Errorf("mail, beside calls that wait for receipts: %d %s", w.Code, w.Body)
		}
		if clients.Wait(); refused.Load() > 0 {
			t.Errorf("%d observations were refused", refused.Load())
		}
	})
}

// How long a request has waited in its socket is among those values.
func TestACallKeepsItsRequestsValuesAndEndsOnlyWithTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type key struct{}
		serving, stop := context.WithCancelCause(t.Context())
		ctx, leave := context.WithCancel(context.WithValue(BaseContext(serving), key{}, "kept"))
		leave()
		time.AfterFunc(time.Second, func() { stop(http.ErrServerClosed) })
		s := &server{calls: callCounts{maxWaiting: maxRequests}}
		value, err := s.call(route{handle: func(_ *server, r *http.Request) (any, error) {
			<-r.Context().Done()
			return r.Context().Value(key{}), context.Cause(r.Context())
		}}, new(http.Request).WithContext(ctx))
		if value != "kept" || err != http.ErrServerClosed {
			t.Errorf("the value is %v, and the call ended with %v", value, err)
		}
	})
}
