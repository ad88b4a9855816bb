package check

// This file judges nothing. It says where a run was short of room, so that a failure explains itself.

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// shownMachines is how many of the busiest are printed.
const shownMachines = 3

// Machine is how busy one was while the trace played.
type Machine struct {
	Number int
	// Busy is a share of all its cores, and Peak the highest share between two samples.
	Busy, Peak float64
	// These are in cores.
	Honest, Liars, Lab, Rest float64
}

// Queue is what the honest peers' queues of one name did during the watch.
type Queue struct {
	Name        string
	Dropped     uint64
	Dropping    int // peers
	WaitingLast int // over all peers, when each was last asked
	WaitingMost int // at one peer
}

// machines returns them busiest first.
func (r *run) machines() []Machine {
	samples := map[int][]history.Effort{}
	for _, e := range r.Efforts {
		if e.At >= 0 && e.At <= Time(r.Header.Epochs)*r.Header.Epoch {
			samples[e.Machine] = append(samples[e.Machine], e)
		}
	}
	var machines []Machine
	for _, number := range slices.Sorted(maps.Keys(samples)) {
		if len(samples[number]) >= 2 {
			machines = append(machines, machine(samples[number]))
		}
	}
	slices.SortStableFunc(machines, func(a, b Machine) int { return cmp.Compare(b.Busy, a.Busy) })
	return machines
}

func machine(samples []history.Effort) Machine {
	slices.SortStableFunc(samples, func(a, b history.Effort) int { return cmp.Compare(a.At, b.At) })
	rise := func(samples []history.Effort, counter func(history.Effort) Time) float64 {
		return growth(samples, func(e history.Effort) float64 { return counter(e).Seconds() })
	}
	busy := func(e history.Effort) Time { return e.Busy }
	share := func(samples []history.Effort) float64 {
		return ratio(rise(samples, busy), rise(samples, func(e history.Effort) Time { return e.All }))
	}
	cores := func(counter func(history.Effort) Time) float64 {
		return ratio(rise(samples, counter), (samples[len(samples)-1].At - samples[0].At).Seconds())
	}
	m := Machine{
		Number: samples[0].Machine, Busy: share(samples),
		Honest: cores(func(e history.Effort) Time { return e.Honest }),
		Liars:  cores(func(e history.Effort) Time { return e.Liars }),
		Lab:    cores(func(e history.Effort) Time { return e.Lab }),
	}
	m.Rest = max(0, cores(busy)-m.Honest-m.Liars-m.Lab)
	for i := range len(samples) - 1 {
		m.Peak = max(m.Peak, share(samples[i:i+2]))
	}
	return m
}

// queues returns those in which anything was seen to wait or be dropped, most drops first.
func (r *run) queues() []Queue {
	statuses := make([][]history.Status, r.Header.Nodes)
	for _, s := range r.Statuses {
		if s.Sent <= r.watched {
			statuses[s.Peer] = append(statuses[s.Peer], s)
		}
	}
	totals := map[string]Queue{}
	for _, p := range r.honest {
		for name, own := range queuesOf(statuses[p]) {
			q := totals[name]
			totals[name] = Queue{
				Name: name, Dropped: q.Dropped + own.Dropped, Dropping: q.Dropping + own.Dropping,
				WaitingLast: q.WaitingLast + own.WaitingLast, WaitingMost: max(q.WaitingMost, own.WaitingMost),
			}
		}
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b Queue) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.WaitingMost, a.WaitingMost), cmp.Compare(a.Name, b.Name))
	})
}

// queuesOf reads one peer's statuses. A count of drops that has fallen has started again.
func queuesOf(statuses []history.Status) map[string]Queue {
	slices.SortStableFunc(statuses, func(a, b history.Status) int { return cmp.Compare(a.Sent, b.Sent) })
	queues, before := map[string]Queue{}, map[string]history.Queue{}
	for _, s := range statuses {
		now := map[string]history.Queue{}
		for _, q := range s.Queues {
			now[q.Name] = history.Queue{Waiting: now[q.Name].Waiting + q.Waiting, Dropped: now[q.Name].Dropped + q.Dropped}
		}
		for name, seen := range now {
			q := queues[name]
			if q.Dropped += seen.Dropped; seen.Dropped >= before[name].Dropped {
				q.Dropped -= before[name].Dropped
			}
			q.Dropping, q.WaitingMost = int(min(1, q.Dropped)), max(q.WaitingMost, seen.Waiting)
			queues[name] = q
		}
		before = now
	}
	for name, q := range queues {
		q.WaitingLast = before[name].Waiting
		queues[name] = q
	}
	return queues
}

func (res *Result) printMachines(w io.Writer) {
	if len(res.Machines) == 0 {
		return
	}
	var sum Machine
	var busiest []string
	for i, m := range res.Machines {
		sum.Honest, sum.Liars, sum.Lab, sum.Rest = sum.Honest+m.Honest, sum.Liars+m.Liars, sum.Lab+m.Lab, sum.Rest+m.Rest
		if i < shownMachines {
			busiest = append(busiest, fmt.Sprintf("number %d, %.0f%% (peak %.0f%%)", m.Number, 100*m.Busy, 100*m.Peak))
		}
	}
	fmt.Fprintf(w, "machines: the median was %.0f%% busy; the busiest: %s; cores in all: honest %.1f, liars %.1f, lab %.1f, other %.1f\n",
		100*res.Machines[len(res.Machines)/2].Busy, strings.Join(busiest, "; "), sum.Honest, sum.Liars, sum.Lab, sum.Rest)
}

func (res *Result) printQueues(w io.Writer) {
	var dropped, waiting []string
	for _, q := range res.Queues {
		if q.Dropped > 0 {
			dropped = append(dropped, fmt.Sprintf("%s %d at %d peers", q.Name, q.Dropped, q.Dropping))
		}
		if q.WaitingMost > 0 {
			waiting = append(waiting, fmt.Sprintf("%s %d, %d", q.Name, q.WaitingMost, q.WaitingLast))
		}
	}
	if len(dropped) > 0 {
		fmt.Fprintf(w, "dropped by queues: %s\n", strings.Join(dropped, "; "))
	}
	if len(waiting) > 0 {
		fmt.Fprintf(w, "waiting in queues (the most at one peer, and in all at the end): %s\n", strings.Join(waiting, "; "))
	}
}
