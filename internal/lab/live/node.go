package live

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// node is a play.Node over HTTP.
type node struct {
	ctx       context.Context
	transport *transport
	client    *client.Client
	attest    func(history.Item) []byte
	parsed    *caches
	received  odometer

	peer int
	// host is set for a liar that has no API. The player only delivers to those.
	host *process.Remote
}

// caches are shared by all the nodes.
type caches struct {
	entryCache
	verdictCache
}

func newNode(ctx context.Context, url string, attest func(history.Item) []byte, parsed *caches) *node {
	t := newTransport(ctx, strings.TrimPrefix(url, "http://"))
	return &node{ctx: ctx, transport: t, client: client.New(url, &http.Client{Transport: t}), attest: attest, parsed: parsed}
}

// attest returns the evidence that a peer's relay shows of a message.
func attest(c *cluster.Cluster, peer int, m history.Item) []byte {
	if m.Scheme != evidence.Stamp.String() {
		return nil
	}
	fingerprint, _ := hex.DecodeString(m.Fingerprint) // The trace's reader has checked it.
	return c.Stamp(peer, fingerprint, time.Now())
}

func (n *node) Deliver(mail []history.Item) (client.Results, error) {
	if n.host != nil {
		return n.deliverToHost(mail)
	}
	observations := make([]client.Observation, len(mail))
	for i, m := range mail {
		observations[i] = client.Observation{Fingerprint: m.Fingerprint, Scheme: m.Scheme, Evidence: n.attest(m)}
	}
	body, _ := json.Marshal(client.Observations{Observations: observations}) // They are strings and bytes.
	body, err := n.ask(request{http.MethodPost, "/v1/observations", "application/json", body})
	var results client.Results
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = play.ErrNotListening
	} else if err == nil {
		err = json.Unmarshal(body, &results)
	}
	return results, err
}

func (n *node) deliverToHost(mail []history.Item) (client.Results, error) {
	sightings := make([]evidence.Report, len(mail))
	for i, m := range mail { // The trace's reader has checked them.
		scheme, _ := evidence.ParseScheme(m.Scheme)
		fingerprint, _ := hex.DecodeString(m.Fingerprint)
		sightings[i].Item, _ = evidence.NewItem(scheme, fingerprint)
		sightings[i].Evidence = n.attest(m)
	}
	epochs, err := n.host.Deliver(n.peer, sightings)
	results := make([]client.Result, len(epochs))
	for i, epoch := range epochs {
		if results[i].ReportEpoch = epoch; epoch == 0 {
			results[i].Error = "not taken"
		}
	}
	return client.Results{Results: results}, err
}

// Changes is client.Changes with a cheaper parser: this is most of what the lab reads.
func (n *node) Changes(cursor string, wait time.Duration) (client.Changes, error) {
	body, err := n.ask(request{method: http.MethodGet, target: "/v1/changes?cursor=" + url.QueryEscape(cursor) + "&wait=" + wait.String()})
	if err != nil {
		return client.Changes{}, err
	}
	return n.parsed.parseChanges(body)
}

func (n *node) Certified(cursor string, wait time.Duration) (got client.Certified, err error) {
	body, err := n.ask(request{method: http.MethodGet, target: "/v1/certified?cursor=" + url.QueryEscape(cursor) + "&wait=" + wait.String()})
	if err != nil {
		return got, err
	}
	return n.parsed.parseCertified(body)
}

// ask is a short cut past package client, for the calls that are made thousands of times a second.
func (n *node) ask(req request) ([]byte, error) {
	resp, body, err := n.transport.exchange(req)
	if err == nil && resp.StatusCode != http.StatusOK {
		var failure client.Failure
		_ = json.Unmarshal(body, &failure) // The code is what matters.
		err = &client.Error{Standing: failure.Standing, Code: resp.StatusCode, Message: failure.Error}
	}
	return body, err
}

func (n *node) AllPopular() (client.Page, error) { return n.client.AllPopular(n.ctx) }

func (n *node) Lookup(item history.Item) (client.Item, error) {
	return n.client.Lookup(n.ctx, item.Fingerprint, item.Scheme)
}

func (n *node) Report(item history.Item, epoch uint64) (client.Report, error) {
	return n.client.Report(n.ctx, item.Fingerprint, item.Scheme, epoch)
}

func (n *node) Tally(item history.Item, epoch uint64) (client.Tally, error) {
	return n.client.Tally(n.ctx, item.Fingerprint, item.Scheme, epoch)
}

func (n *node) Status() (client.Status, error) {
	status, err := n.client.Status(n.ctx)
	if bytes, ok := status.Counters["link_received_bytes"]; ok {
		n.received.read(bytes)
	}
	return status, err
}

func (n *node) AddRoster(next *roster.Roster) error {
	_, err := n.client.AddRoster(n.ctx, next.Encode())
	return err
}
