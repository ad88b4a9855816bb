package report

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestWrite(t *testing.T) {
	header := history.Header{Name: "<script>", Nodes: 10, Popular: 0.1, Epochs: 1, Epoch: time.Second, Hold: 2}
	busy := history.NewRecorder(header)
	item := busy.Item("stamp", "aa")
	busy.Post(history.Post{Answer: history.Answer{Code: 200, Epoch: 1}, Accepted: []history.ItemID{item}})
	busy.Attack(history.Attack{Kind: "<script>"})
	busy.Fault(history.Fault{Began: time.Second, Kind: history.Kill, Peers: []int{1}})
	busy.Fault(history.Fault{Began: 2 * time.Second, Done: 3 * time.Second, Kind: history.Restart, Peers: []int{1}})
	busy.Usage(history.Usage{})
	busy.Usage(history.Usage{At: time.Second, CPU: time.Millisecond})
	busy.Watched(5 * time.Second)

	for _, tc := range []struct {
		name string
		h    *history.History
		want []string
	}{
		{"empty", &history.History{Header: header}, []string{"Failed", ">UNTESTED<"}},
		{"busy", busy.History(), []string{">BROKEN<", "stamp:aa", "kill, 1.0 to 3.0 s: peers [1]", "CPU, % of a core"}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			var out strings.Builder
			if err := Write(&out, tc.h, check.Run(tc.h)); err != nil {
				t.Fatal(err)
			}
			for _, want := range tc.want {
				if !strings.Contains(out.String(), want) {
					t.Errorf("the report lacks %q", want)
				}
			}
			for _, unwanted := range []string{"<script", "src=", "href=", "NaN", "Inf"} {
				if strings.Contains(out.String(), unwanted) {
					t.Errorf("the report has %q", unwanted)
				}
			}
		})
	}
}
