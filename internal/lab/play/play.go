// Package play plays a trace on a network, and records what its clients see.
//
// It does what package history asks of a recorder: it delivers the mail,
// imposes the faults, watches every honest peer, and ends with the audit. The
// load is open-loop: nothing that a node does delays the trace. The same code
// drives real processes and the simulator, through the Network interface.
package play

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/meeting"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	watchEpochs = 2           // after the trace's last
	maxLag      = time.Second // behind the trace, before the player says so
)

// errStopped is returned when the network is shut down before the run's end.
var errStopped = errors.New("the run was interrupted")

// Options says what to play.
type Options struct {
	// Next returns the trace's lines, and then io.EOF.
	Next   func() (trace.Line, error)
	Header trace.Header
	// Founded is the network, and Signer makes keys as its peers do.
	Founded *founding.Network
	Signer  *sig.Network
	// Seed picks the samples.
	Seed uint64
	// Meet is for a network across machines. It hands in a note on a topic, and returns
	// those of all machines that came within so long, by machine.
	Meet func(topic string, note any, patience time.Duration) (meeting.Notes, error)
	// Resume, if set, joins a trace that is under way.
	Resume *Resumption
	// Pursue, if set, picks followed reports that were saved. Each is sought in
	// its tally once its holding has ended, and recorded as an audit with no crash.
	Pursue func(history.Report) bool
	// Revisit has each pursued report sought again, in every epoch that can be asked about, for as long as it can.
	// With Pursue, it catches a report that is dropped late; the gain was not measured. Both are off because their
	// questions add load. Turn them on to test that saved reports last. No journal entry weighs them; journal/checker.md has the audit.
	Revisit bool
	// Sparing is for a player that takes CPU from the nodes. It tries one that has refused with small posts, and gives a slow one fuller ones.
	// Refused posts had taken nearly a tenth of a full machine. It is off because it is gentler than a mail queue, and simulated
	// nodes lose no CPU to the player. The live lab turns it on. See journal/full-machine.md.
	Sparing bool
	// Progress, if set, is told of each stage of the run.
	Progress func(stage string)
}

type player struct {
	Options
	net  Network
	rec  *history.Recorder
	head history.Header
	liar []bool
	mail []*mailbox // by peer; nil for one on another machine
	past past
	team team
	// aim is made when it is first needed, by the task that reads the trace.
	aim func(scheme string, fingerprint []byte) ([]byte, error)

	audit atomic.Bool // set when the watch has ended

	mu       sync.Mutex
	honest   []int // those on this machine
	rosters  []*roster.Roster
	random   *rand.Rand
	events   []trace.Line // faults and attacks that are due, the first being under way
	damage   damage
	subjects subjects
	err      error
}

// Run plays a trace from t=0, which should still lie ahead. Its tasks go on
// watching after it has returned, until the network is shut down.
func Run(net Network, rec *history.Recorder, opts Options) error {
	p := newPlayer(net, rec, opts)
	if opts.Resume != nil {
		p.resume(opts.Resume)
	}
	for _, peer := range p.honest {
		p.watch(peer)
	}
	net.Go(p.sampleUsage)
	net.Go(p.sampleLookups)
	net.Go(p.sampleTallies)

	p.announce("playing the trace")
	if err := p.playLines(); err != nil {
		return err
	}
	end := max(time.Duration(p.head.Epochs)*p.head.Epoch, net.Now())
	p.sleepUntil(end)
	p.announce("watching two more epochs")
	if !p.sleepUntil(end + watchEpochs*p.head.Epoch) {
		return errStopped
	}
	p.recordUsage()
	rec.Watched(net.Now())
	p.audit.Store(true)
	for _, held := range p.heldJuries(p.epochAt(0), p.epochAt(end)+watchEpochs-1) {
		p.announce(held)
	}

	p.announce("auditing")
	if !p.runAudit() {
		return errStopped
	}
	return p.failure()
}

func (p *player) watch(peer int) {
	p.net.Go(func() { p.watchList(peer) })
	p.net.Go(func() { p.watchStatus(peer) })
	p.net.Go(func() { p.watchCertified(peer) })
}

func newPlayer(net Network, rec *history.Recorder, opts Options) *player {
	head := rec.History().Header
	places := head.Nodes + trace.MaxNewcomers
	p := &player{
		Options: opts, net: net, rec: rec, head: head, rosters: []*roster.Roster{opts.Founded.Roster},
		liar:   make([]bool, places),
		mail:   make([]*mailbox, places),
		random: rand.New(rand.NewPCG(opts.Seed, 0)),
		damage: damage{killed: make([]bool, places), paused: make([]bool, places)},
	}
	for _, peer := range head.Liars {
		p.liar[peer] = true
	}
	for peer := range head.Nodes {
		if net.Node(peer) == nil {
			continue
		}
		p.mail[peer] = &mailbox{peer: peer, sparing: opts.Sparing}
		if !p.liar[peer] {
			p.honest = append(p.honest, peer)
		}
	}
	return p
}

func (p *player) playLines() error {
	var lag time.Duration
	for {
		line, err := p.Next()
		if errors.Is(err, io.EOF) {
			p.endReplay()
			if lag > maxLag {
				p.announce(fmt.Sprintf("the lab fell up to %.1f s behind the trace, which counts in the times to flag; the machine is overloaded", lag.Seconds()))
			}
			return nil
		} else if err != nil {
			return err
		}
		if p.expectNewcomers(line); line.At() < p.past.until {
			p.replay(line)
			continue
		}
		p.endReplay()
		if !p.sleepUntil(line.At()) {
			return errStopped
		}
		lag = max(lag, p.net.Now()-line.At())
		if line.Deliver != "" {
			p.offer(line)
		} else {
			p.schedule(line)
		}
		if err := p.failure(); err != nil {
			return err
		}
	}
}

func (p *player) announce(stage string) {
	if p.Progress != nil {
		p.Progress(stage)
	}
}

// fail keeps the lab's first failure: a run that left out a fault proves nothing.
func (p *player) fail(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		p.err = err
	}
}

func (p *player) failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.err
}

func (p *player) sleepUntil(t history.Time) bool { return p.net.Sleep(t - p.net.Now()) }

// await polls until done returns true, and says whether it did so by the deadline.
func (p *player) await(deadline history.Time, done func() bool) bool {
	for !done() {
		if p.net.Now() >= deadline || !p.net.Sleep(pollEvery) {
			return false
		}
	}
	return true
}

// inParallel runs task(0) to task(n-1) side by side, and waits for them all.
func (p *player) inParallel(n int, task func(i int)) {
	var finished atomic.Int64
	for i := range n {
		p.net.Go(func() {
			task(i)
			finished.Add(1)
		})
	}
	for finished.Load() < int64(n) && p.net.Sleep(postEvery) {
	}
}

// draw returns a random number below n.
func (p *player) draw(n int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.random.IntN(n)
}

// epochStart returns when an epoch begins.
func (p *player) epochStart(epoch uint64) history.Time {
	return p.head.Start.Sub(p.head.Zero) + time.Duration(epoch-1)*p.head.Epoch
}

func (p *player) epochAt(t history.Time) uint64 { return uint64((t-p.epochStart(1))/p.head.Epoch) + 1 }
