package flow_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestABucketGivesItsBurstAndThenItsRate(t *testing.T) {
	b, taken := flow.NewBucket(8, 20), 0
	for now := time.Duration(0); now <= 10*time.Second; now += time.Second / 16 {
		for b.Take(now) {
			taken++
		}
	}
	if taken != 20+80 {
		t.Errorf("it gave %d tokens", taken)
	}
	if b.Spend(time.Hour, 1e9); b.Tokens(0) != -20 {
		t.Errorf("its debt is %v, and must stop at its burst", b.Tokens(0))
	}
	if b.Spend(time.Hour, -1e9); b.Tokens(time.Hour) != 20 {
		t.Errorf("a gift fills it to %v", b.Tokens(time.Hour))
	}
}

func TestAFIFOAgreesWithASlice(t *testing.T) {
	var q flow.FIFO[int]
	var model []int
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		got, want := 0, 0
		switch choice := random.IntN(4); {
		case choice < 2 || len(model) == 0:
			q.Push(i)
			model = append(model, i)
			got, want = q.Front(), model[0]
		case choice == 2:
			got, want, model = q.Pop(), model[0], model[1:]
		default:
			got, want, model = q.PopBack(), model[len(model)-1], model[:len(model)-1]
		}
		if got != want || q.Len() != len(model) {
			t.Fatalf("step %d: got %d with %d left, want %d with %d", i, got, q.Len(), want, len(model))
		}
	}
}

func TestTimersComeDueInOrder(t *testing.T) {
	var timers flow.Timers[int]
	for _, due := range rand.New(rand.NewPCG(1, 2)).Perm(100) {
		timers.Set(time.Duration(due), due)
	}
	for now := range 100 {
		if timers.Due(time.Duration(now-1)) || !timers.Due(time.Duration(now)) || timers.Pop() != now || timers.Len() != 99-now {
			t.Fatalf("wrong at %d", now)
		}
	}
}

// A flooder on link 1 makes up every seat, and one on link 2 shares its link with a modest sender.
func TestAModestSenderLosesNothingAndDoesNotWait(t *testing.T) {
	type item struct {
		from  flow.Sender
		round int
	}
	const maxBytes, perRound = 1000, 12
	q, random := flow.NewFair[item](maxBytes), rand.New(rand.NewPCG(1, 2))
	modest := []flow.Sender{{Link: 2, Seat: 1}, {Link: 3}}
	pushed, served := 0, 0
	push := func(from flow.Sender, round int) {
		pushed++
		for _, dropped := range q.Push(from, item{from, round}, 1+random.IntN(10)) {
			if slices.Contains(modest, dropped.from) {
				t.Fatalf("%+v was dropped", dropped)
			}
		}
		if q.Bytes() > maxBytes {
			t.Fatalf("it holds %d bytes", q.Bytes())
		}
	}
	for round := range 500 {
		for range 50 {
			push(flow.Sender{Link: 1, Seat: random.IntN(20)}, round)
			push(flow.Sender{Link: 2}, round)
		}
		push(modest[0], round)
		push(modest[1], round)
		prompt := 0
		for range perRound {
			if it := q.Pop(); it.round == round && slices.Contains(modest, it.from) {
				prompt++
			}
			q.Charge(1)
			served++
		}
		if prompt != len(modest) {
			t.Fatalf("in round %d, %d modest senders were served", round, prompt)
		}
	}
	if served+int(q.Dropped())+q.Len() != pushed {
		t.Errorf("of %d, %d were served, %d were dropped and %d wait", pushed, served, q.Dropped(), q.Len())
	}
}

func TestSendersShareCostAndIdlenessEarnsNothing(t *testing.T) {
	q, costs := flow.NewFair[roster.ID](1<<30), []int64{1, 10}
	serve := func(links int) (spent [2]int64) {
		for range 1100 {
			for link := range roster.ID(links) {
				q.Push(flow.Sender{Link: link}, link, 64<<10)
			}
			link := q.Pop()
			q.Charge(costs[link])
			spent[link] += costs[link]
		}
		return spent
	}
	serve(1)
	if spent := serve(2); max(spent[0], spent[1])-min(spent[0], spent[1]) > 10 {
		t.Errorf("they spent %v", spent)
	}
}

