package history

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const cutLine = `{"began": "2030-01-01T00:00:10Z", "done": "2030-01-01T00:00:10.5Z", "fault": "partition", "sides": [[0], [1]]}`

func twoPeers() *History {
	zero := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	return &History{Header: Header{Nodes: 2, Keys: make([][32]byte, 2), Epoch: time.Second, Hold: 1, Zero: zero}}
}

func TestAddFaults(t *testing.T) {
	h := twoPeers()
	want := []Fault{{Began: 10 * time.Second, Done: 10500 * time.Millisecond, Kind: Partition, Sides: [][]int{{0}, {1}}}}
	if err := h.AddFaults(strings.NewReader(cutLine)); err != nil || !reflect.DeepEqual(h.Faults, want) {
		t.Errorf("got %v, %v; want %v", h.Faults, err, want)
	}
	for good, bad := range map[string]string{"partition": "flood", "[1]": "[2]", "10.5Z": "09Z", "began": "t"} {
		if twoPeers().AddFaults(strings.NewReader(strings.Replace(cutLine, good, bad, 1))) == nil {
			t.Errorf("a line with %s for %s was taken", bad, good)
		}
	}
}

func FuzzAddFaults(f *testing.F) {
	f.Add(cutLine)
	f.Fuzz(func(_ *testing.T, text string) { _ = twoPeers().AddFaults(strings.NewReader(text)) })
}
