package api

// This file has the calls about the relay's own mail.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/pleas"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxKeys is several times what a message has.
const maxKeys = 32

// Local is what a node knows besides its peer's state.
type Local struct {
	Past *remember.Store
	Mail *judge.Judge
	// Clearings has the keys that score nothing, and Pleas keeps that on disk.
	Clearings *clearing.Book
	Pleas     *pleas.Store
	// Ports are those that the node was started with.
	Ports []string
	// Pyzor says that the Pyzor port is open.
	Pyzor bool
	// PortTrouble, if set, returns how many of the ports' sightings wait on disk, and when one was last dropped.
	PortTrouble func() (waiting int, droppedAt time.Time)
	// OnlyFollows says that its operator does not mean its mail to count.
	OnlyFollows bool
}

func mailRoutes() []route {
	private := map[int]string{http.StatusForbidden: "The client is not on the node's own machine, or its user is not an operator."}
	return []route{{
		method: http.MethodPost, path: "/v1/mail", handle: counting((*server).judge), alone: counting((*server).judgeAlone), beforeEpoch: true,
		id: "judge", summary: "Report a message's keys, and ask whether it is bulk",
		description: "This is the milter's call. It applies the known senders and the whole allow list, and waits for the disk only if the message is `kept`. " +
			"A node with no epoch takes the keys, and answers 503. Domains, the author and the list's name are given in lower case.",
		request: client.Message{}, answer: client.Judgement{},
	}, acceptedRoute(), spamRoute(), copiesRoute(), {
		method: http.MethodGet, path: "/v1/mail/marks", handle: onThisMachine((*server).marks), alone: onThisMachine((*server).marks),
		id: "marks", summary: "Read the latest messages that were taken for bulk",
		answer: client.Marks{}, refusals: private,
	}, {
		method: http.MethodPost, path: "/v1/mail/allow", handle: onThisMachine((*server).allow), alone: onThisMachine((*server).allow),
		id: "allow", summary: "Add an entry to the allow list",
		description: "Answers, with the latest marks, once the entry is on disk and in force.",
		request:     client.Allowance{}, answer: client.Marks{}, refusals: private,
	}, {
		method: http.MethodGet, path: "/v1/mail/senders", handle: onThisMachine((*server).senders), alone: onThisMachine((*server).senders),
		id: "senders", summary: "Read what the relay knows of its senders",
		answer: client.Senders{}, refusals: private,
	}, {
		method: http.MethodPost, path: "/v1/mail/senders", handle: onThisMachine((*server).editSenders), alone: onThisMachine((*server).editSenders),
		id: "editSenders", summary: "Change what the relay knows of its senders",
		description: "Answers, with the edited domains, once the changes are on disk.",
		request:     client.SenderEdits{}, answer: client.Senders{}, refusals: private,
	}}
}

type handler = func(*server, *http.Request) (any, error)

func (s *server) judge(r *http.Request) (any, error) {
	m, err := readMessage(r)
	if err != nil {
		return nil, err
	}
	// The filter's clock can only keep a claim from being made. If it gave the date, it could give a wrong one.
	waited := access.Waited(r) + time.Duration(m.WaitedMS)*time.Millisecond
	view := &mailView{server: s, ctx: r.Context(), kept: m.Kept, came: time.Now().Add(-waited)}
	view.late = m.AskedMS != 0 && view.came.Sub(time.UnixMilli(m.AskedMS)) > s.genesis.Epoch
	view.at = answer.Now(s.node)
	finding, unreported := s.local.Mail.Judge(view, m, s.dateIn(view.at.Epoch))
	if errors.Is(unreported, judge.ErrPutOff) {
		return nil, unreported
	}
	view.noteRefusal(finding)
	if view.at.Epoch == 0 {
		return nil, scoredAnyway{finding, cmp.Or(unreported, errTakenWithoutEpoch)}
	}
	judgement := client.Judgement{Standing: view.at.Standing, Finding: finding}
	judgement.Stale = judgement.Stale || finding.Status == client.Stale
	if unreported != nil {
		judgement.Unreported = unreported.Error()
	}
	return judgement, nil
}

