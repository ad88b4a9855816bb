package scale

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scale/props"
)

// countTolerance is promise 1's.
const countTolerance = 0.25

// Result is what a run found. Times are in seconds.
type Result struct {
	Seed                             uint64
	Focus                            Focus
	Peers, Liars, Threshold          int
	Committees, CommitteeSize, Slice int
	Hops, Links, Hold, Panels        int
	Epoch                            float64
	// Crowding is how many times its own share of the popular items the slice had.
	Crowding float64
	Prices   props.Prices
	Spread   Spread
	Outcomes map[Kind]*Outcome
	// Loads is for each epoch that had mail.
	Loads []Loads
	// SharedMiB is the live heap that every peer has, by part, if the focus was Whole. RoleMiB is what each role adds.
	SharedMiB map[string]float64
	RoleMiB   map[Role]float64
	// Saved is the reports that got their receipts, and Unsaved those of finished epochs that have not.
	Saved, Unsaved int
}

// Outcome is what became of the items of one kind.
type Outcome struct {
	// Due had to be listed. Missed of them were not within two epochs, and Miscounted
	// were more than a quarter too low two epochs after their last delivery, or ever that much too high.
	Due, Missed, Miscounted int
	// Barred could not be listed, and Framed of them were.
	Barred, Framed int
	// Entries is how many the editions had for those that were due.
	Entries int
	// Flags are the times from the delivery that makes an item popular until 95% of the
	// honest peers list it, and Calls until they have its first entry.
	Flags, Calls []float64
	// Counts are the times from an item's last delivery until they have a count that is high enough. Two epochs are allowed.
	Counts []float64
	// Errors are those of the highest counts, as shares of the true ones.
	Errors []float64
	// Broken has the story of each item for which a promise was.
	Broken []string `json:",omitempty"`
}

// Add pools another run's outcome with this one.
func (o *Outcome) Add(p *Outcome) {
	o.Due, o.Missed, o.Miscounted = o.Due+p.Due, o.Missed+p.Missed, o.Miscounted+p.Miscounted
	o.Barred, o.Framed, o.Entries = o.Barred+p.Barred, o.Framed+p.Framed, o.Entries+p.Entries
	o.Flags, o.Calls, o.Errors = append(o.Flags, p.Flags...), append(o.Calls, p.Calls...), append(o.Errors, p.Errors...)
	o.Counts = append(o.Counts, p.Counts...)
}

func (o *Outcome) broken() int { return o.Missed + o.Framed + o.Miscounted }

// Quantiles are figures that occurred, by nearest rank.
type Quantiles struct{ Min, P1, P10, P50, P90, P99, Max float64 }

// QuantilesOf sorts its argument.
func QuantilesOf(v []float64) Quantiles {
	if slices.Sort(v); len(v) == 0 {
		return Quantiles{}
	}
	return Quantiles{v[0], rank(v, 0.01), rank(v, 0.1), rank(v, 0.5), rank(v, 0.9), rank(v, 0.99), v[len(v)-1]}
}

