package workload

import (
	"container/heap"
	"math"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// agenda holds lines until their time. Those of one instant keep their order.
type agenda struct {
	share     trace.Share // Lines that it does not need are left out.
	newcomers []newcomer
	queue     queue
	added     int
}

func (a *agenda) add(line trace.Line) {
	for _, n := range a.newcomers {
		line = n.recast(line)
	}
	line, needed := a.share.Part(line)
	if !needed {
		return
	}
	line.T = toMillisecond(line.T)
	a.added++
	heap.Push(&a.queue, entry{line, a.added})
}

// release emits the lines that are due by time t.
func (a *agenda) release(t float64, emit func(trace.Line) error) error {
	for len(a.queue) > 0 && a.queue[0].line.T <= t {
		if err := emit(heap.Pop(&a.queue).(entry).line); err != nil {
			return err
		}
	}
	return nil
}

func toMillisecond(t float64) float64 { return math.Floor(t*1000) / 1000 }

type entry struct {
	line  trace.Line
	order int
}

// queue implements heap.Interface.
type queue []entry

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(e any)   { *q = append(*q, e.(entry)) }

func (q queue) Less(i, j int) bool {
	return q[i].line.T < q[j].line.T || q[i].line.T == q[j].line.T && q[i].order < q[j].order
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
