package sim

// This file makes a node a play.Node, which answers as package api does.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// errNoAnswer is a request that timed out, or whose process died.
var errNoAnswer = errors.New("no answer")

// call is a request that a process has taken.
type call struct {
	*process
	deadline time.Duration
	came     time.Duration // when the process began on it
}

// accept returns when the node's process takes a request.
func (n *node) accept() (call, error) {
	if n.process == nil {
		return call{}, play.ErrNotListening
	}
	c := call{process: n.process, deadline: n.world.now + play.RequestTimeout}
	if err := c.await(func() bool { return true }); err != nil {
		return c, err
	}
	c.came = n.world.now
	return c, c.spend(priceCall)
}

// spend waits until the process has spent some CPU time on the request, after the work that was there first.
func (c call) spend(cost time.Duration) error {
	work := c.bill(cost)
	if c.thread.immediate() {
		return nil
	}
	spent := false
	c.thread.do(work, func() {
		spent = true
		c.node.changed.wake()
	})
	return c.await(func() bool { return spent })
}

// acceptInEpoch is accept for the calls that a node without an epoch refuses.
func (n *node) acceptInEpoch() (call, error) {
	c, err := n.accept()
	if err == nil && c.standing().Epoch == 0 {
		err = c.refuse(peer.ErrNoEpoch)
	}
	return c, err
}

// await waits until the process is awake and ready.
func (c call) await(ready func() bool) error {
	for n := c.node; n.process == c.process; {
		if !n.paused && ready() {
			return nil
		}
		if c.world.now >= c.deadline || !c.world.wait(&n.changed) {
			break
		}
	}
	return errNoAnswer
}

func (c call) standing() client.Standing { return answer.Standing(c.machine.Standing(), c.now()) }

func (c call) listStanding() client.Standing { return answer.OfList(c.standing(), c.machine.List()) }

// refuse gives an error the code that it has over HTTP.
func (c call) refuse(err error) error {
	code := http.StatusNotFound
	switch {
	case errors.Is(err, peer.ErrNoEpoch):
		code = http.StatusServiceUnavailable
	case errors.Is(err, peer.ErrOverloaded):
		code = http.StatusTooManyRequests
	case errors.Is(err, peer.ErrDisk):
		code = http.StatusInsufficientStorage
	}
	return &client.Error{Standing: c.standing(), Code: code, Message: err.Error()}
}

// parse relies on the trace's reader, which has checked every item.
func parse(item history.Item) evidence.Item {
	scheme, _ := evidence.ParseScheme(item.Scheme)
	fingerprint, _ := hex.DecodeString(item.Fingerprint)
	parsed, err := evidence.NewItem(scheme, fingerprint)
	if err != nil {
		panic(err)
	}
	return parsed
}

func (n *node) Deliver(mail []history.Item) (client.Results, error) {
	w, sent := n.world, n.world.wall()
	c, err := n.accept()
	if err != nil {
		return client.Results{}, err
	}
	results, held := make([]client.Result, len(mail)), false
	sightings := make([]evidence.Report, len(mail))
	for i, m := range mail {
		if sightings[i].Item = parse(m); !isClaim(sightings[i]) {
			sightings[i].Evidence = w.gateways.Stamp(int(n.id), sightings[i].Item.Fingerprint(), sent)
		}
	}
	full := c.machine.Screen(c.now(), lo.Map(sightings, func(r evidence.Report, _ int) evidence.Item { return r.Item }), c.mailWaiting)
	if refusal, refused := errors.AsType[*peer.Refusal](full); refused {
		return client.Results{}, c.turnAway(sightings, refusal)
	}
	left := len(mail)
	c.mailWaiting += left
	defer func() { c.mailWaiting -= left }()
	for from := 0; from < len(mail); from += peer.MailPerTurn {
		turn := sightings[from:min(from+peer.MailPerTurn, len(mail))]
		if err := c.await(func() bool { return true }); err != nil { // It may be paused.
			return client.Results{}, err
		}
		left, c.mailWaiting = left-len(turn), c.mailWaiting-len(turn)
		refusal := c.observe(turn, results[from:])
		if err := c.spend(times(len(turn), priceObservation)); err != nil {
			return client.Results{}, err
		}
		if errors.Is(refusal, peer.ErrHeld) {
			held = true
		} else if refusal != nil { // The rest has been read all the same.
			if err := c.spend(times(len(mail)-from-len(turn), priceObservation)); err != nil {
				return client.Results{}, err
			}
			return client.Results{}, c.refuse(refusal)
		}
	}
	if held {
		return client.Results{}, c.refuse(peer.ErrHeld)
	}
	if err := c.awaitDurable(); err != nil {
		return client.Results{}, err
	}
	if c.standing().Epoch == 0 {
		return client.Results{}, c.refuse(peer.ErrNoEpoch)
	}
	return client.Results{Standing: c.standing(), Results: results}, nil
}

// turnAway ends a call for which the peer has no room.
func (c call) turnAway(sightings []evidence.Report, r *peer.Refusal) error {
	spared := peer.Spared(r, sightings)
	_ = c.observe(spared, make([]client.Result, len(spared))) // None is confirmed.
	if err := c.spend(times(len(sightings), priceRefused) + times(len(spared), priceObservation)); err != nil {
		return err
	}
	if r.Delay > 0 && (!c.world.Sleep(r.Delay) || c.await(func() bool { return true }) != nil) {
		return errNoAnswer
	}
	return c.refuse(r)
}

