package scene

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestEveryKindHasAPurpose(t *testing.T) {
	for kind := wire.Kind(1); kind < wire.Kinds; kind++ {
		_, shared := purposes[kind]
		if _, found := purposeInPlane(wire.Message{Kind: kind}); kind.Known() && found == shared {
			t.Errorf("%q has none, or two", kind)
		}
	}
}

func TestAKindWithoutAPurposeIsFatal(t *testing.T) {
	delete(purposes, wire.Vote)
	defer func() {
		if purposes[wire.Vote] = Votes; recover() == nil {
			t.Error("it passed")
		}
	}()
	NewTraffic(nil, nil).Passes(0, 1, wire.Message{Kind: wire.Vote})
}

func TestARuleTakesWhatAllItsMatchersPick(t *testing.T) {
	traffic := NewTraffic(nil, nil)
	lost, rest := traffic.Drop(Reports, To(1)), traffic.Watch()
	traffic.Drop(Votes)
	retry := wire.Message{Kind: wire.Ask, Body: []byte("four")}
	if traffic.Passes(0, 1, retry) || !traffic.Passes(0, 2, retry) || !traffic.Passes(0, 1, wire.Message{Kind: wire.Level}) {
		t.Error("the wrong messages were lost")
	}
	if lost.Lift(); !traffic.Passes(0, 1, retry) || lost.Count != 1 || rest.Count != 3 || rest.Bytes != 8 {
		t.Errorf("%d were lost, and %d passed, with %d bytes", lost.Count, rest.Count, rest.Bytes)
	}
	if idle := traffic.Idle(); len(idle) != 1 || !strings.HasPrefix(idle[0], "scene_test.go:") {
		t.Errorf("the idle rules are %v", idle)
	}
}

func TestWhatIsKeptBackArrivesInOrder(t *testing.T) {
	var now time.Duration
	var arrived []roster.ID
	traffic := NewTraffic(
		func() time.Duration { return now },
		func(from, _ roster.ID, _ wire.Message) { arrived = append(arrived, from) },
	)
	held := traffic.Hold(From(0, 1))
	traffic.Delay(3*time.Second, From(2, 3))
	for from := range roster.ID(4) {
		traffic.Passes(from, 9, wire.Message{Kind: wire.Vote})
		now += time.Second
	}
	for _, want := range [][]roster.ID{nil, {2}, {2, 3}} {
		if traffic.Tick(); !slices.Equal(arrived, want) {
			t.Errorf("at %v, those of %v have arrived, want %v", now, arrived, want)
		}
		now += time.Second
	}
	if held.Release(); !slices.Equal(arrived, []roster.ID{2, 3, 0, 1}) {
		t.Errorf("in the end, those of %v have arrived", arrived)
	}
}