// flood keeps some classes' queues full for so long, and returns the work that each got.
func flood(classes []params.Class, budget params.Work, length time.Duration) []params.Work {
	s, spent := flow.NewScheduler[int](), make([]params.Work, len(classes))
	const cost = 100 * time.Microsecond
	for now := time.Duration(0); now < length; now += params.Tick {
		for i, c := range classes {
			for range budget / cost {
				s.Push(c.Kinds[0], flow.Sender{}, i, 1024)
			}
		}
		s.Serve(now, budget, func(i int) params.Work {
			spent[i] += cost
			return cost
		})
	}
	return spent
}

func near(got, want params.Work) bool { return got > want*9/10 && got < want*11/10 }

func TestClassesShareABudgetByWeight(t *testing.T) {
	const budget, ticks = 2 * time.Millisecond, 500
	weights := 0
	for _, c := range params.Classes {
		weights += c.Weight
	}
	for i, spent := range flood(params.Classes, budget, ticks*params.Tick) {
		c := params.Classes[i]
		if want := ticks * budget * params.Work(c.Weight) / params.Work(weights); !near(spent, want) {
			t.Errorf("%s got %v, want about %v", c.Name, spent, want)
		}
	}
}

func TestAClassIsBoundedOnAnIdlePeer(t *testing.T) {
	const seconds = 30
	for _, c := range params.Classes {
		if spent := flood([]params.Class{c}, params.TickWork, seconds*time.Second)[0]; spent > c.PerSecond*seconds*11/10 {
			t.Errorf("%s got %v in %d seconds", c.Name, spent, seconds)
		}
	}
}

func TestAHeldClassWaitsAndOthersDoNot(t *testing.T) {
	s := flow.NewScheduler[wire.Kind]()
	s.Push(wire.Receipt, flow.Sender{}, wire.Receipt, 1)
	s.Push(wire.Update, flow.Sender{}, wire.Update, 1)
	for _, want := range []wire.Kind{wire.Update, wire.Receipt} {
		var served []wire.Kind
		s.Hold(wire.Receipt, want != wire.Receipt)
		s.Serve(0, params.TickWork, func(kind wire.Kind) params.Work {
			served = append(served, kind)
			return params.MessageWork
		})
		if !slices.Equal(served, []wire.Kind{want}) {
			t.Errorf("served %v, want only %v", served, want)
		}
	}
}

func TestEveryKindThatWaitsHasOneQueue(t *testing.T) {
	for kind := range wire.Kinds + 2 {
		s, waiting := flow.NewScheduler[int](), 0
		s.Push(kind, flow.Sender{}, 0, 1)
		for _, q := range s.Queues() {
			waiting += q.Waiting
		}
		waits := kind.Known() && !kind.In(wire.Observation, wire.Heartbeat) && !plane.InOrder(wire.Message{Kind: kind}) || kind == params.Carried || kind == params.Loud
		if (waiting == 1) != waits {
			t.Errorf("%v is in %d queues", kind, waiting)
		}
	}
}

// A liar's messages are short and costly, and too few to fill the queue.
func TestNobodyWaitsBehindAFewCostlyMessages(t *testing.T) {
	const liar, honest, cost = 1, 2, 20 * time.Millisecond
	s := flow.NewScheduler[roster.ID]()
	for range 30 {
		s.Push(wire.Summary, flow.Sender{Link: liar}, liar, flow.Overhead)
	}
	s.Push(wire.Summary, flow.Sender{Link: honest}, honest, flow.Overhead)
	served := false
	for now := time.Duration(0); now < time.Second; now += params.Tick {
		s.Serve(now, params.TickWork, func(from roster.ID) params.Work {
			served = served || from == honest
			return cost
		})
	}
	if !served {
		t.Error("the honest message still waits after a second")
	}
}