func readMessage(r *http.Request) (m client.Message, err error) {
	if err := readJSON(r, &m); err != nil {
		return m, err
	}
	return m, checkMessage(m)
}

func checkMessage(m client.Message) error {
	keys := slices.Concat(m.Keys, m.FamiliarKeys)
	if len(keys) > maxKeys {
		return malformed("%d keys are too many; a message has at most %d", len(keys), maxKeys)
	}
	for _, key := range keys {
		if _, err := evidence.NewItem(evidence.Claim, key.Fingerprint); err != nil {
			return malformed("%v", err)
		}
	}
	if err := errors.Join(fingerprint.CheckTraits(m.Traits), fingerprint.CheckMembers(m.Network, m.Mailer, m.Answers)); err != nil {
		return malformed("%v", err)
	}
	return nil
}

// dateIn is the time of a message. A clock that is a day from the network's epoch is not
// believed, since senders are learnt by the day, and forgotten after a year.
func (s *server) dateIn(epoch uint64) time.Time {
	const day = 24 * time.Hour
	now := time.Now()
	if s.alone() {
		return now
	}
	if start := s.genesis.StartOf(epoch); epoch > 0 && now.Sub(start).Abs() > day+s.genesis.Epoch {
		return start
	}
	return now
}

// view returns the network, for a caller that only looks keys up.
func (s *server) view() judge.Network {
	if s.alone() {
		return judge.Alone{}
	}
	return &mailView{server: s, at: answer.Now(s.node), now: time.Now()}
}

// mailView is the [judge.Network] of one request.
type mailView struct {
	server *server
	at     answer.Moment
	now    time.Time // when its lookups began
	// kept says that the filter deletes its copy on the answer. So that waits for the disk, until ctx ends.
	kept bool
	ctx  context.Context
	// came is when the relay had the message, and late says that the filter's clock puts that over an epoch earlier.
	came time.Time
	late bool
	// outcomes has the error, or nil, of each observation.
	outcomes []error
	// counted says that one was taken for some epoch. A node that is off the roster discards them, with no error.
	counted bool
}

var errLate = errors.New("the message is over an epoch older than its wait: a machine was paused, or the node's clock and the filter's differ")

func (v *mailView) Schemes() []string { return v.server.node.Policy().Schemes }

func (s *server) sightingsOf(observations []client.Observation) []sighting {
	sightings := make([]sighting, len(observations))
	for i, o := range observations {
		sightings[i].Observation = o
		sightings[i].item, sightings[i].err = s.item(o.Fingerprint, o.Scheme)
	}
	return sightings
}

func (v *mailView) Observe(observations []client.Observation) []error {
	sightings := v.server.sightingsOf(observations)
	for i, o := range observations {
		if sightings[i].came = v.came; v.late && o.Evidence == nil {
			sightings[i].err = errLate
		}
	}
	var err error
	if !v.kept {
		_, err = v.server.submit(sightings, client.WaitDisk)
	} else if err = v.server.confirm(v.ctx, sightings, client.WaitDisk); err != nil {
		return slices.Repeat([]error{fmt.Errorf("%w; %w", err, judge.ErrPutOff)}, len(sightings))
	}
	failures := make([]error, len(sightings))
	for i, o := range sightings {
		if v.kept && o.err == nil && o.epoch == 0 && !v.server.local.OnlyFollows { // It may be from before the node was dropped.
			o.err = fmt.Errorf("%w: its mail does not count yet; %w", peer.ErrNoEpoch, judge.ErrPutOff)
		}
		failures[i] = cmp.Or(o.err, err)
		v.counted = v.counted || o.err == nil && o.epoch != 0
	}
	v.outcomes = append(v.outcomes, failures...)
	return failures
}