func isClaim(r evidence.Report) bool { return r.Item.Scheme() != evidence.Stamp }

// observe gives the peer one turn's mail, as package api does.
func (c call) observe(turn []evidence.Report, results []client.Result) (held error) {
	if stamps := slices.DeleteFunc(slices.Clone(turn), isClaim); len(stamps) > 1 {
		c.machine.Expect(c.now(), stamps)
	}
	waited := (c.world.now - c.came).Truncate(peer.TickEvery)
	for i, s := range turn {
		var err error
		if results[i].ReportEpoch, err = c.machine.ObserveLate(c.now(), s.Item, s.Evidence, waited); errors.Is(err, peer.ErrHeld) {
			held = err
		} else if errors.Is(err, peer.ErrNoEpoch) || errors.Is(err, peer.ErrOverloaded) || errors.Is(err, peer.ErrDisk) {
			return err
		} else if err != nil {
			results[i].Error = err.Error()
		}
	}
	return held
}

func (c call) awaitDurable() error {
	mark := c.machine.Appended()
	var failure error
	err := c.await(func() bool {
		var durable peer.Mark
		durable, failure = c.machine.Durable()
		return failure != nil || durable >= mark
	})
	if failure != nil {
		return c.refuse(fmt.Errorf("%w: %v", peer.ErrDisk, failure))
	}
	return err
}

// cursor names the process and a place among its list's changes.
func (c call) cursor(place uint64) string {
	return strconv.Itoa(c.number) + "-" + strconv.FormatUint(place, 10)
}

func (c call) place(cursor string) uint64 {
	digits, ours := strings.CutPrefix(cursor, strconv.Itoa(c.number)+"-")
	place, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !ours {
		return math.MaxUint64
	}
	return place
}

func (n *node) Changes(cursor string, wait time.Duration) (client.Changes, error) {
	c, err := n.acceptInEpoch()
	if err != nil {
		return client.Changes{}, err
	}
	list, place := c.machine.List(), c.place(cursor)
	before, until := c.listStanding(), c.world.now+wait
	if err := c.await(func() bool { return list.Cursor() != place || c.listStanding() != before || c.world.now >= until }); err != nil {
		return client.Changes{}, err
	}
	entries, next, ok := list.Changes(place, math.MaxInt)
	changes := client.Changes{
		Standing: c.listStanding(), Cursor: c.cursor(next), Reset: !ok, Items: answer.Entries(c.machine.List().Bars(), entries),
	}
	return changes, c.spend(times(len(entries), priceEntry))
}

// Certified costs the node nothing, since only the lab asks it, and waits for as long as it takes.
func (n *node) Certified(cursor string, _ time.Duration) (client.Certified, error) {
	for n.world.wait(&n.certified) {
		c := call{process: n.process}
		at := answer.Now(c)
		items, next := at.CertifiedSince(c.place(cursor))
		if next != math.MaxUint64 {
			c.certifiedTo = next
			return client.Certified{Standing: at.Standing, Cursor: c.cursor(next), Items: items}, nil
		}
	}
	return client.Certified{}, errNoAnswer
}

// Standing and List make a call an answer.Node.
func (c call) Standing() (peer.Standing, clock.Time) { return c.machine.Standing(), c.now() }

func (c call) List() *list.List { return c.machine.List() }

func (n *node) AllPopular() (client.Page, error) {
	c, err := n.acceptInEpoch()
	if err != nil {
		return client.Page{}, err
	}
	page := client.Page{Standing: c.listStanding(), Items: answer.Entries(c.machine.List().Bars(), c.machine.List().Page("", math.MaxInt))}
	return page, c.spend(times(len(page.Items), priceEntry))
}

func (n *node) Lookup(item history.Item) (client.Item, error) {
	c, err := n.acceptInEpoch()
	if err != nil {
		return client.Item{}, err
	}
	found := client.Item{Standing: c.standing(), Verdict: answer.Verdict(c.standing(), c.List(), parse(item))}
	found.Stale = found.Status == client.Stale
	return found, nil
}

func (n *node) Report(item history.Item, epoch uint64) (client.Report, error) {
	c, err := n.acceptInEpoch()
	if err != nil {
		return client.Report{}, err
	}
	report, found := c.machine.Report(parse(item), epoch)
	if !found {
		return client.Report{}, c.refuse(errors.New("no such report"))
	}
	return answer.Report(c.standing(), report), nil
}

func (n *node) Tally(item history.Item, epoch uint64) (client.Tally, error) {
	c, err := n.acceptInEpoch()
	if err != nil {
		return client.Tally{}, err
	}
	if epoch == 0 {
		epoch = c.standing().Epoch
	}
	question, err := c.machine.AskTally(c.now(), parse(item), epoch)
	if err != nil {
		return client.Tally{}, c.refuse(err)
	}
	c.tallies[question] = nil
	defer delete(c.tallies, question)
	if err := c.await(func() bool { return c.tallies[question] != nil }); err != nil {
		return client.Tally{}, err
	}
	return answer.Tally(c.standing(), *c.tallies[question]), nil
}

func (n *node) Status() (client.Status, error) {
	c, err := n.accept()
	if err != nil {
		return client.Status{}, err
	}
	status := answer.Status(c.standing(), c.machine.Status(c.now()))
	if status.Epoch == 0 {
		err = c.refuse(peer.ErrNoEpoch)
	}
	return status, err
}
