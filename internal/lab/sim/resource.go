package sim

import "time"

// A resource is something that takes time to use: a machine's cores, its disk,
// or one direction of a node's network connection. Its users take turns, as
// processes do at a core and TCP streams do at a bottleneck.
//
// Work is counted in the resource's own unit, such as bytes.
type resource struct {
	clock   *scheduler
	servers int     // how many users it serves at once
	rate    float64 // units a second at each server; 0 means that work takes no time

	busy    int // servers
	waiting fifo[*user]
}

// turnLength is how long one user keeps a server. It is Linux's time slice.
const turnLength = 3 * time.Millisecond

// A user is one queue of jobs at a resource. They are done in order.
type user struct {
	resource *resource
	jobs     fifo[job]
	entered  bool // it is waiting or being served
	stopped  bool // its jobs wait until proceed
	served   time.Duration
}

type job struct {
	work int64
	done func()
}

// limit changes the resource. Turns that have begun end as they would have.
func (r *resource) limit(servers int, rate float64) {
	r.servers, r.rate = servers, rate
	r.dispatch()
}

func (r *resource) limited() bool { return r.rate > 0 }

func (r *resource) dispatch() {
	for r.waiting.len() > 0 && (r.busy < r.servers || !r.limited()) {
		r.busy++
		r.serve(r.waiting.pop(), turnLength)
	}
}

// serve works on the user's first job, for at most what is left of its turn.
func (r *resource) serve(u *user, turn time.Duration) {
	if turn <= 0 || u.jobs.len() == 0 || u.stopped {
		r.busy--
		u.entered = false
		u.enter()
		r.dispatch()
		return
	}
	first := u.jobs.first()
	work, takes := first.work, time.Duration(0)
	if r.limited() && !r.clock.stopped {
		work = min(work, 1+int64(r.rate*turn.Seconds()))
		takes = time.Duration(float64(work) * float64(time.Second) / r.rate)
	}
	first.work -= work
	u.served += takes
	r.clock.after(takes, func() {
		if u.jobs.len() > 0 && u.jobs.first().work == 0 && !u.stopped {
			u.jobs.pop().done()
		}
		r.serve(u, turn-takes)
	})
}

// immediate says whether a job would be done at once, in no time.
func (u *user) immediate() bool { return !u.resource.limited() && !u.entered && u.jobs.len() == 0 }

// do calls done when the user's earlier jobs, and then this work, have been
// done. Unless the user is immediate, that is in a later event.
func (u *user) do(work int64, done func()) {
	if u.immediate() {
		done()
		return
	}
	u.jobs.push(job{work, done})
	u.enter()
}

// doNext is do for the second part of a job, which goes ahead of the others.
// Only a job's done may call it.
func (u *user) doNext(work int64, done func()) {
	if !u.entered {
		done()
		return
	}
	u.jobs.pushFirst(job{work, done})
}

func (u *user) enter() {
	if !u.entered && !u.stopped && u.jobs.len() > 0 {
		u.entered = true
		u.resource.waiting.push(u)
		u.resource.dispatch()
	}
}

// stop makes the user's jobs wait until proceed.
func (u *user) stop() { u.stopped = true }

func (u *user) proceed() {
	u.stopped = false
	u.enter()
}

// abandon drops the user's jobs.
func (u *user) abandon() { u.jobs = fifo[job]{} }

// fifo is a queue in a ring.
type fifo[T any] struct {
	ring        []T // its length is 0 or a power of two
	head, count int
}

func (q *fifo[T]) len() int { return q.count }

func (q *fifo[T]) at(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

func (q *fifo[T]) first() *T { return q.at(0) }

func (q *fifo[T]) push(v T) {
	q.makeRoom()
	*q.at(q.count) = v
	q.count++
}

func (q *fifo[T]) pushFirst(v T) {
	q.makeRoom()
	q.head--
	q.count++
	*q.first() = v
}

func (q *fifo[T]) pop() T {
	var zero T
	v := *q.first()
	*q.first() = zero
	q.head++
	q.count--
	return v
}

func (q *fifo[T]) makeRoom() {
	if q.count < len(q.ring) {
		return
	}
	larger := make([]T, max(2, 2*q.count))
	for i := range q.count {
		larger[i] = *q.at(i)
	}
	q.ring, q.head = larger, 0
}
