package genesis

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func example() *Genesis {
	g := Defaults()
	g.Schemes = []string{"stamp", "claim"}
	g.Start, g.Quorum, g.Protocol = time.Unix(1e9, 0).UTC(), 2, 2
	g.Sources, g.Authorities = []sig.PublicKey{{1}}, []sig.PublicKey{{2}, {3}, {4}}
	return g
}

func TestEpochBoundaries(t *testing.T) {
	g := example()
	for epoch := uint64(1); epoch < 4; epoch++ {
		if start := g.StartOf(epoch); g.EpochAt(start) != epoch || g.EpochAt(start.Add(-1)) != epoch-1 {
			t.Errorf("epoch %d does not begin at %v", epoch, start)
		}
	}
}

func TestValidateRefuses(t *testing.T) {
	for want, change := range map[string]func(*Genesis){
		"quorum is 1":        func(g *Genesis) { g.Quorum = 1 },
		"named twice":        func(g *Genesis) { g.Authorities[1] = g.Authorities[0] },
		"needs a source":     func(g *Genesis) { g.Sources = nil },
		"needs two sources":  func(g *Genesis) { g.Distrusts = OneSource },
		"distrusted parties": func(g *Genesis) { g.Distrusts = Anyone + 1 },
		"unknown scheme":     func(g *Genesis) { g.Schemes = []string{"dkim"} },
		"epoch is 0s":        func(g *Genesis) { g.Epoch = 0 },
		"year 1":             func(g *Genesis) { g.Start = time.Time{} },
	} {
		g := example()
		change(g)
		if err := g.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestIDAndFileCoverEveryField(t *testing.T) {
	original := example()
	original.FirstRoster[0], original.Distrusts = 1, AnyClaims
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
	if _, err := Decode(bytes.Replace(original.Encode(), []byte(`"quorum": 2`), []byte(`"quorum": 3`), 1)); err == nil {
		t.Error("an edited file was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if g, err := Decode(data); err == nil {
			if again, err := Decode(g.Encode()); err != nil || again.ID() != g.ID() {
				t.Errorf("did not survive encoding: %v", err)
			}
		}
	})
}
