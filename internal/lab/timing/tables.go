package timing

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
)

// Write prints the tables of a timed run, as Markdown.
func Write(w io.Writer, h *history.History, res *check.Result) error {
	if len(h.Timings) == 0 {
		return errors.New("this history has no stopwatches; play the trace with `tallylab run --timed`")
	}
	followed := follow(h, res.Flags)
	journeys := followed.journeys
	if len(journeys) == 0 {
		return errors.New("no item that the stopwatches follow became popular; play a longer trace")
	}
	var out strings.Builder
	s := res.Summary
	fmt.Fprintf(&out, "%d popular items were scored in %.2f / %.2f s, and listed in %.1f / %.1f s (typical / slowest 1%%). %d are followed here.\n",
		len(res.Flags), s.ScoreS.P50, s.ScoreS.P99, s.FlagS.P50, s.FlagS.P99, len(journeys))
	writePhases(&out, journeys)
	writeSteps(&out, slices.Clone(journeys))
	writeNodes(&out, followed)
	_, err := io.WriteString(w, out.String())
	return err
}

func writeHeading(w io.Writer, columns ...string) {
	fmt.Fprintf(w, "\n|%s|\n|---|%s\n", strings.Join(columns, "|"), strings.Repeat("--:|", len(columns)-1))
}

func typicalAndSlowest(times []history.Time) string {
	return fmt.Sprintf("%.2f / %.2f", percentile(times, 50).Seconds(), percentile(times, 99).Seconds())
}

// writePhases says when the peers that have a part in each phase had finished it.
func writePhases(w io.Writer, journeys []*journey) {
	writeHeading(w, "s since it was offered", "nodes", "first", "half", "90%", "last")
	for p, name := range phaseNames {
		peers := lo.MeanBy(journeys, func(j *journey) int { return len(j.done[p]) })
		fmt.Fprintf(w, "|%s|%d|", name, peers)
		for _, percent := range []int{0, 50, 90, 100} {
			times := lo.FilterMap(journeys, func(j *journey, _ int) (history.Time, bool) { return j.by(phase(p), percent) })
			fmt.Fprintf(w, "%s|", typicalAndSlowest(times))
		}
		fmt.Fprintln(w)
	}
}

// steps divides an item's time to score among the phases. Each ends when the first peer has finished it, but posting
// when the last holder has its mail. A holder does not wait for its disk before it sends, so that is no step.
func (j *journey) steps() (took [phases]history.Time) {
	end := j.Scored
	for p := scored; p > posted; p-- {
		if p == onDisk {
			continue
		}
		before := lo.Ternary(p == gathered, posted, p-1)
		began, found := j.by(before, lo.Ternary(before == posted, 100, 0))
		if !found || began > end {
			began = end
		}
		took[p], end = end-began, began
	}
	took[posted] = end
	return took
}

// writeSteps compares the slowest items with all, step by step.
func writeSteps(w io.Writer, journeys []*journey) {
	slices.SortStableFunc(journeys, func(a, b *journey) int { return cmp.Compare(b.Scored, a.Scored) })
	writeHeading(w, "mean ms until it is", "post", "committee", "proof", "jury", "proposed", "certified", "scored", "buried (%)", "holders", "at (s)")
	for _, percent := range []int{100, 10, 1} {
		group := journeys[:(len(journeys)*percent+99)/100]
		fmt.Fprintf(w, "|%s|", lo.Ternary(percent == 100, "all items", fmt.Sprintf("slowest %d%%", percent)))
		for _, p := range []phase{posted, gathered, proved, atJury, proposed, certified, scored} {
			fmt.Fprintf(w, "%d|", lo.MeanBy(group, func(j *journey) history.Time { return j.steps()[p] }).Milliseconds())
		}
		buried := lo.CountBy(group, func(j *journey) bool { return j.buried })
		holders := lo.MeanBy(group, func(j *journey) int { return len(j.done[onDisk]) })
		at := lo.Map(group, func(j *journey, _ int) history.Time { return j.From })
		fmt.Fprintf(w, "%d|%d|%.0f to %.0f|\n", 100*buried/len(group), holders, percentile(at, 10).Seconds(), percentile(at, 90).Seconds())
	}
}

// A timed worker is one that had a stopwatch.
type timed struct {
	*worker
	// lag is by how much it scored items later than half of the nodes did, in the mean.
	lag   history.Time
	juror bool
}

// writeNodes compares the last nodes with the rest, and with the jurors.
func writeNodes(w io.Writer, s *survey) {
	var workers []timed
	for _, worker := range s.workers {
		n := timed{worker: worker}
		for i, j := range s.journeys {
			if half, _ := j.by(scored, 50); n.took[i][scored] != never {
				n.lag += (n.took[i][scored] - half) / time.Duration(len(s.journeys))
			}
			n.juror = n.juror || n.took[i][proposed] != never
		}
		if n.stopwatches != nil {
			workers = append(workers, n)
		}
	}
	h := s.History
	slices.SortStableFunc(workers, func(a, b timed) int { return cmp.Compare(a.lag, b.lag) })
	writeHeading(w, "% of the time", "lag (ms)", "computing", "frames", "CPU between ticks", "stalled in a tick", "woken late", "asleep", "a sync is open", "ticks/s", "syncs/s", "machines")
	first := len(workers) * 9 / 10
	writeWorkers(w, h, "first 90%", workers[:first])
	writeWorkers(w, h, "last 10%", workers[first:])
	writeWorkers(w, h, "last node", workers[len(workers)-1:])
	writeWorkers(w, h, "jurors", lo.Filter(workers, func(n timed, _ int) bool { return n.juror }))
}

func writeWorkers(w io.Writer, h *history.History, name string, workers []timed) {
	var sums [7]time.Duration
	var all time.Duration
	var ticks, syncs int
	for _, n := range workers {
		for _, r := range n.spent {
			at, s := r.At.Sub(h.Header.Zero), r.Spent
			if at < 0 || at > time.Duration(h.Header.Epochs)*h.Header.Epoch {
				continue
			}
			for i, part := range [...]time.Duration{s.Computing, s.Linking, s.Between, s.Stalled, s.Late, s.Asleep, s.Syncing} {
				sums[i] += part
			}
			all += s.Computing + s.Linking + s.Stalled + s.Late + s.Asleep
			ticks, syncs = ticks+s.Ticks, syncs+s.Syncs
		}
	}
	if all == 0 {
		return
	}
	fmt.Fprintf(w, "|%s|%d|", name, lo.MeanBy(workers, func(n timed) history.Time { return n.lag }).Milliseconds())
	for _, sum := range sums {
		fmt.Fprintf(w, "%.2f|", 100*sum.Seconds()/all.Seconds())
	}
	machines := lo.UniqBy(workers, func(n timed) int { return n.machine })
	fmt.Fprintf(w, "%.1f|%.1f|%d|\n", float64(ticks)/all.Seconds(), float64(syncs)/all.Seconds(), len(machines))
}
