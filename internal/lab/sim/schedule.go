package sim

import (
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
	running *task
	idle    []*task // have finished their bodies, and can be given others
	stopped bool    // makes every wait fail, which ends the tasks
}

// task is a coroutine, so that clients can be written as if they blocked.
type task struct {
	body    func()
	resume  func()
	end     func()
	suspend func(struct{}) bool
}

func (s *scheduler) after(d time.Duration, do func()) {
	s.due.add(s.now+max(d, 0), do)
}

// step runs the next event.
func (s *scheduler) step() {
	e := s.due.pop()
	s.now = e.at
	e.do()
}

// Go starts a task.
func (s *scheduler) Go(body func()) {
	s.after(0, func() {
		if s.stopped {
			return
		}
		t := s.idleTask()
		t.body = body
		t.resume()
	})
}

// idleTask returns a task that has no body. Tasks are used again, since a new one must grow its stack.
func (s *scheduler) idleTask() *task {
	if last := len(s.idle) - 1; last >= 0 {
		t := s.idle[last]
		s.idle = s.idle[:last]
		return t
	}
	t := new(task)
	next, end := iter.Pull(func(suspend func(struct{}) bool) {
		defer keepStack()
		t.suspend = suspend
		for more := true; more; more = suspend(struct{}{}) {
			t.body()
			t.body, s.idle = nil, append(s.idle, t)
		}
	})
	t.end, t.resume = end, func() {
		s.running = t
		next()
	}
	return t
}

// endIdleTasks frees their goroutines.
func (s *scheduler) endIdleTasks() {
	for _, t := range s.idle {
		t.end()
	}
	s.idle = nil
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
