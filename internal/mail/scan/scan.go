// Package scan reads a message on behalf of a mail server, and has a node judge it.
//
// It runs outside the node, since it parses what strangers send. The node is told
// a message's keys and a few of its headers, and keeps all that the relay knows.
//
// Promise: every message gets a result within a bounded time, whatever is wrong
// with it, the node or the DNS. Only a current node's word marks it.
package scan

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// maxParsers bounds the memory that parsing takes: tens of MiB for a hostile message.
const maxParsers = 4

// describeEvery is less than an epoch, for which a node has its new id before its mail counts.
const describeEvery = time.Second

const (
	// maxLate messages of a gateway wait for its node to give its id or have room, for up to latePatience: a stamp's life, with the default epochs.
	maxLate      = 4096
	latePatience = 10 * time.Minute
	lateAtOnce   = 8
	// They use what live mail leaves of so many sightings. The rest of what a node takes is for its other clients.
	latePerSecond = params.MailPerSecond * 4 / 5
	lateBurst     = params.MailBurst * 2 / 3
)

// Node is what a scanner uses of a [client.Client].
type Node interface {
	Status(ctx context.Context) (client.Status, error)
	Judge(ctx context.Context, m client.Message) (client.Judgement, error)
	Accepted(ctx context.Context, a client.Acceptance) (client.Standing, error)
	ReportSpam(ctx context.Context, r client.SpamReport) (client.SpamReceipt, error)
}

// Config describes a scanner. Only Gateway may be left out.
type Config struct {
	Node Node
	// Timeout is how long one message waits for the node. It does not run while
	// the DNS is asked, or a sender with a slow server could use it up.
	Timeout   time.Duration
	LookupTXT dkim.LookupTXT
	Gateway   *Gateway
}

// Scanner is safe for concurrent use.
type Scanner struct {
	config Config
	room   *semaphore.Weighted
	// parsers has a token for each message that is being parsed.
	parsers chan struct{}
	// node has the id to which stamps are made out. It is forgotten whenever the
	// node fails or refuses a key, as another may have taken its place.
	node atomic.Pointer[description]
	// late has a token for each message that waits for that id, and lateTurns for each that is asking.
	late, lateTurns chan struct{}
	latePace        *rate.Limiter
	// lately has hashes of recent live messages' keys. A repeat takes nothing of the node's rate.
	lately [1024]atomic.Uint32
	tally  *tally
	// answers are those that the scan port gave mail servers, by their queue ids.
	answers Recent[string, string]
}

type description struct {
	client.Status
	at time.Time
}

// New returns a scanner. It does not call the node, which may come up later.
func New(c Config) *Scanner {
	return &Scanner{
		config: c, tally: newTally(), room: semaphore.NewWeighted(maxHeldBytes), parsers: make(chan struct{}, maxParsers),
		late: make(chan struct{}, maxLate), lateTurns: make(chan struct{}, lateAtOnce), latePace: rate.NewLimiter(latePerSecond, lateBurst),
	}
}

// Scan reports a message's keys to the node, and returns what is to be said of it.
func (s *Scanner) Scan(log *slog.Logger, in *Incoming) (r Result) {
	defer s.tally.add(&r, time.Now())
	// Strangers choose what the parsers are given. A fault of theirs must cost one count, not the process.
	defer func() {
		if fault := recover(); fault != nil {
			log.Error("fault while reading a message; please report it", "fault", fault, "stack", string(debug.Stack()))
			r = withStatus(client.Uncounted, reasonFault)
		}
	}()
	in.Date(time.Now())
	m, _ := s.read(in)
	// By the wall clock as it is now, which may have been put right meanwhile.
	judgement, err := s.ask(log, m, time.Now().Add(-time.Since(in.came)))
	if err != nil {
		s.node.Store(nil)
		log.Warn("no answer from the node; try `tallyfold doctor`", "error", err)
		return withStatus(client.Unavailable, "")
	}
	if judgement.Unreported != "" {
		s.node.Store(nil)
		log.Warn("the node did not report a key", "error", judgement.Unreported)
	}
	if judgement.Status == client.Uncounted {
		return withStatus(client.Uncounted, cmp.Or(in.dropped, judgement.Reason))
	}
	return Result{Judgement: judgement, Signer: alignedDomain(m)}
}

// read says unsure if a signature could not be checked, and may be valid.
func (s *Scanner) read(in *Incoming) (m client.Message, unsure bool) {
	m = client.Message{Recipients: in.allRecipients(), Client: in.client}
	m.Server, m.QueueID = in.server, in.queueID
	if in.dropped != "" {
		return m, false
	}
	header, sketch := s.parse(in.raw)
	by := time.Now().Add(dkim.Patience)
	signatures, unsure := dkim.Verify(in.raw, header.Header, s.config.LookupTXT)
	if in.altered {
		signatures, unsure = nil, header.Has("DKIM-Signature")
	}
	header.describe(&m, signatures)
	sketch.Describe(&m)
	m.Spared, m.Reply = m.Spared || in.nullSender || !m.Aligned && (unsure || s.signedButBroken(in.raw, by)), m.Reply && !in.nullSender
	return m, unsure
}

