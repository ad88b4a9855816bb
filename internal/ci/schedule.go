package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A task is one command: a whole job, the listing of a job's parts, or one of those parts.
type task struct {
	*job
	part string
}

func (t task) listsParts() bool { return t.Parts != "" && t.part == "" }

func (t task) String() string { return strings.TrimSuffix(t.Name+"/"+t.part, "/") }

// rank puts whole jobs first, and then the long parts of all jobs.
func (t task) rank() int {
	if t.part == "" {
		return -1
	}
	if i := slices.Index(t.Long, t.part); i >= 0 {
		return i
	}
	return math.MaxInt
}

type outcome struct {
	task
	cores        []int
	began, ended time.Time
	cpu          time.Duration
	strain       strain
	output       string
	parts        []string
	err          error
}

// A host is where tasks run.
type host interface {
	perform(t task, cores []int) outcome
	// hasIdleCore says whether fewer threads want to run just now than there are cores.
	hasIdleCore() bool
}

// admitEvery lets an untimed task start its threads before the next is considered. With more threads
// than cores, the longest simulations would end long after everything else.
const admitEvery = 50 * time.Millisecond

type scheduler struct {
	host
	cores []int
	done  chan outcome

	waiting    []task
	free       []int          // the cores that no timed task has
	untimed    int            // how many of the other tasks are running
	mayAdd     bool           // one more of those may start
	unfinished map[string]int // tasks, by job
	failed     map[string]bool
}

// schedule performs every task of the jobs, each as soon as there is room, and gives report each outcome.
// A failure stops only the jobs that need the one that failed.
func schedule(jobs []*job, cores []int, h host, report func(outcome)) {
	s := &scheduler{
		host: h, cores: cores, done: make(chan outcome),
		free: slices.Clone(cores), unfinished: map[string]int{}, failed: map[string]bool{},
	}
	for _, j := range jobs {
		s.add(task{job: j})
	}
	for admit := time.Tick(admitEvery); len(s.unfinished) > 0; {
		slices.SortStableFunc(s.waiting, func(a, b task) int { return cmp.Compare(a.rank(), b.rank()) })
		s.waiting = slices.DeleteFunc(s.waiting, s.tryToStart)
		select {
		case o := <-s.done:
			s.finish(o)
			report(o)
		case <-admit:
			s.mayAdd = s.untimed < len(s.cores) && s.hasIdleCore()
		}
	}
}

func (s *scheduler) add(t task) {
	s.waiting = append(s.waiting, t)
	s.unfinished[t.Name]++
}

func (s *scheduler) tryToStart(t task) bool {
	if slices.ContainsFunc(t.Needs, func(need string) bool { return s.unfinished[need] > 0 }) {
		return false
	}
	cores := s.takeRoom(t)
	if cores == nil {
		return false
	}
	lacking := slices.IndexFunc(t.Needs, func(need string) bool { return s.failed[need] })
	go func() {
		var o outcome
		began := time.Now()
		if lacking >= 0 {
			o.err = fmt.Errorf("not run, since %s failed", t.Needs[lacking])
		} else {
			o = s.perform(t, cores)
		}
		o.task, o.cores, o.began, o.ended = t, cores, began, time.Now()
		s.done <- o
	}()
	return true
}

// takeRoom returns the cores on which a task may start now, or nil.
func (s *scheduler) takeRoom(t task) (cores []int) {
	switch want := min(t.Cores, len(s.cores)); {
	case t.timed() && want <= len(s.free):
		cores, s.free = slices.Clone(s.free[:want]), s.free[want:]
	case !t.timed() && (s.mayAdd || 4*s.untimed < len(s.cores)): // Some run however busy the machine is.
		cores, s.untimed, s.mayAdd = s.cores, s.untimed+1, false
	}
	return cores
}

func (s *scheduler) finish(o outcome) {
	if o.timed() {
		s.free = append(s.free, o.cores...)
	} else {
		s.untimed--
	}
	for _, part := range o.parts {
		s.add(task{o.job, part})
	}
	if o.err != nil {
		s.failed[o.Name] = true
	}
	if s.unfinished[o.Name]--; s.unfinished[o.Name] == 0 {
		delete(s.unfinished, o.Name)
	}
}
