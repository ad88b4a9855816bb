package check

import (
	"cmp"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Load is what one honest peer cost during the watch.
type Load struct {
	Peer                 int
	CPUPercent, RxKBPerS float64
	RSSMiB, PeakRSSMiB   float64
}

// Presence is how many honest peers were reachable from a time on, and how
// many of those were stale or gave no answer.
type Presence struct {
	From             Time
	Reachable, Stale int
}

func (r *run) measure(res *Result) {
	s := &res.Summary
	flags := map[Reason][]Flag{}
	for _, f := range res.Flags {
		flags[f.Why] = append(flags[f.Why], f)
	}
	owed := summarize(flags[0])
	s.FlagS, s.ScoreS, s.NeverListed = owed.FlagS, owed.ScoreS, owed.Items-owed.Listed
	s.Apart, s.Loud = summarize(flags[OutOfPlay]), summarize(flags[Loud])
	s.ListingsPerS = listingRate(res.Flags, 0, min(Time(r.Header.Epochs)*r.Header.Epoch, r.watched))
	if o := r.Header.Overload; o.From < o.To {
		s.Overload = OverloadGroup{summarize(flags[Overloaded]), listingRate(res.Flags, o.From, o.To)}
	}
	s.JunkListed = r.junkListed()
	s.SavedS, s.SavedShare = r.saving()
	s.OfferedPerS, s.AcceptedPerS = r.rates()
	s.LookupMS = r.lookupTimes()
	res.Presence = r.presence()
	s.StaleShare = r.staleShare(res.Presence)
	for _, st := range r.Statuses {
		if !r.liar[st.Peer] {
			s.LinksMax = max(s.LinksMax, st.Links)
		}
	}
	res.Machines, res.Queues = r.machines(), r.queues()
	s.Attack = r.attack()
	res.Loads = r.loads(Span{0, r.watched})
	s.Costs = costs(res.Loads)
	if flow := r.mailFlow(); flow.From <= flow.To {
		s.Loaded = costs(r.loads(flow))
	}
	s.RSSMiB.Mean = spread(res.Loads, func(l Load) float64 { return l.RSSMiB }).Mean
	s.RSSMiB.Max = spread(res.Loads, func(l Load) float64 { return l.PeakRSSMiB }).Max
}

func costs(loads []Load) Costs {
	return Costs{
		CPUPercent: spread(loads, func(l Load) float64 { return l.CPUPercent }),
		RxKBPerS:   spread(loads, func(l Load) float64 { return l.RxKBPerS }),
	}
}

// mailFlow is from the trace's first delivery, on any machine, to its last. The audit's own mail is no part of it.
func (r *run) mailFlow() Span {
	flow := Span{forever, 0}
	for _, o := range r.Offers {
		if o.At < r.watched {
			flow = Span{min(flow.From, o.At), max(flow.To, o.At)}
		}
	}
	return flow
}

func summarize(flags []Flag) Group {
	g := Group{Items: len(flags)}
	var seconds, scored []float64
	for _, f := range flags {
		seconds, scored = append(seconds, f.Took.Seconds()), append(scored, f.Scored.Seconds())
		if f.Listed {
			g.Listed++
		}
	}
	g.FlagS, g.ScoreS = percentiles(seconds), percentiles(scored)
	return g
}

// listingRate is how many popular items a second reached 95% of the peers, from from to to.
func listingRate(flags []Flag, from, to Time) float64 {
	listings := 0.0
	for _, f := range flags {
		if listedAt := f.From + f.Took; f.Listed && from <= listedAt && listedAt < to {
			listings++
		}
	}
	return ratio(listings, (to - from).Seconds())
}

// saving follows each report asked after during the watch, from the request
// that delivered its item to the first answer that said saved.
func (r *run) saving() (took Percentiles, share float64) {
	type report struct {
		peer int
		item history.ItemID
	}
	savedAt := map[report]Time{}
	for _, rep := range r.Reports {
		if r.answered(rep.Answer) && rep.Body.State != "unsampled" && rep.Sent < r.watched {
			savedAt[report{rep.Peer, rep.Item}] = forever
		}
	}
	for _, rep := range r.Reports {
		if id := (report{rep.Peer, rep.Item}); r.saved(rep) && rep.Received < savedAt[id] {
			savedAt[id] = rep.Received
		}
	}
	var seconds []float64
	for id, saved := range savedAt {
		delivered := saved
		for _, d := range r.deliveries.of(id.item) {
			if p := r.Posts[d.post]; d.accepted && p.Peer == id.peer && saved < r.endOf(r.epochAt(p.Received)+1+keptEpochs) {
				delivered = min(delivered, p.Sent)
			}
		}
		if saved < forever {
			seconds = append(seconds, (saved - delivered).Seconds())
		}
	}
	return percentiles(seconds), ratio(float64(len(seconds)), float64(len(savedAt)))
}

func (r *run) lookupTimes() Percentiles {
	var milliseconds []float64
	for _, l := range r.Lookups {
		if r.answered(l.Answer) && l.Sent >= 0 && l.Sent < Time(r.Header.Epochs)*r.Header.Epoch {
			milliseconds = append(milliseconds, (l.Received-l.Sent).Seconds()*1000)
		}
	}
	return percentiles(milliseconds)
}

// rates are the whole network's, over the trace's own length, so that a network
// that falls behind accepts less than it is offered.
func (r *run) rates() (offered, accepted float64) {
	end := min(Time(r.Header.Epochs)*r.Header.Epoch, r.watched)
	for _, o := range r.Offers {
		if o.At <= end {
			offered += float64(len(o.To))
		}
	}
	for _, p := range r.Posts {
		if p.Received <= end {
			accepted += float64(len(p.Accepted))
		}
	}
	return ratio(offered, end.Seconds()), ratio(accepted, end.Seconds())
}

func (r *run) presence() []Presence {
	a := r.newAudience()
	steps := []Presence{{-forever, a.reachable, a.reachable}}
	for _, t := range r.feed.turns {
		a.take(t)
		steps = append(steps, Presence{t.at, a.reachable, a.reachable - a.current})
	}
	return steps
}

// staleShare is the part of the reachable peers' time that they spent stale.
func (r *run) staleShare(steps []Presence) float64 {
	var stale, reachable float64
	until := r.watched
	for _, p := range slices.Backward(steps) {
		if from := max(p.From, 0); from < until {
			stale += float64(p.Stale) * (until - from).Seconds()
			reachable += float64(p.Reachable) * (until - from).Seconds()
			until = from
		}
	}
	return ratio(stale, reachable)
}

// loads gives each peer's rates during a span, and its memory during the whole watch.
func (r *run) loads(during Span) []Load {
	samples := make([][]history.Usage, r.Header.Nodes)
	for _, u := range r.Usages {
		if u.At >= 0 && u.At <= r.watched {
			samples[u.Peer] = append(samples[u.Peer], u)
		}
	}
	var loads []Load
	for _, p := range r.honest {
		if len(samples[p]) >= 2 {
			loads = append(loads, load(samples[p], during))
		}
	}
	return loads
}

// reading is a counter's value at a time.
type reading struct {
	at    Time
	value float64
}

// rate is how fast a counter rose between the two readings that are nearest to the ends of a span.
func rate(readings []reading, during Span) float64 {
	first := nearest(readings[:len(readings)-1], during.From)
	last := first + 1 + nearest(readings[first+1:], during.To)
	rose := growth(readings[first:last+1], func(r reading) float64 { return r.value })
	return ratio(rose, (readings[last].at - readings[first].at).Seconds())
}

func nearest(readings []reading, t Time) (best int) {
	for i, r := range readings {
		if (r.at - t).Abs() <= (readings[best].at - t).Abs() {
			best = i
		}
	}
	return best
}

func load(samples []history.Usage, during Span) Load {
	slices.SortStableFunc(samples, func(a, b history.Usage) int { return cmp.Compare(a.At, b.At) })
	peer := samples[0].Peer
	var cpu, received []reading
	for _, u := range samples {
		cpu = append(cpu, reading{u.At, 100 * u.CPU.Seconds()})
		received = append(received, reading{u.At - u.RxAge, float64(u.RxBytes) / 1000})
	}
	running := slices.DeleteFunc(samples, func(u history.Usage) bool { return u.RSSBytes == 0 })
	rss := spread(running, func(u history.Usage) float64 { return float64(u.RSSBytes) / (1 << 20) })
	return Load{
		Peer:       peer,
		CPUPercent: rate(cpu, during),
		RxKBPerS:   rate(received, during),
		RSSMiB:     rss.Mean, PeakRSSMiB: rss.Max,
	}
}

// growth is how far a counter rose. It starts again when a lab is resumed.
func growth[T any](samples []T, counter func(T) float64) (sum float64) {
	for i := range len(samples) - 1 {
		sum += max(0, counter(samples[i+1])-counter(samples[i]))
	}
	return sum
}

// ratio is a/b to four decimals, and 0 if there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1e4) / 1e4
}

// percentiles takes the nearest rank, so each figure is one that occurred.
func percentiles(values []float64) Percentiles {
	if len(values) == 0 {
		return Percentiles{}
	}
	slices.Sort(values)
	rank := func(percent int) float64 { return ratio(values[(len(values)*percent+99)/100-1], 1) }
	return Percentiles{rank(50), rank(99), rank(100)}
}

func spread[T any](of []T, value func(T) float64) Spread {
	var sum, most float64
	for _, v := range of {
		sum, most = sum+value(v), max(most, value(v))
	}
	return Spread{ratio(sum, float64(len(of))), ratio(most, 1)}
}
