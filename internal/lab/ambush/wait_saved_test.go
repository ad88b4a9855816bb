package ambush

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/api"
	"tallyfold.org/tallyfold/internal/node/remember"
)

// townNode puts the real API in front of a town's peer 0. It has only what an observation needs.
type townNode struct {
	api.Node
	w *world
}

func (n townNode) Standing() (peer.Standing, clock.Time)   { return n.w.peers[0].Standing(), n.w.now(0) }
func (n townNode) List() *list.List                        { return n.w.peers[0].List() }
func (n townNode) Policy() *genesis.Policy                 { return n.w.Policy() }
func (n townNode) Allowed([]byte) bool                     { return false }
func (n townNode) With(use func(clock.Time, peer.Machine)) { use(n.w.now(0), n.w.peers[0].Machine) }
func (n townNode) AwaitDurable(context.Context, peer.Mark) error {
	n.w.run(time.Second)
	return nil
}

// A relay had a message in epoch 1, and has it again in epoch 2, when it is cut off from every other peer.
// Only the new report counts in epoch 3, and no member has it.
func TestWaitSavedWaitsForThisReport(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	item := w.claimAt(0)
	w.save(item, 0)
	w.run(25*time.Second - w.elapsed)
	w.parted = func(a, _ roster.ID) bool { return a == 0 }
	w.relink()

	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // A right answer would take 30 s, and be "pending".
	defer cancel()
	body := fmt.Sprintf(`{"observations": [{"fingerprint": "%x", "scheme": "claim"}]}`, item.Fingerprint())
	answer := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/observations?wait=saved", strings.NewReader(body))
	api.New(w.Genesis, townNode{w: w}, api.Local{Past: remember.New(t.TempDir(), remember.DefaultBudgetBytes)}).ServeHTTP(answer, request)
	var got client.Results
	_ = json.Unmarshal(answer.Body.Bytes(), &got)
	if len(got.Results) == 1 && got.Results[0].State == peer.Saved {
		w.run(45*time.Second - w.elapsed)
		t.Errorf("a peer with no links answered %q for a new observation of epoch %d. The holders of epoch 3 are %v",
			got.Results[0].State, got.Results[0].ReportEpoch, townHolders(w.tally(1, item, 3)))
	} else if ctx.Err() == nil && len(got.Results) == 0 {
		t.Fatalf("setting up: %d %s", answer.Code, answer.Body)
	}
}

// Epochs are 10 s, the burst is spent, and 400 other claims come each second. A batch is sent again after each 429.
func TestALargeBatchThatIsSentAgainIsAcceptedInTheEnd(t *testing.T) {
	w := newTown(t, 5, 10*time.Second)
	w.parted = func(a, _ roster.ID) bool { return a == 0 } // The network plays no part.
	w.relink()
	handler := api.New(w.Genesis, townNode{w: w}, api.Local{Past: remember.New(t.TempDir(), remember.DefaultBudgetBytes)})
	batch := func(size int) string {
		observations := make([]string, size)
		for i := range observations {
			w.items++
			observations[i] = fmt.Sprintf(`{"fingerprint": "%040x", "scheme": "claim"}`, w.items)
		}
		return `{"observations": [` + strings.Join(observations, ",") + `]}`
	}
	post := func(body string) int {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/v1/observations?wait=none", strings.NewReader(body)))
		return answer.Code
	}
	post(batch(10_000))
	large, code := batch(10_000), 0
	for try := 0; try < 35 && code != http.StatusOK; try++ {
		w.run(time.Second)
		if others := post(batch(400)); others != http.StatusOK {
			t.Fatalf("the other claims get %d", others)
		}
		code = post(large)
	}
	if code != http.StatusOK {
		t.Errorf("after three epochs the batch still gets %d", code)
	}
	if repeated, fresh := post(large), post(batch(1000)); repeated != http.StatusOK || fresh != http.StatusTooManyRequests {
		t.Errorf("with the rate spent, a repeat gets %d and a new batch %d", repeated, fresh)
	}
}
