package score

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// Print writes a Markdown table with a column for each sheet. A figure has a line for
// each corpus that it applies to and, if there are several, one for all together.
func Print(w io.Writer, corpora []*Corpus, sheets ...*Sheet) {
	var rows []row
	fmt.Fprint(w, "| figure | corpus |")
	for _, s := range sheets {
		fmt.Fprintf(w, " %s |", s.Method)
		for _, r := range s.rows {
			if !slices.Contains(rows, r) {
				rows = append(rows, r)
			}
		}
	}
	fmt.Fprintf(w, "\n|---|---|%s\n", strings.Repeat("--:|", len(sheets)))
	for _, r := range rows {
		lines := 0
		for _, c := range corpora {
			if slices.ContainsFunc(sheets, func(s *Sheet) bool { return s.means[cell{r.name, c}].count > 0 }) {
				printLine(w, r, c, c.Name, sheets)
				lines++
			}
		}
		if lines > 1 {
			printLine(w, r, nil, "all", sheets)
		}
	}
}

func printLine(w io.Writer, r row, c *Corpus, corpusName string, sheets []*Sheet) {
	fmt.Fprintf(w, "| %s | %s |", r.name, corpusName)
	for _, s := range sheets {
		if m := s.means[cell{r.name, c}]; m.count > 0 {
			fmt.Fprintf(w, " "+r.format+" of %d |", r.scale*m.sum/float64(m.count), m.count)
		} else {
			fmt.Fprint(w, " |")
		}
	}
	fmt.Fprintln(w)
}
