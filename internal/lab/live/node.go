package live

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/play"
)

// node is a play.Node over HTTP.
type node struct {
	ctx       context.Context
	url       string
	transport *transport
	client    *client.Client
	stamp     func(fingerprint []byte) []byte
	entries   *entryCache
	received  odometer
}

func newNode(ctx context.Context, url string, stamp func([]byte) []byte, entries *entryCache) *node {
	t := newTransport(ctx)
	return &node{ctx: ctx, url: url, transport: t, client: client.New(url, &http.Client{Transport: t}), stamp: stamp, entries: entries}
}

func (n *node) Deliver(items []history.Item) (client.Results, error) {
	observations := make([]client.Observation, len(items))
	for i, item := range items {
		observations[i] = client.Observation{Fingerprint: item.Fingerprint, Scheme: item.Scheme}
		if item.Scheme == evidence.Stamp.String() {
			fingerprint, _ := hex.DecodeString(item.Fingerprint) // The trace's reader has checked it.
			observations[i].Evidence = n.stamp(fingerprint)
		}
	}
	results, err := n.client.Observe(n.ctx, observations, "")
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = play.ErrNotListening
	}
	return results, err
}

// Changes is client.Changes with a cheaper parser: this is most of what the lab reads.
func (n *node) Changes(cursor string, wait time.Duration) (client.Changes, error) {
	req, err := http.NewRequest(http.MethodGet, n.url+"/v1/changes?cursor="+url.QueryEscape(cursor)+"&wait="+wait.String(), nil)
	if err != nil {
		return client.Changes{}, err
	}
	resp, body, err := n.transport.exchange(req)
	if err != nil {
		return client.Changes{}, err
	}
	if resp.StatusCode != http.StatusOK {
		var failure client.Failure
		_ = json.Unmarshal(body, &failure) // The code is what matters.
		return client.Changes{}, &client.Error{Standing: failure.Standing, Code: resp.StatusCode, Message: failure.Error}
	}
	return n.entries.parseChanges(body)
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
