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
	"log/slog"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/site"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxParsers bounds the memory that parsing takes: tens of MiB for a hostile message.
const maxParsers = 4

// describeEvery is less than an epoch, for which a node has its new id before its mail counts.
const describeEvery = time.Second

// Node is what a scanner uses of a [client.Client].
type Node interface {
	Status(ctx context.Context) (client.Status, error)
	Judge(ctx context.Context, m client.Message) (client.Judgement, error)
	Accepted(ctx context.Context, a client.Acceptance) (client.Standing, error)
	ReportSpam(ctx context.Context, r client.SpamReport) (client.SpamReceipt, error)
	Withdraw(ctx context.Context, w client.Withdrawal) (client.Withdrawn, error)
}

// Config describes a scanner. Only Gateway and StateDir may be left out.
type Config struct {
	Node Node
	// Timeout is how long one message waits for the node. It does not run while
	// the DNS is asked, or a sender with a slow server could use it up.
	Timeout   time.Duration
	LookupTXT dkim.LookupTXT
	Gateway   *Gateway
	// StateDir is the folder for the messages that wait for the node.
	StateDir string
}

// Scanner is safe for concurrent use.
type Scanner struct {
	// Site is shared by the milter and the scan port.
	Site site.Site

	config Config
	room   *semaphore.Weighted
	// parsers has a token for each message that is being parsed.
	parsers chan struct{}
	// node has the id to which stamps are made out. It is forgotten whenever the
	// node fails or refuses a key, as another may have taken its place.
	node     atomic.Pointer[description]
	late     backlog
	latePace *rate.Limiter
	stash    stash
	// unstashed counts the messages that wait for the node, and are not on disk.
	unstashed atomic.Int32
	// errands counts the reports and withdrawals that wait for the node, and awaited those whose clients do.
	errands, awaited atomic.Int32
	// turns has, for each user, a channel that is closed once their latest errand has ended.
	turns sync.Map
	// sentNotes counts those of users' messages that are on their way to the node.
	sentNotes atomic.Int32
	// lately has hashes of recent live messages' keys. A repeat takes nothing of the node's rate.
	lately [1024]atomic.Uint32
	tally  *tally
	// answers are those that the scan port gave mail servers, by their queue ids.
	answers site.Recent[string, string]
	// serversChanged says that a write of the site's servers is waiting for notingServers.
	serversChanged atomic.Bool
	notingServers  sync.Mutex
}

type description struct {
	client.Status
	at time.Time
}

// New returns a scanner. It does not call the node, which may come up later.
func New(c Config) *Scanner {
	return &Scanner{
		config: c, tally: newTally(), room: semaphore.NewWeighted(maxHeldBytes), parsers: make(chan struct{}, maxParsers),
		latePace: rate.NewLimiter(latePerSecond, lateBurst), stash: stash{dir: c.StateDir, writers: make(chan struct{}, maxStashers)},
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
	at := time.Now().Add(-time.Since(in.came))
	judgement, err := s.ask(log, m, at)
	if err != nil {
		s.node.Store(nil)
		log.Warn("no answer from the node; try `tallyfold doctor`", "error", err)
		return withStatus(client.Unavailable, "")
	}
	if in.overdue() {
		m.Unanswered = true
		s.keep(log, m, at)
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
	m.Reply = m.Reply && !in.nullSender
	if in.nullSender || !m.Aligned && (unsure || s.signedButBroken(in.raw, by)) { // It is a bounce, or may be a known sender's.
		m.Spared, m.Tailored = true, false
	}
	if address, _ := netip.ParseAddr(in.client); !s.Site.Names(address) {
		m.Network = fingerprint.Network(address)
	}
	in.describeReaders(&m)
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
	var node *client.Status
	var judgement client.Judgement
	var err error
	if s.config.Gateway != nil {
		node, err = s.describeNode(ctx)
	} else {
		node = &client.Status{Schemes: []string{evidence.Claim.String()}}
	}
	if err == nil {
		judgement, err = s.judge(ctx, m, node, at)
	}
	counted := err == nil && judgement.Status != client.Known || unavailable(err) && node != nil
	if counted && !s.repeats(m) && s.latePace.Tokens() > -lateBurst {
		s.latePace.ReserveN(time.Now(), sightings(m, node))
	}
	later := unanswered(err) || putOff(judgement, err)
	if refusal, answered := errors.AsType[*client.Error](err); answered && refusal.Finding != nil { // The site's own evidence needs no epoch.
		judgement.Finding, err = *refusal.Finding, nil
	}
	if later {
		m.Unanswered = err != nil
		s.keep(log, m, at)
	}
	return judgement, err
}

func (s *Scanner) judge(ctx context.Context, m client.Message, node *client.Status, at time.Time) (client.Judgement, error) {
	if g := s.config.Gateway; g != nil {
		m = g.stamped(m, node, at)
	}
	m.AskedMS, m.WaitedMS = at.UnixMilli(), uint32(time.Since(at).Milliseconds())
	return s.config.Node.Judge(ctx, m)
}

// Reach returns nil if the node answers this scanner, even with no epoch.
func (s *Scanner) Reach() error {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout)
	defer cancel()
	if _, err := s.config.Node.Status(ctx); !unavailable(err) {
		return err
	}
	return nil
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
