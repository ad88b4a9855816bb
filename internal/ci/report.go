package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

// report prints each outcome as it comes, and a table at the end.
type report struct {
	out      io.Writer
	began    time.Time
	jobs     []*job
	outcomes map[*job][]outcome
}

func newReport(out io.Writer, jobs []*job) *report {
	return &report{out: out, began: time.Now(), jobs: jobs, outcomes: map[*job][]outcome{}}
}

func (r *report) add(o outcome) {
	r.outcomes[o.job] = append(r.outcomes[o.job], o)
	at := minutes(o.ended.Sub(r.began))
	if o.err != nil {
		fmt.Fprintf(r.out, "=== %s %s FAILED; its output is at the end, and in %s\n", at, o.task, logFolder)
	} else if o.Parts == "" {
		fmt.Fprintf(r.out, "=== %s %s passed, with %s of CPU\n%s", at, o.task, minutes(o.cpu), o.output)
	}
}

// finish prints the failures and the table, and says whether all passed.
func (r *report) finish() bool {
	var passed, failed int
	for _, j := range r.jobs {
		for _, o := range r.outcomes[j] {
			if o.err == nil {
				passed++
				continue
			}
			failed++
			fmt.Fprintf(r.out, "\n=== %s FAILED: %v\n%s", o.task, o.err, o.output)
			if o.strain != (strain{}) {
				fmt.Fprintln(r.out, o.strain)
			}
		}
	}
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\njob\tbegan\ttook\tCPU\tcores\tbusiest\tlongest stall\tresult")
	for _, j := range r.jobs {
		fmt.Fprintln(table, r.row(j))
	}
	table.Flush()
	fmt.Fprintf(r.out, "\nIt took %s.\ntasks: %d passed, %d failed\n", minutes(time.Since(r.began)), passed, failed)
	return failed == 0
}

func (r *report) row(j *job) string {
	outcomes := r.outcomes[j]
	first, last, longest := outcomes[0], outcomes[len(outcomes)-1], outcomes[0]
	var cpu time.Duration
	var failures []string
	for _, o := range outcomes {
		if cpu += o.cpu; o.err != nil {
			failures = append(failures, o.part)
		}
		if o.ended.Sub(o.began) > longest.ended.Sub(longest.began) {
			longest = o
		}
	}
	room, result := "spare\t\t", "ok"
	if s := first.strain; j.timed() {
		room = fmt.Sprintf("%d\t%.0f%%\t%v", len(first.cores), 100*s.busy, s.stall.Round(time.Millisecond))
	}
	if failures != nil {
		result = strings.TrimSpace("FAILED " + strings.Join(failures, " "))
	} else if longest.part != "" {
		result = fmt.Sprintf("ok; %s for %s", minutes(longest.ended.Sub(longest.began)), longest.part)
	}
	began, took := first.began.Sub(r.began), last.ended.Sub(first.began)
	return strings.Join([]string{j.Name, minutes(began), minutes(took), minutes(cpu), room, result}, "\t")
}

func minutes(d time.Duration) string {
	seconds := int(d.Round(time.Second).Seconds())
	return fmt.Sprintf("%d:%02d", seconds/60, seconds%60)
}
