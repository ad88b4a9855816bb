package interfaces

import "fmt"

// TableHead goes above the rows, in Markdown.
const TableHead = "| call | a second | target | CPU each (µs) | p50 (ms) | p99 (ms) | samples | refused | wrong | |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|---|"

// String returns the row's line of the table. With under 100 samples, p99 is the longest.
func (r Row) String() string {
	figure := func(format string, value float64) string {
		if value == 0 {
			return ""
		}
		return fmt.Sprintf(format, value)
	}
	wait := func(percent int) string {
		if len(r.Waits) == 0 {
			return ""
		}
		return figure("%.2f", r.Waits[len(r.Waits)*percent/100].Seconds()*1e3)
	}
	return fmt.Sprintf("| %s | %s | %s | %s | %s | %s | %d | %d | %d | %s |", r.Name, figure("%.0f", r.PerSecond), figure("%.0f", r.Target),
		figure("%.1f", r.CPU.Seconds()*1e6), wait(50), wait(99), len(r.Waits), r.Refused, r.Wrong, r.Note)
}
