package compare

import (
	"fmt"
	"io"
	"slices"
)

// PrintTurns writes a Markdown table with the median of each server's turns under each load.
func PrintTurns(w io.Writer, turns []Turn) {
	fmt.Fprintln(w, "| server | offered | checks/s (range) | p99 ms | CPU µs a check | with other peers' | new digests/s | sightings/s | wrong, failed |")
	fmt.Fprintln(w, "|---|--:|--:|--:|--:|--:|--:|--:|--:|")
	for _, offered := range []int{0, pacedPerSecond} {
		left := slices.DeleteFunc(slices.Clone(turns), func(t Turn) bool { return t.Offered != offered })
		for len(left) > 0 {
			server := left[0].Server
			printRow(w, slices.DeleteFunc(slices.Clone(left), func(t Turn) bool { return t.Server != server }))
			left = slices.DeleteFunc(left, func(t Turn) bool { return t.Server == server })
		}
	}
}

func printRow(w io.Writer, turns []Turn) {
	sorted := func(of func(Turn) float64) (values []float64) {
		for _, t := range turns {
			values = append(values, of(t))
		}
		slices.Sort(values)
		return values
	}
	median := func(of func(Turn) float64) float64 { return sorted(of)[len(turns)/2] }
	var wrong, failed int
	for _, t := range turns {
		wrong, failed = wrong+t.Wrong, failed+t.Failed
	}
	offered := "flat out"
	if turns[0].Offered != 0 {
		offered = fmt.Sprint(turns[0].Offered)
	}
	rates := sorted(func(t Turn) float64 { return float64(t.Right) / t.Seconds })
	fmt.Fprintf(w, "| %s | %s | %.0f (%.0f to %.0f) | %.2f | %.1f | %.1f | %.0f | %.0f | %d, %d |\n",
		turns[0].Server, offered, rates[len(rates)/2], rates[0], rates[len(rates)-1],
		median(func(t Turn) float64 { return t.P99Millis }),
		median(func(t Turn) float64 { return 1e6 * t.CPUSeconds / float64(t.Right) }),
		median(func(t Turn) float64 { return 1e6 * (t.CPUSeconds + t.OthersCPUSeconds) / float64(t.Right) }),
		median(func(t Turn) float64 { return float64(t.Novel) / t.Seconds }),
		median(func(t Turn) float64 { return float64(t.Sightings) / t.Seconds }),
		wrong, failed)
}

// PrintHarms writes a Markdown table.
func PrintHarms(w io.Writer, harms []Harm) {
	fmt.Fprintln(w, "| system | trouble | honest relays | that flag a campaign | that flag a newsletter |")
	fmt.Fprintln(w, "|---|---|--:|--:|--:|")
	for _, h := range harms {
		fmt.Fprintf(w, "| %s | %s | %d | %d | %d |\n", h.System, h.Trouble, h.Honest, h.Campaign, h.Newsletter)
	}
}
