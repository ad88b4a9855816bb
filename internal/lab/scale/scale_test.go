package scale_test

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scale"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// TestStories is docs/scale.md in small: 15,000 peers are sampled, have lanes of two hops, and have panels.
func TestStories(t *testing.T) {
	for _, tc := range []struct {
		focus         scale.Focus
		items, epochs int
		due           []scale.Kind
		roles         []scale.Role
	}{
		{scale.Whole, 1000, 3, []scale.Kind{scale.Popular, scale.Hot, scale.Turning, scale.Evasive}, []scale.Role{scale.Ordinary, scale.HotMember}},
		{scale.Courts, 30, 2, []scale.Kind{scale.Popular}, []scale.Role{scale.Panellist, scale.PanelEditor, scale.Juror, scale.Editor}},
	} {
		if testing.Short() && tc.focus != scale.Courts {
			continue
		}
		t.Run(string(tc.focus), func(t *testing.T) {
			story := scale.Story{Focus: tc.focus, Peers: 15_000, Epoch: 40 * time.Second, Epochs: tc.epochs, Items: tc.items, Fakes: 400}
			r, err := scale.Run(t.Context(), story, scale.Options{Slice: 3, Reach: scale.WideArea, Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			if err := r.Err(); err != nil {
				t.Error(err)
			}
			for _, kind := range tc.due {
				if o := r.Outcomes[kind]; o == nil || o.Due == 0 {
					t.Errorf("no %s item was judged: %+v", kind, o)
				}
			}
			for _, role := range tc.roles {
				if l := r.Loads[1].ByRole[role]; !(l.KB > 0 && l.CPUPercent > 0) {
					t.Errorf("%s: the load is %+v", role, l)
				}
			}
		})
	}
}

// TestASliceScalesBack holds the scaling to account: a part of the committees must tell what all of them do.
func TestASliceScalesBack(t *testing.T) {
	w, err := workload.New("sampled", workload.Options{Nodes: 400, Epoch: 20 * time.Second, Epochs: 2, Rate: 2, Liars: new(0.0), Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	replay := func(slice int) scale.Load {
		next, stop := w.Lines()
		defer stop()
		r, err := scale.Replay(t.Context(), w.Header, next, scale.Options{Slice: slice, Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		return r.Loads[1].ByRole[scale.Ordinary]
	}
	whole, part := replay(w.Header.Nodes), replay(8)
	if ratio := part.KB / whole.KB; !(ratio > 0.75 && ratio < 1.25) {
		t.Errorf("a slice gives %.1f kB/s, and the whole network %.1f", part.KB, whole.KB)
	}
}

func TestABrokenPromiseIsAnError(t *testing.T) {
	for want, o := range map[string]scale.Outcome{"1 were missed": {Missed: 1}, "1 wrongly": {Framed: 1}, "1 miscounted": {Miscounted: 1}} {
		r := scale.Result{Outcomes: map[scale.Kind]*scale.Outcome{scale.Popular: &o}}
		if err := r.Err(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, want %q in it", o, err, want)
		}
	}
}
