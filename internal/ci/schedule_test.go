package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// pretender takes a minute for each task, and fails those whose command is "false".
type pretender struct{ busy bool }

func (p pretender) hasIdleCore() bool { return !p.busy }

func (pretender) perform(t task, _ []int) (o outcome) {
	time.Sleep(time.Minute)
	if t.listsParts() {
		o.parts = strings.Fields(t.Parts)
	} else if t.Run == "false" {
		o.err = errors.New("it failed")
	}
	return o
}

func TestSchedules(t *testing.T) {
	for _, tc := range []struct {
		name string
		busy bool
		jobs []*job
		want string // the tasks that begin in each minute
	}{
		{name: "a small job fills a gap", want: "a c, b",
			jobs: []*job{{Name: "a", Cores: 3}, {Name: "b", Cores: 2}, {Name: "c", Cores: 1}}},
		{name: "a job that wants more than the machine has gets all", want: "a, b",
			jobs: []*job{{Name: "a", Cores: 9}, {Name: "b", Cores: 1}}},
		{name: "a job waits for every part of what it needs", want: "a, a/x a/y, b",
			jobs: []*job{{Name: "a", Parts: "x y"}, {Name: "b", Cores: 1, Needs: []string{"a"}}}},
		{name: "untimed jobs run beside timed ones", want: "a b c",
			jobs: []*job{{Name: "a", Cores: 4}, {Name: "b"}, {Name: "c"}}},
		{name: "a busy machine takes one part at a time, the long first", busy: true, want: "a, a/z, a/x, a/y",
			jobs: []*job{{Name: "a", Parts: "x y z", Long: []string{"gone", "z"}}}},
		{name: "a failure stops only what needs it", want: "a!, b! c",
			jobs: []*job{{Name: "a", Cores: 4, Run: "false"}, {Name: "b", Needs: []string{"a"}}, {Name: "c", Cores: 4}}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var all []outcome
				zero := time.Now()
				schedule(tc.jobs, []int{0, 1, 2, 3}, pretender{tc.busy}, func(o outcome) { all = append(all, o) })
				if got := byMinute(zero, all); got != tc.want {
					t.Errorf("got %q, want %q", got, tc.want)
				}
				needNoSharedCore(t, all)
			})
		})
	}
}

func byMinute(zero time.Time, all []outcome) string {
	begun := map[int][]string{}
	for _, o := range all {
		minute, name := int(o.began.Sub(zero).Minutes()), o.task.String()
		if o.err != nil {
			name += "!"
		}
		begun[minute] = append(begun[minute], name)
	}
	var minutes []string
	for minute := range len(begun) {
		slices.Sort(begun[minute])
		minutes = append(minutes, strings.Join(begun[minute], " "))
	}
	return strings.Join(minutes, ", ")
}

func needNoSharedCore(t *testing.T, all []outcome) {
	for i, a := range all {
		for _, b := range all[:i] {
			atOnce := a.began.Before(b.ended) && b.began.Before(a.ended)
			shared := slices.ContainsFunc(a.cores, func(core int) bool { return slices.Contains(b.cores, core) })
			if bothTimed := a.timed() && b.timed(); bothTimed && atOnce && shared {
				t.Errorf("%s had cores %v while %s had %v", a.task, a.cores, b.task, b.cores)
			}
		}
	}
}
