// Package report draws a checked run as one HTML file that needs nothing else:
// no script, no font and no network. It judges nothing itself.
package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strconv"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
)

//go:embed page.html
var source string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"number":  number,
	"percent": func(share float64) string { return number(100*share) + "%" },
}).Parse(source))

// Write draws the result of checking a history.
func Write(w io.Writer, h *history.History, res *check.Result) error {
	c := newClock(h, res)
	err := page.Execute(w, struct {
		*check.Result
		Header         history.Header
		Keys           []check.Key
		Timeline       []*plot
		Flagging, Load []*plot
	}{
		res, h.Header, check.Keys,
		[]*plot{timeline(c, h), presence(c, res.Presence), flagsOverTime(c, res.Flags)},
		[]*plot{flagDistribution(res.Flags)},
		loads(res.Loads),
	})
	if err != nil {
		return fmt.Errorf("writing the report: %w", err)
	}
	return nil
}

// number gives three significant digits, and whole numbers in full.
func number(v float64) string {
	if v >= 100 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'g', 3, 64)
}
