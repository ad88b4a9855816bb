package milter

import (
	"context"
	"encoding/hex"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// judge decides what becomes of messages. It is safe for concurrent use.
type judge struct {
	Config
	// node has the peer's id and the network's schemes. It is forgotten whenever
	// the node fails or refuses evidence, as another may have taken its place.
	node atomic.Pointer[client.Status]
	// parsers has a token for each message that is being parsed.
	parsers chan struct{}
}

// maxParsers bounds the memory that parsing takes: tens of MiB for a hostile message.
const maxParsers = 4

func newJudge(c Config) *judge { return &judge{Config: c, parsers: make(chan struct{}, maxParsers)} }

func (j *judge) fingerprint(m message) fingerprint.Sketch {
	j.parsers <- struct{}{}
	defer func() { <-j.parsers }()
	return fingerprint.Read(m.raw)
}

func (j *judge) decide(log *slog.Logger, m message) (o outcome) {
	// Strangers choose what the parsers are given. A fault of theirs must cost one count, not the milter.
	defer func() {
		if fault := recover(); fault != nil {
			log.Error("fault while reading a message; please report it", "fault", fault, "stack", string(debug.Stack()))
			o = uncounted(reasonFault)
		}
	}()
	read := j.fingerprint(m)
	open := read.Keys(fingerprint.Sender{}).Report
	if len(open) == 0 {
		return uncounted(reasonEmpty)
	}
	text := open[0]
	h := hearing{judge: j, log: log, timeLeft: j.Timeout}
	node, err := h.describeNode()
	if err != nil {
		return h.unavailable(err)
	}
	allowed := j.Allowed()
	var signatures []dkim.Verified
	var unsure bool
	if len(allowed) > 0 || slices.ContainsFunc(node.Schemes, func(s string) bool { return s != schemeClaim }) {
		signatures, unsure = j.signatures(m)
	}

	items := j.evidenced(node, read, senders(signatures, m.from))
	o, counted := h.askAll(items)
	if !counted && slices.Contains(node.Schemes, schemeClaim) {
		claimed, _ := h.ask(item{scheme: schemeClaim, fingerprint: text, counts: true})
		o = graver(o, claimed)
	}
	if kind, ok := allowed.Match(known(m, text, items, signatures)); ok {
		o.Status, o.action, o.reason = statusAllowed, Header, kind
	}
	if unsure && o.action == Reject { // The signature might have shown it to be allowed, or other mail than the listed.
		o.action = Defer
	}
	return o
}

func known(m message, text []byte, items []item, signatures []dkim.Verified) allow.Mail {
	known := allow.Mail{Fingerprints: [][]byte{text}, From: m.from}
	for _, it := range items {
		known.Fingerprints = append(known.Fingerprints, it.fingerprint)
	}
	for _, s := range signatures {
		known.Signers = append(known.Signers, s.Domain)
	}
	return known
}

// graver returns the first of the two unless the second is graver.
func graver(a, b outcome) outcome {
	if b.gravity() > a.gravity() {
		return b
	}
	return a
}

// hearing is the node's part in deciding on one message.
type hearing struct {
	*judge
	log *slog.Logger
	// timeLeft does not run while the DNS is asked, or a sender with a slow server could use it up.
	timeLeft time.Duration
}

func timed[T any](h *hearing, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), h.timeLeft)
	defer cancel()
	began := time.Now()
	answer, err := call(ctx)
	h.timeLeft -= time.Since(began)
	return answer, err
}

func (h *hearing) describeNode() (*client.Status, error) {
	if node := h.node.Load(); node != nil {
		return node, nil
	}
	node, err := timed(h, h.Node.Status)
	if err != nil {
		return nil, err
	}
	h.node.Store(&node)
	return &node, nil
}

func (h *hearing) unavailable(err error) outcome {
	h.node.Store(nil)
	h.log.Warn("no answer from the node; try `tallyfold doctor`", "error", err)
	return withStatus(statusUnavailable)
}

func (h *hearing) askAll(items []item) (gravest outcome, anyCounts bool) {
	gravest = uncounted(reasonNoScheme)
	for _, it := range items {
		o, counts := h.ask(it)
		gravest, anyCounts = graver(gravest, o), anyCounts || counts
	}
	return gravest, anyCounts
}

// ask observes an item if this copy counts, and looks it up. The copy stops
// counting if the node finds fault with its evidence, but not if the node is only overloaded.
func (h *hearing) ask(it item) (o outcome, counts bool) {
	name := hex.EncodeToString(it.fingerprint)
	if it.counts {
		observations := []client.Observation{{Fingerprint: name, Scheme: it.scheme, Evidence: it.evidence}}
		got, err := timed(h, func(ctx context.Context) (client.Results, error) {
			return h.Node.Observe(ctx, observations, client.WaitNone) // One sighting is not worth delaying mail for a disk.
		})
		switch {
		case err != nil || len(got.Results) != 1:
			h.log.Warn("the node did not take an observation", "error", err)
		case got.Results[0].Error != "":
			h.log.Warn("the node refused an observation", "scheme", it.scheme, "error", got.Results[0].Error)
			h.node.Store(nil)
			it.counts = false
		default:
			return h.outcomeOf(it, client.Item{Standing: got.Standing, Verdict: got.Results[0].Verdict}), true
		}
	}
	answer, err := timed(h, func(ctx context.Context) (client.Item, error) { return h.Node.Lookup(ctx, name, it.scheme) })
	if err != nil {
		return h.unavailable(err), it.counts
	}
	return h.outcomeOf(it, answer), it.counts
}

func (j *judge) outcomeOf(it item, answer client.Item) outcome {
	o := outcome{Item: answer, action: Header, signer: it.signer}
	switch {
	case answer.Stale:
		o.Status = client.Stale
	case answer.Allowed:
		o.Status, o.reason = statusAllowed, allow.KindFingerprint
	case answer.Status == client.Popular && it.scheme == schemeClaim:
		o.action = j.ClaimAction
	case answer.Status == client.Popular:
		o.action = j.Action
	}
	return o
}
