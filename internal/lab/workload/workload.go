// Package workload makes the lab's built-in traces.
//
// Every workload is the same steady stream of mail with a script of attacks
// and faults on top. A trace depends only on its name and Options, and the
// mail does not depend on the script, so two workloads with one seed and the
// same share of liars can be compared line for line.
package workload

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// Defaults of Options.
const (
	DefaultNodes = 100
	DefaultEpoch = 20 * time.Second
	DefaultRate  = 14 // 50,000 messages an hour.
	DefaultJunk  = 33 // The brief's 10,000 items in an epoch of five minutes.
)

// minNodes leaves room for a campaign on each side of the threshold.
const minNodes = 6

// Options sizes a workload. A zero field takes the workload's default.
type Options struct {
	Nodes         int
	Epoch         time.Duration
	Window        time.Duration
	Epochs        int
	Seed          uint64
	Popular, Rare float64  // Shares of the honest peers.
	Rate          float64  // Deliveries a second to the average peer.
	Junk          float64  // Items a second to each liar, in the junk workloads.
	Fakes         float64  // Made-up items a second from each liar that floods.
	Trust         string   // As in trace.Header.
	Liars         *float64 // A share of all peers.
	Scheme        string
	Sizes         map[string]int // As trace.Header.CustomSizes.
	Share         trace.Share    // One machine's, or the whole.
	Like          int            // The peers of a larger network, whose shape and load this one takes.
	As            string         // Whose load that is: AsOrdinary or AsJuror.
}

// Workload is a trace that has yet to be generated.
type Workload struct {
	Header trace.Header

	rate, junk, fakes float64
	like              *likeness
	script            func(*script)
}

// New returns the built-in workload of that name.
func New(name string, o Options) (*Workload, error) {
	for _, s := range scenarios {
		if s.name == name {
			return s.sized(o)
		}
	}
	return nil, fmt.Errorf("there is no workload %q; choose one of %s", name, strings.Join(Names(), ", "))
}

// Thresholds fills in whichever of popular and rare is zero. Below 1,000 peers
// the defaults are raised, so that they mean as many holders as at 1,000.
func Thresholds(nodes int, popular, rare float64) (float64, float64) {
	const rareToPopular = 2.0 / 5
	if popular == 0 {
		size := float64(min(nodes, 1000))
		return 5 / size, cmp.Or(rare, 2/size)
	}
	return popular, cmp.Or(rare, math.Round(popular*rareToPopular*1e6)/1e6)
}

func (s scenario) sized(o Options) (*Workload, error) {
	nodes, share := cmp.Or(o.Nodes, DefaultNodes), s.liars
	if o.Liars != nil {
		share = *o.Liars
	}
	switch {
	case nodes < minNodes || nodes > trace.MaxNodes:
		return nil, fmt.Errorf("a workload takes from %d to %d nodes, not %d", minNodes, trace.MaxNodes, nodes)
	case !(share >= 0 && share <= 0.5):
		return nil, fmt.Errorf("the share of liars is %v; it must be from 0 to 0.5", share)
	case !(o.Rate >= 0) || math.IsInf(o.Rate, 0):
		return nil, fmt.Errorf("the rate is %v; it must be a positive number of deliveries a second", o.Rate)
	case !(o.Junk >= 0) || math.IsInf(o.Junk, 0):
		return nil, fmt.Errorf("the rate of junk is %v; it must be a positive number of items a second", o.Junk)
	case !(o.Fakes >= 0) || math.IsInf(o.Fakes, 0):
		return nil, fmt.Errorf("the rate of fakes is %v; it must be a positive number of items a second", o.Fakes)
	}
	h := trace.Header{
		Nodes: nodes, Epoch: cmp.Or(o.Epoch, DefaultEpoch).Seconds(), Epochs: cmp.Or(o.Epochs, s.epochs),
		Window: o.Window.Seconds(), Popular: o.Popular, Rare: o.Rare, Name: s.name, Seed: o.Seed, CustomSizes: maps.Clone(o.Sizes), Share: o.Share, Trust: o.Trust,
		Liars: pick(stream(o.Seed, "liars"), upTo(nodes), int(share*float64(nodes)+1e-9)),
	}
	if o.Scheme != "" {
		h.Schemes = []string{o.Scheme}
	}
	var like *likeness
	if o.Like != 0 || o.As != "" {
		var err error
		if like, err = liken(&h, o.Like, o.As); err != nil {
			return nil, err
		}
	}
	if s.tune != nil {
		s.tune(&h)
	}
	h.Popular, h.Rare = Thresholds(nodes, h.Popular, h.Rare)
	if err := h.Validate(); err != nil {
		return nil, err
	}
	return &Workload{Header: h, rate: cmp.Or(o.Rate, DefaultRate), junk: o.Junk, fakes: o.Fakes, like: like, script: s.script}, nil
}

// Generate calls emit with each line in order of time, and stops at its first
// error. It holds only the campaigns under way. Emit may keep a line's slices,
// but must not change them.
func (w *Workload) Generate(emit func(trace.Line) error) error {
	world, due := newWorld(w.Header), &agenda{share: w.Header.Share}
	s := &script{world: world, rng: stream(w.Header.Seed, "script"), due: due}
	s.fakes = int(math.Ceil(w.fakes * w.Header.Epoch))
	w.script(s)
	if s.junk != nil {
		s.junk.perLiar = cmp.Or(w.junk, s.junk.perLiar)
	}
	m := newMail(world, w.rate, s.buried, due)
	m.junk, m.like = s.junk, w.like
	return m.run(emit)
}

// Lines is Generate for a caller that pulls: next is like a trace.Reader's, and
// stop must be called when done.
func (w *Workload) Lines() (next func() (trace.Line, error), stop func()) {
	pull, stop := iter.Pull(func(yield func(trace.Line) bool) {
		_ = w.Generate(func(line trace.Line) error { // Its only error is this one.
			if !yield(line) {
				return io.EOF
			}
			return nil
		})
	})
	return func() (trace.Line, error) {
		if line, ok := pull(); ok {
			return line, nil
		}
		return trace.Line{}, io.EOF
	}, stop
}

// WriteTrace writes the header and every line.
func (w *Workload) WriteTrace(out io.Writer) error {
	lines, err := trace.NewWriter(out, w.Header)
	if err != nil {
		return err
	}
	if err := w.Generate(lines.Write); err != nil {
		return err
	}
	return lines.Flush()
}
