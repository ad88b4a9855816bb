package scan

// This file keeps the mail that the node did not take when it came, and sends it again.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

const (
	// maxLate messages wait for the node to answer or have room, for up to latePatience, which is the default window.
	maxLate      = 4096
	latePatience = 7 * 24 * time.Hour
	// Once crowdedLate wait, those that are older than a stamp's life, with the default epochs, give way to newer ones.
	crowdedLate = maxLate * 7 / 8
	stampLife   = 10 * time.Minute
	// lateAtOnce share each of the node's syncs.
	lateAtOnce = 64
	// They use what live mail leaves of so many sightings. The rest of what a node takes is for its other clients.
	latePerSecond = params.MailPerSecond * 4 / 5
	lateBurst     = params.MailBurst * 2 / 3
)

// keep has a message wait for the node. The node may have it already, and a repeat does no harm.
func (s *Scanner) keep(log *slog.Logger, m client.Message, at time.Time) {
	select {
	case s.late <- struct{}{}:
		shelved := make(chan struct{})
		go func() {
			remove := s.shelve(log, m, at)
			close(shelved)
			s.reportLate(log, m, at, remove)
		}()
		select {
		case <-shelved:
		case <-time.After(shelfPatience):
		}
	default:
		log.Warn("too many messages are waiting for the node; this one may never be reported", "waiting", maxLate)
	}
}

// Finish gives the messages that are waiting a last few seconds, before the process ends.
func (s *Scanner) Finish(log *slog.Logger) {
	for end := time.Now().Add(drain); len(s.late) > 0 && time.Now().Before(end); {
		time.Sleep(describeEvery / 10)
	}
	if left := s.unshelved.Load(); left > 0 {
		log.Warn("giving up messages that the node has not taken; they were delivered, and may not be counted", "messages", left)
	}
}

// reportLate sends a message that has had its result, until the node has it on disk. It keeps its date.
func (s *Scanner) reportLate(log *slog.Logger, m client.Message, at time.Time, done func()) {
	s.lateTurns <- struct{}{}
	defer func() { _, _ = <-s.lateTurns, <-s.late }()
	defer done()
	ctx, cancel := context.WithDeadline(context.Background(), at.Add(latePatience))
	defer cancel()
	m.Kept = true
	again, err := s.tryLate(ctx, m, at)
	for again && ctx.Err() == nil && (time.Since(at) < stampLife || len(s.late) <= crowdedLate) {
		time.Sleep(describeEvery) // It keeps its turn, so that all wait while the node is over its rate.
		again, err = s.tryLate(ctx, m, at)
	}
	if err != nil {
		log.Warn("the node did not report a key of a message that had waited for it", "error", err)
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
	judgement, err := s.judge(ctx, m, node, at)
	switch again = putOff(judgement, err); {
	case takenWithoutEpoch(err):
		return false, nil
	case judgement.Unreported != "":
		return again, errors.New(judgement.Unreported)
	}
	return again || unanswered(err) || unavailable(err), err
}

func unanswered(err error) bool {
	_, answered := errors.AsType[*client.Error](err)
	return err != nil && !answered
}

// unavailable is how a node with no epoch answers, though it takes mail as ever.
func unavailable(err error) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return answered && refusal.Code == http.StatusServiceUnavailable
}

func takenWithoutEpoch(err error) bool {
	return err != nil && strings.Contains(err.Error(), client.TakenWithoutEpoch)
}

// putOff says whether a key was refused that the node may take later.
func putOff(judgement client.Judgement, err error) bool {
	why := fmt.Sprint(judgement.Unreported, err)
	return overloaded(judgement, err) || strings.Contains(why, peer.ErrDisk.Error()) ||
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
