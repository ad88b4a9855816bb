package sim

import (
	"container/heap"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// scheduler is the simulated clock. It runs one thing at a time: by the time at
// which each is due, and then in the order in which they were scheduled.
type scheduler struct {
	now     time.Duration // since the simulation began
	due     agenda
	count   uint64
	running *task
	stopped bool // makes every wait fail, which ends the tasks
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// task is a coroutine, so that clients can be written as if they blocked.
type task struct {
	resume  func()
	suspend func(struct{}) bool
}

func (s *scheduler) after(d time.Duration, do func()) {
	s.count++
	heap.Push(&s.due, &event{s.now + max(d, 0), s.count, do})
}

// step runs the next event.
func (s *scheduler) step() {
	e := heap.Pop(&s.due).(*event)
	s.now = e.at
	e.do()
}

// Go starts a task.
func (s *scheduler) Go(body func()) {
	s.after(0, func() {
		if s.stopped {
			return
		}
		t := new(task)
		next, _ := iter.Pull(func(suspend func(struct{}) bool) {
			defer keepStack()
			t.suspend = suspend
			body()
		})
		t.resume = func() {
			s.running = t
			next()
		}
		t.resume()
	})
}

// Sleep suspends the running task.
func (s *scheduler) Sleep(d time.Duration) bool {
	if d > 0 && !s.stopped {
		s.after(d, s.running.resume)
		s.running.suspend(struct{}{})
	}
	return !s.stopped
}

// signal is something that tasks wait for.
type signal []*task

// wait suspends the running task until the next wake.
func (s *scheduler) wait(on *signal) bool {
	if !s.stopped {
		*on = append(*on, s.running)
		s.running.suspend(struct{}{})
	}
	return !s.stopped
}

// wake runs the waiting tasks at once, so it is for events and not for tasks.
func (s *signal) wake() {
	waiting := *s
	*s = nil
	for _, t := range waiting {
		t.resume()
	}
}

// keepStack adds to a task's panic the stack that leaving the coroutine would lose.
func keepStack() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
	}
}

// agenda is a heap of events.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
