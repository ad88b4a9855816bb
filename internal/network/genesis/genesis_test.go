package genesis

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func example(n int) *Genesis {
	g := Defaults(n, 0, 0)
	g.Start, g.Quorum = time.Unix(1e9, 0).UTC(), 2
	g.Sources, g.Authorities = []sig.PublicKey{{1}}, []sig.PublicKey{{2}, {3}, {4}}
	return g
}

func TestDefaultsMatchTheDesign(t *testing.T) {
	for n, want := range map[int][5]int{1000: {4, 21, 1, 160, 2}, 400_000: {1201, 40, 3, 320, 3}} {
		g := example(n)
		if got := [5]int{g.Threshold(n), g.CommitteeSize, g.Hops, g.JurySize, g.Hold}; got != want || g.Validate(n) != nil {
			t.Errorf("%d peers: threshold, committee, hops, jury and hold are %v, want %v (%v)", n, got, want, g.Validate(n))
		}
	}
	if got := example(400_000).BaseCutoff(400_000); got != 32.0/1334 {
		t.Errorf("the base cutoff at 400,000 is %v", got)
	}
	for n := 5; n <= 1000; n++ {
		if g := example(n); g.Threshold(n) != 4 || g.BaseCutoff(n) != 1 || g.Validate(n) != nil {
			t.Errorf("%d peers: threshold %d, cutoff %v, %v", n, g.Threshold(n), g.BaseCutoff(n), g.Validate(n))
		}
	}
}

func TestEpochBoundaries(t *testing.T) {
	g := example(1000)
	for epoch := uint64(1); epoch < 4; epoch++ {
		if start := g.StartOf(epoch); g.EpochAt(start) != epoch || g.EpochAt(start.Add(-1)) != epoch-1 {
			t.Errorf("epoch %d does not begin at %v", epoch, start)
		}
	}
}

func TestValidateRefuses(t *testing.T) {
	for want, change := range map[string]func(*Genesis){
		"one holder":     func(g *Genesis) { g.PopularPPM, g.RarePPM = 1666, 100 },
		"lower it":       func(g *Genesis) { g.RarePPM = 3001 },
		"quorum is 1":    func(g *Genesis) { g.Quorum = 1 },
		"named twice":    func(g *Genesis) { g.Authorities[1] = g.Authorities[0] },
		"needs a source": func(g *Genesis) { g.Sources = nil },
		"unknown scheme": func(g *Genesis) { g.Schemes = []string{"rumour"} },
		"epoch is 0s":    func(g *Genesis) { g.Epoch = 0 },
		"year 1":         func(g *Genesis) { g.Start = time.Time{} },
	} {
		g := example(1000)
		change(g)
		if err := g.Validate(1000); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestIDAndFileCoverEveryField(t *testing.T) {
	original := example(1000)
	original.FirstRoster[0], original.Panels = 1, 2
	if decoded, err := Decode(original.Encode()); err != nil || !reflect.DeepEqual(decoded, original) {
		t.Errorf("decoded %+v, %v", decoded, err)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Genesis]()) {
		g := *original
		reflect.ValueOf(&g).Elem().FieldByIndex(field.Index).SetZero()
		if g.ID() == original.ID() {
			t.Errorf("the id ignores %s", field.Name)
		}
	}
	if _, err := Decode(bytes.Replace(original.Encode(), []byte(`"retain": 3`), []byte(`"retain": 4`), 1)); err == nil {
		t.Error("an edited file was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example(1000).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if g, err := Decode(data); err == nil {
			if again, err := Decode(g.Encode()); err != nil || again.ID() != g.ID() {
				t.Errorf("did not survive encoding: %v", err)
			}
		}
	})
}
