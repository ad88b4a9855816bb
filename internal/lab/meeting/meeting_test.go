package meeting

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func TestMeetings(t *testing.T) {
	block := rand.IntN(250)
	var hosts []string
	for i := range 4 {
		hosts = append(hosts, fmt.Sprintf("127.251.%d.%d", block, i+1))
	}
	open := func(hosts []string, self int, name string) *Place {
		p, err := Open(hosts, self, name)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		return p
	}
	places := []*Place{open(hosts[:3], 0, "run"), open(hosts[:3], 1, "run"), open(hosts[:3], 2, "run")}

	for _, step := range []struct {
		topic    string
		come     []int
		patience time.Duration
		want     string
	}{
		{"all come", []int{0, 1, 2}, time.Hour, "map[0:0 1:1 2:2]"},
		{"one is missing", []int{0, 1}, time.Second, "map[0:0 1:1]"},
		{"it is not waited for again", []int{0, 1}, time.Hour, "map[0:0 1:1]"},
		{"one is missing", []int{2}, time.Hour, "map[0:0 1:1]"},
		{"it is back", []int{0, 1, 2}, time.Hour, "map[0:0 1:1 2:2]"},
	} {
		var machines sync.WaitGroup
		for _, i := range step.come {
			machines.Go(func() {
				notes, err := places[i].Meet(t.Context(), step.topic, i, step.patience)
				got := map[int]string{}
				for machine, note := range notes {
					got[machine] = string(note)
				}
				if err != nil || fmt.Sprint(got) != step.want {
					t.Errorf("%s: machine %d got %v, %v; want %s", step.topic, i, got, err, step.want)
				}
			})
		}
		machines.Wait()
	}
	for who, stranger := range map[string]*Place{"another host": open(hosts, 3, "run"), "another run": open(hosts, 1, "next")} {
		if _, err := stranger.Meet(t.Context(), "all come", 0, 0); err == nil {
			t.Errorf("%s was let in", who)
		}
	}
}
