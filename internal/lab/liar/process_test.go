package liar

import (
	"encoding/json"
	"reflect"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

func TestOrdersAreReadAsTheyWereWritten(t *testing.T) {
	var parser orderParser
	for _, want := range []trace.Line{
		{Attack: trace.Bury, Item: "aa", By: []int{1, 2}},
		{T: 1, Attack: trace.Bury, Item: "bb", By: []int{1, 2}},
		{T: 2, Attack: trace.Flood, Count: 9, Victims: []int{1, 2}},
		{T: 3, Attack: trace.Silent, By: []int{11, 2}},
		{T: 4, Attack: trace.Silent, By: []int{2}, Peers: []int{3}},
		{T: 5, Attack: trace.Silent, By: []int{2}, Peers: []int{3}},
	} {
		text, _ := json.Marshal(want)
		if got, err := parser.parse(append(text, '\n')); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s was read as %+v, %v", text, got, err)
		}
	}
}