// signedButBroken says whether only a broken field keeps a message from being aligned. That earns it no trust,
// since a stranger may have added the line, and a reader be shown it.
func (s *Scanner) signedButBroken(raw []byte, by time.Time) bool {
	if raw = mended(raw); raw == nil {
		return false
	}
	var m client.Message
	header := readHeader(raw)
	signatures, unsure := dkim.Verify(raw, header.Header, func(ctx context.Context, name string) ([]string, error) {
		ctx, cancel := context.WithDeadline(ctx, by) // Both checks share one wait for the DNS.
		defer cancel()
		return s.config.LookupTXT(ctx, name)
	})
	header.describe(&m, signatures)
	return m.Aligned || unsure
}

func (s *Scanner) parse(raw []byte) (header, fingerprint.Sketch) {
	s.parsers <- struct{}{}
	defer func() { <-s.parsers }()
	return readHeader(raw), fingerprint.Read(raw)
}

func (s *Scanner) ask(log *slog.Logger, m client.Message, at time.Time) (client.Judgement, error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout)
	defer cancel()
	if s.config.Gateway == nil {
		return s.judge(ctx, m, at)
	}
	began := time.Now()
	node, err := s.describeNode(ctx)
	slow := time.Since(began) > s.config.Timeout/2
	var judgement client.Judgement
	if err == nil {
		judgement, err = s.judge(ctx, s.config.Gateway.stamped(m, node.Peer, at), at)
	}
	counted := err == nil && judgement.Status != client.Known || unavailable(err) && node != nil
	if counted && !s.repeats(m) && s.latePace.Tokens() > -lateBurst {
		s.latePace.ReserveN(time.Now(), sightings(m, node))
	}
	// Once sent, a slow one would have waited in the node's socket. Another gateway's waiting mail may have taken the node's rate.
	if err != nil && slow || overloaded(judgement, err) {
		select {
		case s.late <- struct{}{}:
			go s.reportLate(log, m, at)
		default:
			log.Warn("too many messages are waiting for the node; this one may never be reported", "waiting", maxLate)
		}
	}
	return judgement, err
}

func (s *Scanner) judge(ctx context.Context, m client.Message, at time.Time) (client.Judgement, error) {
	m.AskedMS, m.WaitedMS = at.UnixMilli(), uint32(time.Since(at).Milliseconds())
	return s.config.Node.Judge(ctx, m)
}

// reportLate sends a message that has had its result, until the node has taken it. It keeps its date.
func (s *Scanner) reportLate(log *slog.Logger, m client.Message, at time.Time) {
	s.lateTurns <- struct{}{}
	defer func() { _, _ = <-s.lateTurns, <-s.late }()
	ctx, cancel := context.WithDeadline(context.Background(), at.Add(latePatience))
	defer cancel()
	again, err := s.tryLate(ctx, m, at)
	for again && ctx.Err() == nil {
		time.Sleep(describeEvery) // It keeps its turn, so that all wait while the node is over its rate.
		again, err = s.tryLate(ctx, m, at)
	}
	if err != nil {
		log.Warn("the node did not report a key of a message that had waited for it", "error", err)
	}
}

// tryLate says again if the node did not answer, or was over its rate.
func (s *Scanner) tryLate(ctx context.Context, m client.Message, at time.Time) (again bool, err error) {
	node, err := s.describeNode(ctx)
	if err != nil {
		return true, err
	}
	if err := s.latePace.WaitN(ctx, sightings(m, node)); err != nil {
		return false, err
	}
	judgement, err := s.judge(ctx, s.config.Gateway.stamped(m, node.Peer, at), at)
	refusal, answered := errors.AsType[*client.Error](err)
	switch again = overloaded(judgement, err); {
	case answered && strings.Contains(refusal.Message, client.TakenWithoutEpoch):
		return false, nil
	case judgement.Unreported != "":
		return again, errors.New(judgement.Unreported)
	}
	return again || err != nil && !answered, err
}

// unavailable is how a node with no epoch answers, though it takes mail as ever.
func unavailable(err error) bool {
	refusal, answered := errors.AsType[*client.Error](err)
	return answered && refusal.Code == http.StatusServiceUnavailable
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

// describeNode asks again from time to time, since a follower becomes a member without refusing anything.
func (s *Scanner) describeNode(ctx context.Context) (*client.Status, error) {
	if known := s.node.Load(); known != nil && time.Since(known.at) < describeEvery {
		return &known.Status, nil
	}
	node, err := s.config.Node.Status(ctx)
	if err != nil && node.Network == nil { // A node with no epoch describes itself too, and takes stamps.
		return nil, err
	}
	s.node.Store(&description{node, time.Now()})
	return &node, nil
}
