// Package warm runs short tasks on goroutines whose stacks have already grown.
// A new goroutine for each of thousands a second would copy its stack several times.
package warm

import "sync"

// Pool is a sync.WaitGroup whose goroutines wait for another task. No task waits for a goroutine.
type Pool struct {
	tasks   chan func()
	done    <-chan struct{}
	workers sync.WaitGroup
}

// NewPool returns one whose goroutines wait until done is closed. It still runs tasks after that.
func NewPool(done <-chan struct{}) *Pool { return &Pool{tasks: make(chan func()), done: done} }

// Go starts a task at once.
func (p *Pool) Go(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.workers.Go(func() { p.work(task) })
	}
}

func (p *Pool) work(task func()) {
	for {
		task()
		select {
		case task = <-p.tasks:
		case <-p.done:
			return
		}
	}
}

// Wait returns once done is closed, and every task has ended.
func (p *Pool) Wait() { p.workers.Wait() }
