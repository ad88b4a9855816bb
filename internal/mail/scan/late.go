package scan

// This file keeps the mail that the node did not take when it came, and sends it again.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

const (
	// Messages wait for the node to answer or have room, for up to latePatience, which is the default window. maxLate may be on no disk.
	maxLate      = 4096
	latePatience = 7 * 24 * time.Hour
	// Once crowdedLate are on no disk, those of them that are older than two default epochs give way to newer ones.
	crowdedLate = maxLate * 7 / 8
	stampLife   = 10 * time.Minute
	// Those that seem older at a start are looked at each clockEvery, and given up after clockPatience.
	clockEvery, clockPatience = 5 * time.Second, 24 * time.Hour
	// lateAtOnce share each of the node's syncs.
	lateAtOnce = 64
	// They use what live mail leaves of so many sightings. The rest of what a node takes is for its other clients.
	latePerSecond = params.MailPerSecond * 4 / 5
	lateBurst     = params.MailBurst * 2 / 3
)

// kept is a message that waits for the node: in a file, or else in memory.
type kept struct {
	log     *slog.Logger
	at      time.Time
	file    stashed
	message *client.Message
}

// backlog has the messages that wait, oldest first.
type backlog struct {
	mu      sync.Mutex
	waiting flow.FIFO[kept]
	// sending counts those that have left it, and that the node does not have yet.
	sending int
}

func (b *backlog) len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting.Len() + b.sending
}

// add has a message sent in its turn.
func (b *backlog) add(k kept, send func(kept)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sending == lateAtOnce {
		b.waiting.Push(k)
		return
	}
	b.sending++
	go func() {
		for more := true; more; k, more = b.next() {
			send(k)
		}
	}()
}

func (b *backlog) next() (k kept, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting.Len() == 0 {
		b.sending--
		return k, false
	}
	return b.waiting.Pop(), true
}

// keep has a message wait for the node. The node may have it already, and a repeat does no harm.
func (s *Scanner) keep(log *slog.Logger, m client.Message, at time.Time) {
	if s.unstashed.Add(1) > maxLate {
		s.unstashed.Add(-1)
		log.Warn("too many messages are waiting for the node; this one may never be reported", "waiting", s.late.len())
		return
	}
	queued := make(chan struct{})
	go func() {
		defer close(queued)
		k := kept{log: log, at: at, message: &m}
		if file, err := s.stash.put(m, at); err == nil {
			k.file, k.message = file, nil
			s.unstashed.Add(-1)
		} else if s.stash.dir != "" {
			log.Warn("a message waits for the node in memory alone; give --state a folder with room, that this user can write", "error", err)
		}
		s.late.add(k, s.reportLate)
	}()
	select {
	case <-queued:
	case <-time.After(stashPatience):
	}
}

// Resume has the messages sent that an earlier process left waiting.
func (s *Scanner) Resume(log *slog.Logger) {
	files, err := s.stash.open()
	if err != nil {
		log.Warn("the mail that was waiting for the node cannot be read", "error", err)
	}
	s.resume(log, files, time.Now())
}

// resume holds back the files that seem too old to send, since a clock that is wrong at a start is most often put right soon.
func (s *Scanner) resume(log *slog.Logger, files []stashed, began time.Time) {
	var old []stashed
	for _, file := range files {
		if waited := max(0, time.Since(file.date())); waited >= latePatience && time.Since(began) < clockPatience {
			old = append(old, file)
		} else {
			s.late.add(kept{log: log, at: time.Now().Add(-waited), file: file}, s.reportLate)
		}
	}
	if len(old) > 0 {
		time.AfterFunc(clockEvery, func() { s.resume(log, old, began) })
	}
}

// Finish gives the messages that are waiting a last few seconds, before the process ends.
func (s *Scanner) Finish(log *slog.Logger) {
	for end := time.Now().Add(drain); s.late.len() > 0 && time.Now().Before(end); {
		time.Sleep(describeEvery / 10)
	}
	if left := s.unstashed.Load(); left > 0 {
		log.Warn("giving up messages that the node has not taken; they were delivered, and may not be counted", "messages", left)
	}
}