func rank[T any](sorted []T, share float64) T {
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

// Err says which promises the run broke.
func (r *Result) Err() (err error) {
	for _, kind := range slices.Sorted(maps.Keys(r.Outcomes)) {
		if o := r.Outcomes[kind]; o.broken() > 0 {
			err = errors.Join(err, fmt.Errorf("of the %s items, %d were missed, %d wrongly listed and %d miscounted", kind, o.Missed, o.Framed, o.Miscounted))
			for _, story := range o.Broken {
				err = errors.Join(err, errors.New(story))
			}
		}
	}
	return err
}

func (w *world) result() *Result {
	g := w.genesis
	r := &Result{
		Peers: len(w.peers), Liars: len(w.peers) - w.honest, Threshold: w.juries[1].Threshold,
		Committees: w.layout.Committees(), CommitteeSize: g.CommitteeSize, Slice: len(w.slice),
		Hops: g.Hops, Links: len(w.layout.Neighbours(0)), Hold: g.Hold, Panels: g.Panels, Focus: w.focus, Seed: w.Seed, Epoch: g.Epoch.Seconds(),
		Crowding: w.crowding, Prices: w.prices, Spread: w.spread, SharedMiB: w.sharedMiB, RoleMiB: w.roleMiB, Outcomes: map[Kind]*Outcome{},
	}
	r.Spread.delays = nil
	for _, it := range w.items {
		o := cmp.Or(r.Outcomes[it.kind], new(Outcome))
		r.Outcomes[it.kind] = o
		before := o.broken()
		if w.judge(it, o); o.broken() > before {
			o.Broken = append(o.Broken, w.storyOf(it))
		}
	}
	for _, o := range r.Outcomes {
		slices.Sort(o.Broken)
		for _, figures := range [][]float64{o.Flags, o.Calls, o.Counts, o.Errors} {
			for i, f := range figures {
				figures[i] = math.Round(1000*f) / 1000
			}
			slices.Sort(figures)
		}
	}
	for epoch := uint64(1); epoch <= w.mailEpochs(); epoch++ {
		r.Loads = append(r.Loads, w.loads(epoch))
	}
	r.Saved, r.Unsaved = w.receipts()
	return r
}

// judge holds an item to promises 1 and 2. Every deadline has passed by the end of a run.
func (w *world) judge(it *item, o *Outcome) {
	slices.Sort(it.honest)
	needed, holders := w.holdersAt(w.genesis.PopularPPM), len(it.honest)
	if holders+it.liars < w.juries[1].Threshold {
		o.Barred++
		if w.countAt(it, math.MaxInt64) > 0 {
			o.Framed++
		}
	}
	if holders < needed {
		return
	}
	o.Due, o.Entries = o.Due+1, o.Entries+len(it.entries)
	popularAt, allowed := it.honest[needed-1], watchEpochs*w.genesis.Epoch
	first := slices.IndexFunc(it.entries, func(e printed) bool { return e.Count > 0 })
	if first < 0 {
		o.Missed, o.Flags = o.Missed+1, append(o.Flags, (w.end-popularAt).Seconds())
		return
	}
	took := max(0, w.known(it.entries[first])-popularAt)
	o.Flags, o.Calls = append(o.Flags, took.Seconds()), append(o.Calls, max(0, w.known(it.entries[0])-popularAt).Seconds())
	if took > allowed {
		o.Missed++
	}
	off := float64(w.countAt(it, it.honest[holders-1]+allowed))/float64(holders) - 1
	o.Errors = append(o.Errors, off)
	o.Counts = append(o.Counts, max(0, w.countedAt(it)-it.honest[holders-1]).Seconds())
	if off < -countTolerance || float64(w.countAt(it, math.MaxInt64)) > (1+countTolerance)*float64(holders+it.liars) {
		o.Miscounted++
	}
}

// countedAt returns when an item's count came within the tolerance, or else the end of the run.
func (w *world) countedAt(it *item) time.Duration {
	for _, e := range it.entries {
		if float64(e.Count) >= (1-countTolerance)*float64(len(it.honest)) {
			return w.known(e)
		}
	}
	return w.end
}

// storyOf tells of an item's deliveries and entries.
func (w *world) storyOf(it *item) string {
	story := fmt.Sprintf("%x had %d honest holders and %d lying", it.name.Fingerprint(), len(it.honest), it.liars)
	if n := len(it.honest); n > 0 {
		story += fmt.Sprintf(", from %.1f to %.1f s", (it.honest[0] - warmUp).Seconds(), (it.honest[n-1] - warmUp).Seconds())
	}
	for _, e := range it.entries {
		story += fmt.Sprintf("\n  at %.1f s: a count of %d in epoch %d, with a cutoff of %.3f", (w.known(e) - warmUp).Seconds(), e.Count, e.CountedIn, e.Cutoff.Share())
	}
	return story
}

// known returns when enough of the honest peers have an entry.
func (w *world) known(e printed) time.Duration {
	return e.edition.at + rank(w.spread.delays, listingShare)
}

func (w *world) countAt(it *item, t time.Duration) (count int) {
	for _, e := range it.entries {
		if w.known(e) <= t {
			count = max(count, e.Count)
		}
	}
	return count
}

func (w *world) receipts() (saved, unsaved int) {
	for _, s := range w.shards {
		saved += int(s.kit.Counters["reports_saved"])
	}
	for _, p := range w.peers {
		if p.reporter == nil || p.liar {
			continue
		}
		for _, o := range p.reporter.outboxes {
			if o.Epoch < w.epochs() {
				unsaved += o.Pending()
			}
		}
	}
	return saved, unsaved
}
