package check

import (
	"reflect"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestTheAttackIsThatOfTheMeanLiarWhileTheTracePlayed(t *testing.T) {
	deeds := history.Deeds{Ticks: 100, Late: 300 * time.Millisecond, Sent: map[string]history.Traffic{"batch": {Messages: 10, Bytes: 5000}}}
	r := &run{History: &history.History{Header: history.Header{Liars: []int{0, 1}, Machines: 2, Epochs: 1, Epoch: 10 * time.Second}}}
	if got := r.attack(); got != nil {
		t.Errorf("with nothing measured, the attack is %+v", got)
	}
	for at := 5 * time.Second; at <= 15*time.Second; at += 5 * time.Second {
		r.Efforts = append(r.Efforts, history.Effort{At: at, Deeds: deeds}, history.Effort{Machine: 1, At: at}) // Liar 1 does nothing.
	}
	want := &Attack{TicksPerS: 10, LateMS: 3, Sent: map[string]Rate{"batch": {PerS: 1, KBPerS: 0.5}}}
	if got := r.attack(); !reflect.DeepEqual(got, want) {
		t.Errorf("the attack is %+v, want %+v", got, want)
	}
}
