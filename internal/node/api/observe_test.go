package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// savedIn is a peer whose one report is saved, and dated in an epoch.
type savedIn struct {
	peer.Machine
	dated uint64
}

func (m savedIn) Report(_ evidence.Item, epoch uint64) (peer.Report, bool) {
	return peer.Report{State: peer.Saved, Epoch: m.dated}, m.dated <= epoch && epoch < m.dated+rules.Hold
}

func TestASightingIsSavedOnlyByAReportThatCountsInAllItsEpochs(t *testing.T) {
	for dated, want := range map[uint64]string{6: peer.Pending, 7: peer.Saved, 8: peer.Pending} {
		if got := new(server).stateOf(savedIn{dated: dated}, &sighting{epoch: 7}); got != want {
			t.Errorf("with a saved report of epoch %d, a sighting of epoch 7 is %s", dated, got)
		}
	}
}

// A call came in one epoch, and the peer got to it in a later one.
func TestAClaimThatWaitedAcrossAnEpochsEndIsSavedByTheReportOfItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := rulestest.New(4).Genesis
		for dated, waited := range map[uint64]time.Duration{7: time.Second / 10, 6: 2 * time.Second, 5: g.Epoch + 2*time.Second} {
			o := &sighting{came: time.Now().Add(-waited), epoch: 7}
			if _, err := o.giveTo(new(dating), clock.Time{Wall: g.StartOf(7).Add(time.Second)}); err != nil {
				t.Fatal(err)
			}
			for has, want := range map[uint64]string{dated: peer.Saved, dated - 1: peer.Pending} {
				if got := (&server{genesis: g}).stateOf(savedIn{dated: has}, o); got != want {
					t.Errorf("with a saved report of epoch %d, a claim of epoch %d is %s", has, dated, got)
				}
			}
		}
	})
}

type wrongClock struct {
	peer.Machine
	held int
}

func (w *wrongClock) Observe(clock.Time, evidence.Item, []byte) (uint64, error) {
	w.held++
	return 0, peer.ErrHeld
}

func (*wrongClock) Screen(clock.Time, []evidence.Item, int) error { return nil }

type wrongClockNode struct {
	*fake
	machine *wrongClock
}

func (n wrongClockNode) With(use func(clock.Time, peer.Machine)) { use(clock.Time{}, n.machine) }

func TestABatchIsRefusedUnderAWrongClockAndAllOfItIsHeld(t *testing.T) {
	m, sightings := &wrongClock{}, make([]sighting, 2*observationsPerTurn)
	s := &server{node: wrongClockNode{newFake(), m}}
	if _, err := s.submit(sightings, client.WaitDisk); !errors.Is(err, peer.ErrNoEpoch) || m.held != len(sightings) {
		t.Errorf("the peer was given %d of %d, and the error is %v", m.held, len(sightings), err)
	}
}

// savedFrom is a peer whose report of epoch 6 is saved only from some epoch on: before that, another roster version counts it.
type savedFrom struct {
	peer.Machine
	epoch uint64
}

func (m savedFrom) Report(_ evidence.Item, epoch uint64) (peer.Report, bool) {
	if epoch < m.epoch {
		return peer.Report{State: peer.Pending, Epoch: 6}, true
	}
	return peer.Report{State: peer.Saved, Epoch: 6}, true
}

func TestALateStampIsSavedOnlyOnceItIsForItsOwnEpochToo(t *testing.T) {
	n := rulestest.New(4)
	stamp := &sighting{item: rulestest.Item(1), epoch: 7}
	stamp.Evidence = n.Report(stamp.item, 0, 6).Evidence
	for from, want := range map[uint64]string{6: peer.Saved, 7: peer.Pending} {
		if got := (&server{genesis: n.Genesis}).stateOf(savedFrom{epoch: from}, stamp); got != want {
			t.Errorf("saved from epoch %d on, it is %s", from, got)
		}
	}
}

// retiring is a peer that has saved source 0's stamp of epoch 6, and knows that epoch 7 takes only source 1's.
type retiring struct {
	peer.Machine
	next   *roster.Roster
	held   evidence.Report
	second string // the state of its report for epoch 7
}

func (m retiring) Roster(version uint64) *roster.Roster {
	if version == 0 {
		return m.next
	}
	return nil
}

func (m retiring) Report(_ evidence.Item, epoch uint64) (peer.Report, bool) {
	if epoch == 6 || m.second == "the first again" {
		return peer.Report{Report: m.held, State: peer.Saved, Epoch: 6}, true
	}
	return peer.Report{State: m.second, Epoch: 6}, m.second != ""
}

