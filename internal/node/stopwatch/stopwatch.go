// Package stopwatch records when items pass a node on their way to the list, and how the node spends its time.
// It stands between a driver and what that drives, so a node that has none pays nothing.
package stopwatch

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/node/thrift"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Env names a variable that, when not empty, has a node append its records to FileName in its folder. It gains no speed.
// It is off because the file grows without limit. `tallylab run --timed` turns it on: see journal/where-the-time-goes.md.
const Env, FileName = "TALLYFOLD_STOPWATCH", "stopwatch.jsonl"

// A Stage is a point that an item passes. A node records only the first time.
type Stage uint8

// The stages, in their usual order.
const (
	Gathered  Stage = iota + 1 // a keeper has enough reports
	Proved                     // it sends a proof, or offers one
	AtJury                     // a juror has a proof
	Proposed                   // a juror makes a proposal, or has one
	Certified                  // such a juror has the update
)

// A Record has a Stage and a Fingerprint, or else Spent.
type Record struct {
	At          time.Time
	Stage       Stage  `json:",omitempty"`
	Fingerprint string `json:",omitempty"`
	Spent       *Spent `json:",omitempty"`
}

// Spent is the time since the last such record. The first five add up to all of it.
type Spent struct {
	// Computing and Linking are the ticks' CPU time: the second for reading, writing and encrypting frames.
	Computing, Linking time.Duration
	// Stalled is the rest of the ticks' length, in which they waited for a core, a lock or a file.
	Stalled time.Duration
	// Asleep is what the node meant to wait between ticks, and Late how much longer it did.
	Asleep, Late time.Duration
	// Between is the CPU time between ticks: clients, syncs, the collector, and waking.
	Between time.Duration
	// Syncing is for how long a sync was under way, beside all that.
	Syncing      time.Duration
	Ticks, Syncs int
}

const (
	spentEvery = 2 * time.Second
	// One item in so many is followed, the same at every node.
	sampleOdds = 4
	// maxFollowed bounds the memory of stages. Then it begins again, and some are recorded twice.
	maxFollowed = 1 << 16
)

// Follows says whether an item is in the sample.
func Follows(fingerprint []byte) bool { return fingerprint[len(fingerprint)-1]%sampleOdds == 0 }

// A Watch is for the goroutine that ticks, except for Sync.
type Watch struct {
	out    *bufio.Writer
	passed map[evidence.Item]stages
	spent  Spent
	// woke is when the tick began, and wokeCPU what the process had used by then.
	woke, recorded time.Time
	wokeCPU        time.Duration
	syncing, syncs atomic.Int64
}

type stages uint8

func (s stages) has(stage Stage) bool { return s&(1<<stage) != 0 }

// New returns a watch that writes to out every few seconds. What out refuses is lost.
func New(out io.Writer) *Watch {
	now := time.Now()
	return &Watch{out: bufio.NewWriterSize(out, 64<<10), passed: map[evidence.Item]stages{}, woke: now, recorded: now, wokeCPU: thrift.CPUTime()}
}

// Pass notes that an item has reached a stage.
func (w *Watch) Pass(stage Stage, item evidence.Item) {
	if !Follows(item.Fingerprint()) || w.passed[item].has(stage) {
		return
	}
	if len(w.passed) == maxFollowed {
		clear(w.passed)
	}
	w.passed[item] |= 1 << stage
	w.write(Record{At: time.Now(), Stage: stage, Fingerprint: hex.EncodeToString(item.Fingerprint())})
}

func (w *Watch) write(r Record) { _ = json.NewEncoder(w.out).Encode(r) }

// Link times a tick's work on frames.
func (w *Watch) Link(work func()) {
	before := thrift.CPUTime()
	work()
	used := thrift.CPUTime() - before
	w.spent.Linking += used
	w.spent.Computing -= used
}

// Sleep ends a tick, and times the wait for the next.
func (w *Watch) Sleep(length time.Duration, sleep func(time.Duration)) {
	began, beganCPU := time.Now(), thrift.CPUTime()
	s := &w.spent
	s.Ticks++
	s.Computing += beganCPU - w.wokeCPU
	s.Stalled += max(0, began.Sub(w.woke)-(beganCPU-w.wokeCPU))
	if began.Sub(w.recorded) >= spentEvery {
		s.Syncing, s.Syncs = time.Duration(w.syncing.Swap(0)), int(w.syncs.Swap(0))
		w.write(Record{At: began, Spent: s})
		_ = w.out.Flush()
		*s, w.recorded = Spent{}, began
	}
	sleep(length)
	w.woke, w.wokeCPU = time.Now(), thrift.CPUTime()
	s.Asleep += max(0, length)
	s.Late += w.woke.Sub(began) - max(0, length)
	s.Between += w.wokeCPU - beganCPU
}

// Sync times one.
func (w *Watch) Sync(sync func() error) error {
	began := time.Now()
	err := sync()
	w.syncing.Add(int64(time.Since(began)))
	w.syncs.Add(1)
	return err
}

// Read returns the records of a file, but for those that a crash has torn.
func Read(file []byte) (records []Record) {
	for line := range bytes.Lines(file) {
		if r := (Record{}); json.Unmarshal(line, &r) == nil {
			records = append(records, r)
		}
	}
	return records
}