var errUnstamped = errors.New("it had no stamp, and this network accepts no claims")

// noteRefusal keeps, for the node's status, whether a message that should have been counted was.
func (v *mailView) noteRefusal(f client.Finding) {
	var refusal error
	switch {
	case slices.Contains(v.outcomes, nil):
	case len(v.outcomes) > 0:
		refusal = v.outcomes[len(v.outcomes)-1]
	case f.Fingerprint != "" && !slices.Contains(v.Schemes(), evidence.Claim.String()):
		refusal = errUnstamped
	default:
		return // It had nothing to count.
	}
	v.server.mailRefused.Store(&refusal)
	if v.counted {
		v.server.mailCounted.Add(1)
	} else if !v.server.local.OnlyFollows {
		v.server.mailNotCounted.Add(1)
	}
}

func (v *mailView) Read(read func()) {
	answer.Read(v.server.node, func(at answer.Moment) {
		v.at, v.now = at, time.Now()
		read()
	})
}

func (v *mailView) LookUp(scheme string, fingerprint []byte) client.Verdict {
	item := checkedItem(scheme, fingerprint)
	return v.server.recall(v.server.withClearing(v.at.Unnamed(item), item), item, v.now)
}

func (v *mailView) ClearedBy(key []byte, fit func(keys []string) bool) bool {
	return v.server.local.Clearings.ClearedBy(key, fit)
}

func (v *mailView) WasCleared(key []byte) bool { return v.server.local.Clearings.Cleared(key) }

func (v *mailView) WasListed(key []byte) bool {
	return slices.ContainsFunc(v.Schemes(), func(scheme string) bool {
		_, listed, _ := v.server.local.Past.Search(checkedItem(scheme, key), v.now)
		return listed
	})
}

func (v *mailView) Keep(scheme string, fingerprint []byte) {
	v.server.local.Past.Keep(checkedItem(scheme, fingerprint))
}

// checkedItem takes one of the network's schemes, and a fingerprint whose length was checked.
func checkedItem(schemeName string, fingerprint []byte) evidence.Item {
	scheme, _ := evidence.ParseScheme(schemeName)
	item, _ := evidence.NewItem(scheme, fingerprint)
	return item
}

func (s *server) allow(r *http.Request) (any, error) {
	var body client.Allowance
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if err := allow.CheckEntry(body.Entry); err != nil {
		return nil, malformed("%v", err)
	}
	if err := s.local.Mail.Allowed.Add(body.Entry); err != nil {
		return nil, err
	}
	return s.marks(r)
}

func (s *server) senders(*http.Request) (any, error) {
	return client.Senders{Standing: s.standing(), Senders: s.local.Mail.Senders.All(time.Now()), Seeded: s.local.Mail.Stock.Origins.Seeded()}, nil
}

func (s *server) editSenders(r *http.Request) (any, error) {
	var body client.SenderEdits
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if err := checkBatch("edits", body.Edits); err != nil {
		return nil, err
	}
	if err := fingerprint.CheckMembers(body.Origins...); err != nil {
		return nil, malformed("%v", err)
	}
	senders, stock := s.local.Mail.Senders, &s.local.Mail.Stock
	if err := senders.Commit(body.Edits); errors.Is(err, known.ErrUnsaved) {
		return nil, refuse(http.StatusInsufficientStorage, "%v", err)
	} else if err != nil {
		return nil, malformed("%v", err)
	}
	if len(body.Origins) > 0 {
		stock.Origins.Add(body.Origins, time.Now())
		if err := stock.Flush(); err != nil {
			return nil, refuse(http.StatusInsufficientStorage, "%v", err)
		}
	}
	edited := []client.Sender{}
	for _, e := range body.Edits {
		edited = append(edited, senders.Describe(e.Domain, time.Now()))
	}
	return client.Senders{Standing: s.standing(), Senders: edited, Seeded: stock.Origins.Seeded()}, nil
}