func TestAStampIsNotSavedByOneOfASourceThatRetires(t *testing.T) {
	n := rulestest.New(4)
	source := n.Source()
	source.Index, source.Key = 1, sig.FromSeed([32]byte{1})
	next := n.Next(7, func(d *roster.Draft) { d.ChangePolicy(n.Genesis).Sources = []sig.PublicKey{{}, source.Key.Public()} })
	stamp := &sighting{item: rulestest.Item(1), epoch: 6}
	stamp.Evidence = source.Stamp(n.Network, stamp.item.Fingerprint(), 0, n.Genesis.StartOf(6))
	for second, want := range map[string]string{"": peer.Pending, "the first again": peer.Pending, peer.Pending: peer.Pending, peer.Saved: peer.Saved} {
		m := retiring{next: next.Roster, held: n.Report(stamp.item, 0, 6), second: second}
		if got := (&server{genesis: n.Genesis}).stateOf(m, stamp); got != want {
			t.Errorf("its report for the next epoch is %q, and it is %s", second, got)
		}
	}
}

// twoSources is a peer that has saved an item's stamp from source 0.
type twoSources struct {
	retiring
	pending []int
}

func (m twoSources) Report(evidence.Item, uint64) (peer.Report, bool) {
	return peer.Report{Report: m.held, State: peer.Saved, Epoch: 6, PendingSources: m.pending}, true
}

func TestAStampIsNotSavedByAnotherSourcesReceipt(t *testing.T) {
	n := rulestest.NewDistrustful(sigtest.Backend{}, 4)
	stamp := &sighting{item: rulestest.Item(1), epoch: 6}
	stamp.Evidence = n.StampBy(1, stamp.item, 0, 6).Evidence
	for want, pending := range map[string][]int{peer.Pending: {1}, peer.Saved: nil} {
		m := twoSources{retiring{next: n.Roster, held: n.Report(stamp.item, 0, 6)}, pending}
		if got := (&server{genesis: n.Genesis}).stateOf(m, stamp); got != want {
			t.Errorf("with the sources %v pending, it is %s", pending, got)
		}
	}
}

type full struct{ peer.Machine }

func (full) Screen(clock.Time, []evidence.Item, int) error { return &peer.Refusal{Delay: time.Second} }

type fullNode struct{ *fake }

func (fullNode) With(use func(clock.Time, peer.Machine)) { use(clock.Time{}, full{}) }

// postToFullNode returns a function that sends a batch of so many stamps.
func postToFullNode(tb testing.TB, stamps int) func(client.Wait) {
	body, _ := json.Marshal(map[string]any{"observations": lo.Times(stamps, func(i int) client.Observation {
		return client.Observation{Fingerprint: fmt.Sprintf("%040x", i), Scheme: "stamp", Evidence: make([]byte, evidence.Bytes)}
	})})
	s := &server{node: fullNode{newFake()}, calls: callCounts{maxWaiting: maxRequests}}
	return func(wait client.Wait) {
		if _, err := s.observe(httptest.NewRequest("POST", "/?wait="+string(wait), bytes.NewReader(body))); !errors.Is(err, peer.ErrFull) {
			tb.Fatal(err)
		}
	}
}

func TestARefusalIsKeptBackUnlessTheCallerWantsNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[client.Wait]time.Duration{client.WaitDisk: time.Second, client.WaitNone: 0} {
			began := time.Now()
			if postToFullNode(t, 2)(wait); time.Since(began) != want {
				t.Errorf("with wait=%s it took %v", wait, time.Since(began))
			}
		}
	})
}

func BenchmarkARefusedObservation(b *testing.B) {
	const stamps = 500
	post := postToFullNode(b, stamps)
	for b.Loop() {
		post(client.WaitNone)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*stamps), "ns/op")
}

// dating notes how long the sightings that it is given have waited.
type dating struct {
	peer.Machine
	waits []time.Duration
}

func (d *dating) Observe(now clock.Time, item evidence.Item, proof []byte) (uint64, error) {
	return d.ObserveLate(now, item, proof, 0)
}

func (d *dating) ObserveLate(_ clock.Time, _ evidence.Item, _ []byte, waited time.Duration) (uint64, error) {
	d.waits = append(d.waits, waited)
	return 1, nil
}

func TestASlowNodeDatesASightingByItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(dating)
		for _, o := range []sighting{{}, {came: time.Now()}, {came: time.Now().Add(-3 * time.Second)}} {
			_, _ = o.giveTo(m, clock.Time{})
		}
		if want := []time.Duration{0, 0, 3 * time.Second}; !slices.Equal(m.waits, want) {
			t.Errorf("they waited for %v, and not %v", m.waits, want)
		}
	})
}

// slowNode takes three seconds to get to each call.
type slowNode struct{ *fake }

func (n slowNode) With(use func(clock.Time, peer.Machine)) {
	time.Sleep(3 * time.Second)
	n.fake.With(use)
}

func TestACallThatWaitsForASlowNodeIsDatedByItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.handler = New(genesis.Defaults(), slowNode{f}, f.local)
		if w := f.call(`POST /v1/observations {"observations": [{"fingerprint": "$C", "scheme": "claim"}]}`); w.Code != http.StatusOK || f.waited < 3*time.Second {
			t.Errorf("the peer was told of a wait of %v, and the answer is %d: %s", f.waited, w.Code, w.Body)
		}
	})
}
