package workload

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

func named(t *testing.T, name string, o Options) *Workload {
	t.Helper()
	w, err := New(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func linesOf(t *testing.T, w *Workload) (lines []trace.Line) {
	t.Helper()
	if err := w.Generate(func(l trace.Line) error { lines = append(lines, l); return nil }); err != nil {
		t.Fatal(err)
	}
	return lines
}

// The writer validates every line, so this also shows that the traces are well formed.
func TestEveryWorkloadRepeatsAtEverySize(t *testing.T) {
	none, half := 0.0, 0.5
	for _, name := range Names() {
		for _, o := range []Options{
			{Nodes: minNodes}, {Nodes: 12, Epochs: 1}, {Nodes: 50, Rate: 1, Liars: &none},
			{Nodes: 200, Rate: 0.2, Liars: &half, Scheme: "claim"}, {Nodes: 1200, Rate: 0.02},
		} {
			if strings.HasPrefix(name, "junk") {
				o.Epoch = time.Second // The junk does not shrink with the rate.
			}
			var first, second, other bytes.Buffer
			for _, out := range []*bytes.Buffer{&first, &second, &other} {
				if out == &other {
					o.Seed++
				}
				if err := named(t, name, o).WriteTrace(out); err != nil {
					t.Fatalf("%s %+v: %v", name, o, err)
				}
			}
			if !bytes.Equal(first.Bytes(), second.Bytes()) || bytes.Equal(first.Bytes(), other.Bytes()) {
				t.Errorf("%s %+v: the trace must depend on the seed, and only on it", name, o)
			}
		}
	}
}

func TestSteadyHasItsShape(t *testing.T) {
	w := named(t, "steady", Options{Nodes: 300, Seed: 1})
	perPeer, holders := make([]float64, 300), map[string]int{}
	firstEpoch, crossing, total := map[string]int{}, map[string]bool{}, 0.0
	for _, l := range linesOf(t, w) {
		epoch := int(l.T / w.Header.Epoch)
		if holders[l.Deliver] == 0 {
			firstEpoch[l.Deliver] = epoch
		} else if firstEpoch[l.Deliver] != epoch {
			crossing[l.Deliver] = true
		}
		for _, peer := range l.To {
			perPeer[peer]++
			holders[l.Deliver]++
			total++
		}
	}
	sized := map[int]float64{}
	for _, n := range holders {
		sized[n]++
	}
	slices.Sort(perPeer)
	for _, tc := range []struct {
		what           string
		got, low, high float64
	}{
		{"deliveries a second to a peer", total / 300 / 80, 13.7, 14.3},
		{"share of mail in campaigns", 1 - sized[1]/total, 0.18, 0.22},
		{"the giant over the mean", perPeer[299] / (total / 300), 25, 31},
		{"the next largest over the smallest", perPeer[298] / perPeer[0], 40, 80},
		{"campaigns one short of the threshold", sized[3], 500, math.Inf(1)},
		{"campaigns just popular", sized[5], 500, math.Inf(1)},
		{"campaigns across an epoch boundary", float64(len(crossing)), 500, math.Inf(1)},
	} {
		if tc.got < tc.low || tc.got > tc.high {
			t.Errorf("%s = %.3f, want %v to %v", tc.what, tc.got, tc.low, tc.high)
		}
	}
}

func TestScriptsLeaveTheMailAlone(t *testing.T) {
	share := third
	o := Options{Nodes: 30, Rate: 2, Liars: &share}
	deliveries := func(name string) []trace.Line {
		return slices.DeleteFunc(linesOf(t, named(t, name, o)), func(l trace.Line) bool { return l.Deliver == "" })
	}
	same := func(a, b trace.Line) bool { return a.T == b.T && a.Deliver == b.Deliver && slices.Equal(a.To, b.To) }
	if !slices.EqualFunc(deliveries("steady"), deliveries("siege"), same) {
		t.Error("siege's mail differs from steady's")
	}
}

func TestJunkHasItsShape(t *testing.T) {
	for _, tc := range []struct {
		name    string
		perLiar float64
		victims int
	}{{"junk", 33, 0}, {"junk-hoarded", 33, 0}, {"junk-aimed", 33, 0}, {"junk-paced", 14, 0}, {"junk-victims", 33, 1}} {
		o := Options{Nodes: 30, Rate: 1}
		w, ordinary, toLiars := named(t, tc.name, o), map[string]bool{}, 0.0
		for _, l := range linesOf(t, named(t, "siege", o)) {
			ordinary[l.Deliver] = true
		}
		for _, l := range linesOf(t, w) {
			if ordinary[l.Deliver] {
				continue
			}
			honest := without(l.To, w.Header.Liars)
			if toLiars += float64(len(l.To) - len(honest)); len(l.To) != 4 || len(honest) != tc.victims {
				t.Fatalf("%s: %+v should reach 4 peers, %d of them honest", tc.name, l, tc.victims)
			}
		}
		if got := toLiars / 10 / 80; math.Abs(got-tc.perLiar) > 0.1 {
			t.Errorf("%s: each liar gets %.1f items a second, want %v", tc.name, got, tc.perLiar)
		}
	}
}

func TestHostileHasEverythingAndIsMostlyChecked(t *testing.T) {
	w := named(t, "hostile", Options{Nodes: 200, Rate: 0.5})
	world, seen := newWorld(w.Header), map[string]bool{}
	beyond, since, isBeyond := 0.0, 0.0, false
	for _, l := range linesOf(t, w) {
		seen[l.Attack+l.Fault] = true
		if l.Fault == "" {
			continue
		}
		if isBeyond {
			beyond += l.T - since
		}
		lost := 0
		if l.Fault == trace.Partition {
			lost = len(without(l.Sides[0], world.Liars))
		} else if l.Fault == trace.Kill || l.Fault == trace.Pause {
			lost = len(without(l.Peers, world.Liars))
		}
		since, isBeyond = l.T, 100*(lost+len(world.Liars)) > checkedPercent*world.Nodes
	}
	for _, name := range slices.Concat(trace.Attacks(), trace.Faults()) {
		if !seen[name] {
			t.Errorf("there is no %s", name)
		}
	}
	if beyond == 0 || beyond > world.end/10 {
		t.Errorf("%.1f s of %.0f are beyond 38%%, want some but under a tenth", beyond, world.end)
	}
}

func TestRandomTracesAreWellFormedAndOfEveryKind(t *testing.T) {
	kinds := map[string]int{}
	for seed := range uint64(500) {
		w := Random(seed)
		h, sizes := w.Header, w.Header.Sizes()
		if err := errors.Join(w.WriteTrace(io.Discard), sizes.Validate(h.Nodes)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for kind, is := range map[string]bool{
			"claim": len(h.Schemes) > 0, "sampled": sizes.RatePPM < 1e6, "several juries": sizes.Juries > 1,
			"several hops": sizes.Hops > 1 && sizes.Links < h.Nodes-1,
		} {
			if is {
				kinds[kind]++
			}
		}
	}
	if len(kinds) < 4 || slices.Min(slices.Collect(maps.Values(kinds))) < 40 {
		t.Errorf("some kind of network is rare among 500 seeds: %v", kinds)
	}
}

func TestSampledHasAFifthReport(t *testing.T) {
	for _, nodes := range []int{minNodes, 12, 50, 100, 200, 1000, 5000} {
		sizes := named(t, "sampled", Options{Nodes: nodes}).Header.Sizes()
		if err := sizes.Validate(nodes); err != nil || nodes >= 200 && sizes.RatePPM != 200_000 {
			t.Errorf("%d nodes have %+v: %v", nodes, sizes, err)
		}
	}
}

// Regression tests and the journal name seeds, which mean nothing once their traces change.
func TestKnownSeedsKeepTheirTraces(t *testing.T) {
	sum := sha256.New()
	for seed := range uint64(200) {
		for _, l := range linesOf(t, Basic(seed)) {
			fmt.Fprintln(sum, l.T, l.Deliver, l.To, l.Attack, l.Item, l.Count, l.Shared, l.Victims, l.By, l.Fault, l.Peers, l.Sides)
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "8a1f7d683024ff0f" {
		t.Errorf("the traces hash to %s; add what is new to Random, and not to Basic", got)
	}
}

func TestRefusals(t *testing.T) {
	most := 0.9
	for _, tc := range []struct {
		name string
		o    Options
		want string
	}{
		{"stedy", Options{}, "choose one of steady"},
		{"steady", Options{Nodes: 3}, "from 6"},
		{"steady", Options{Liars: &most}, "share of liars"},
		{"steady", Options{Rate: -1}, "rate"},
		{"steady", Options{Popular: 0.1, Rare: 0.2}, "rare < popular"},
		{"steady", Options{Scheme: "oath"}, "one of stamp"},
	} {
		if _, err := New(tc.name, tc.o); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%s %+v: got %v, want an error with %q", tc.name, tc.o, err, tc.want)
		}
	}
}

func TestAShareIsItsPartOfTheWholeTrace(t *testing.T) {
	share := trace.Share{Machine: 1, Of: 3}
	for _, name := range Names() {
		var parts [2][]trace.Line
		for i, printed := range []trace.Share{{}, share} {
			w, err := New(name, Options{Nodes: 24, Epochs: 2, Rate: 2, Junk: 2, Share: printed})
			if err != nil {
				t.Fatal(err)
			}
			_ = w.Generate(func(line trace.Line) error { // Its only errors are ours.
				if part, needed := share.Part(line); needed || printed == share {
					parts[i] = append(parts[i], part)
				}
				return nil
			})
		}
		if len(parts[0]) == 0 || !reflect.DeepEqual(parts[0], parts[1]) {
			t.Errorf("%s: the machine needs %d lines, and its share has %d, or others", name, len(parts[0]), len(parts[1]))
		}
	}
}