// reportLate sends a message that has had its result, until the node has it on disk. It keeps its date.
func (s *Scanner) reportLate(k kept) {
	m, inMemory := k.message, k.message != nil
	if inMemory {
		defer s.unstashed.Add(-1)
	} else {
		var err error
		if m, err = s.stash.read(k.file); err != nil {
			s.stash.count(k.file, -1)
			if !errors.Is(err, fs.ErrNotExist) { // One that came while Resume read the folder has two turns.
				k.log.Warn("a message that was waiting for the node cannot be read; delete its file", "error", err)
			}
			return
		}
		defer s.stash.remove(k.file)
	}
	ctx, cancel := context.WithDeadline(context.Background(), k.at.Add(latePatience))
	defer cancel()
	m.Kept = true
	again, err := s.tryLate(ctx, *m, k.at)
	for again && ctx.Err() == nil && (!inMemory || time.Since(k.at) < stampLife || s.unstashed.Load() <= crowdedLate) {
		time.Sleep(describeEvery) // It keeps its turn, so that all wait while the node is over its rate.
		again, err = s.tryLate(ctx, *m, k.at)
	}
	if err != nil {
		k.log.Warn("the node did not report a key of a message that had waited for it", "error", err)
	}
}

// tryLate says again if the node did not answer, or put it off.
func (s *Scanner) tryLate(ctx context.Context, m client.Message, at time.Time) (again bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stampLife)
	defer cancel()
	node, err := s.describeNode(ctx)
	if err != nil {
		return true, err
	}
	if err := s.latePace.WaitN(ctx, sightings(m, node)); err != nil {
		return false, err
	}
	sent := time.Now()
	judgement, err := s.judge(ctx, m, node, at)
	// The node takes a message that was an epoch on its way for one with a wrong date. That is no fault of the message's.
	heldUp := node.EpochSeconds > 0 && time.Since(sent).Seconds() > node.EpochSeconds/2
	switch again = putOff(judgement, err); {
	case takenWithoutEpoch(err):
		return false, nil
	case judgement.Unreported != "":
		return again || heldUp, errors.New(judgement.Unreported)
	}
	return again || unanswered(err) || unavailable(err), err
}

// unanswered is true of a proxy's error too, unless that says that it will never pass this request on.
func unanswered(err error) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return err != nil && (!answered || refusal.Foreign && refusal.Code != http.StatusBadRequest && refusal.Code != http.StatusRequestEntityTooLarge)
}

// shutOut is how a node answers while its token or its list of clients does not fit the milter's.
func shutOut(err error) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return answered && (refusal.Code == http.StatusUnauthorized || refusal.Code == http.StatusForbidden)
}

// unavailable is how a node with no epoch answers, though it takes mail as ever.
func unavailable(err error) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return answered && !refusal.Foreign && refusal.Code == http.StatusServiceUnavailable
}

func takenWithoutEpoch(err error) bool {
	return err != nil && strings.Contains(err.Error(), client.TakenWithoutEpoch)
}

// putOff says whether a key was refused that the node may take later.
func putOff(judgement client.Judgement, err error) bool {
	why := fmt.Sprint(judgement.Unreported, err)
	return overloaded(judgement, err) || shutOut(err) || strings.Contains(why, peer.ErrDisk.Error()) ||
		strings.Contains(why, peer.ErrNoEpoch.Error()) && !takenWithoutEpoch(err)
}

// overloaded says whether a key was refused for the node's rate. One with no epoch says so only in words.
func overloaded(judgement client.Judgement, err error) bool {
	if refusal, answered := errors.AsType[*client.Error](err); answered {
		return refusal.Code == http.StatusTooManyRequests || strings.Contains(refusal.Message, peer.ErrOverloaded.Error())
	}
	return strings.Contains(judgement.Unreported, peer.ErrOverloaded.Error())
}

// sightings returns the most that a gateway's message is to a node: one of each key under each scheme.
func sightings(m client.Message, node *client.Status) int {
	keys := max(len(m.Keys), len(m.FamiliarKeys))
	for _, t := range m.Traits {
		if t.Report && !m.Reply {
			keys++
		}
	}
	return min(2, cmp.Or(len(node.Schemes), 2)) * keys
}

// repeats notes a live message, and says whether one with the very same keys has just been sent.
func (s *Scanner) repeats(m client.Message) bool {
	var hash uint32
	for _, key := range m.Keys {
		hash = crc32.Update(hash, crc32.IEEETable, key.Fingerprint)
	}
	for _, t := range m.Traits {
		if t.Report {
			hash = crc32.Update(hash, crc32.IEEETable, fingerprint.ScopeOf(m).Reported(t))
		}
	}
	return s.lately[hash%uint32(len(s.lately))].Swap(hash) == hash
}
