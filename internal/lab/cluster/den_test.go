package cluster

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

func TestAnOrderLeavesOutItsLiarsOnlyIfTheyAreTheLastOnes(t *testing.T) {
	d, err := openDen(t.TempDir(), nil, nil)
	check(t, err)
	defer d.attacks.Close()
	for _, by := range [][]int{{1, 2}, {1, 2}, {2}, nil, nil, {1, 2}} {
		check(t, d.order(trace.Line{Attack: trace.Silent, By: by}))
	}
	text, err := os.ReadFile(d.attacks.Name())
	check(t, err)
	var written [][]int
	for encoded := range bytes.Lines(text) {
		var line trace.Line
		check(t, json.Unmarshal(encoded, &line))
		written = append(written, line.By)
	}
	if want := [][]int{{1, 2}, nil, {2}, {}, nil, {1, 2}}; !reflect.DeepEqual(written, want) {
		t.Errorf("the lines name %#v", written)
	}
}
