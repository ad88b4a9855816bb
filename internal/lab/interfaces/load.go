package interfaces

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

// These are what a call can come to, besides a right answer. Any other error ends the measurement.
var errRefused, errWrong = errors.New("refused"), errors.New("wrong")

// A client keeps up to so many calls open until told says to stop, and tells how each has ended.
type client func(open int, told func(outcome error) (more bool)) error

// A dialler makes a client, which lasts as long as ctx.
type dialler func(ctx context.Context) (client, error)

// inTurn makes a client that has one call open.
func inTurn(call func() error) client {
	return func(_ int, told func(error) bool) error {
		for {
			outcome := call()
			if outcome != nil && outcome != errRefused && outcome != errWrong {
				return outcome
			}
			if !told(outcome) {
				return nil
			}
			if outcome == errRefused {
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
}

// A load says how a row is measured.
type load struct {
	name   string
	target float64
	dial   dialler
	// Under the full load so many clients each keep so many calls open. A call has so many items, or one.
	clients, open, items int
	// The light load has so many calls, with a pause before each.
	samples int
	pause   time.Duration
	// burst, if set, ends the full load after so many items. Otherwise it is timed once it has run for warm.
	burst int
	warm  time.Duration
	// rest is left before each load, for the node's allowance to build up.
	rest time.Duration
	// pids are the server's.
	pids []int
	// alongside, if set, runs during the full load.
	alongside func(context.Context) error
}

// outcomes counts calls.
type outcomes struct{ right, refused, wrong atomic.Int64 }

func (o *outcomes) add(outcome error) {
	switch outcome {
	case nil:
		o.right.Add(1)
	case errRefused:
		o.refused.Add(1)
	default:
		o.wrong.Add(1)
	}
}

func (b bench) run(ctx context.Context, l load) (err error) {
	if !b.Only.MatchString(l.name) {
		return nil
	}
	if b.Quick {
		l.samples, l.rest, l.warm, l.burst = min(l.samples, 3), 0, 0, min(l.burst, l.clients*max(1, l.items))
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var counted outcomes
	row := Row{Name: l.name, Target: l.target}
	if row.Waits, err = l.light(ctx, &counted); err != nil {
		return err
	}
	if row.PerSecond, row.CPU, err = l.full(ctx, b.Length, &counted); err != nil {
		return err
	}
	row.Refused, row.Wrong = int(counted.refused.Load()), int(counted.wrong.Load())
	b.tell(row)
	return nil
}

func (l load) light(ctx context.Context, counted *outcomes) (waits []time.Duration, err error) {
	if err := sleep(ctx, l.rest); err != nil {
		return nil, err
	}
	c, err := l.dial(ctx)
	for err == nil && len(waits) < l.samples {
		time.Sleep(l.pause)
		began := time.Now()
		err = c(1, func(outcome error) bool {
			counted.add(outcome)
			return false
		})
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	return waits, err
}

func (l load) full(ctx context.Context, length time.Duration, counted *outcomes) (perSecond float64, cpuEach time.Duration, err error) {
	if err := sleep(ctx, l.rest); err != nil {
		return 0, 0, err
	}
	var beside, calling errgroup.Group
	var over atomic.Bool
	var left atomic.Int64
	items := max(1, l.items)
	left.Store(int64(l.burst/items - l.clients))
	before, cpu, began := counted.right.Load(), cores.Used(l.pids), time.Now()
	for range l.clients {
		calling.Go(func() error {
			c, err := l.dial(ctx)
			if err != nil {
				return err
			}
			return c(l.open, func(outcome error) bool {
				counted.add(outcome)
				return !over.Load() && (l.burst == 0 || left.Add(-1) >= 0)
			})
		})
	}
	if l.burst == 0 {
		time.Sleep(l.warm)
		before, cpu, began = counted.right.Load(), cores.Used(l.pids), time.Now()
	}
	if l.alongside != nil {
		beside.Go(func() error { return l.alongside(ctx) })
	}
	if l.burst > 0 {
		_ = calling.Wait() // The next Wait returns the error too.
	} else {
		err = sleep(ctx, length)
	}
	done, cpu, took := (counted.right.Load()-before)*int64(items), cores.Used(l.pids)-cpu, time.Since(began)
	over.Store(true)
	return float64(done) / took.Seconds(), cpu / time.Duration(max(1, done)), errors.Join(err, calling.Wait(), beside.Wait())
}

func connect(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}
