// Package client calls a Tallyfold node's HTTP API, and defines its JSON types.
//
// It imports nothing of the protocol and verifies nothing: it is for talking
// to one's own node. Fingerprints are given in hex. An empty scheme means the
// network's first, and epoch 0 the node's current one.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxAnswerBytes bounds an answer. The largest is a roster.
const maxAnswerBytes = 256 << 20

// direct has the time limits of [http.DefaultTransport].
var direct = &http.Transport{
	DialContext:         (&net.Dialer{Timeout: 30 * time.Second}).DialContext,
	TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: 90 * time.Second, ForceAttemptHTTP2: true,
}

// Client calls one node. It is safe for concurrent use.
type Client struct {
	base  string
	token string
	http  *http.Client
}

// New returns a client of the node at address, which is a URL or host:port.
// It calls through via, which may be nil. Unless via has a transport of its own, no proxy is used, whatever the
// environment says: one would see the token.
func New(address string, via *http.Client) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	calls := *cmp.Or(via, &http.Client{})
	if calls.Transport == nil {
		calls.Transport = direct
	}
	return &Client{base: strings.TrimSuffix(address, "/"), http: &calls}
}

// WithToken returns a client that shows the node its API's token.
func (c *Client) WithToken(token string) *Client {
	return &Client{base: c.base, token: token, http: c.http}
}

// Error is a node's refusal. Like any answer it has the node's [Standing],
// unless the client was not let in at all.
type Error struct {
	Standing
	Code    int // The HTTP status code.
	Message string
	// Foreign says that the answer is not in a node's form, as that of a proxy before one that is down.
	Foreign bool
	// Finding is set if a node with no epoch scores a message by its site's own evidence.
	Finding *Finding
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%d %s)", e.Message, e.Code, http.StatusText(e.Code))
}

// TakenWithoutEpoch is in the Message of a node that has taken mail, and answers 503 only for want of a verdict.
const TakenWithoutEpoch = "it has taken what was valid"

// Full is in the Message of a node that answers 429 for want of room, and not for its fixed rate.
const Full = "the network has yet to carry the mail that this node has"

// Wait says when a node answers [Client.Observe].
type Wait string

// The moments at which a node can answer.
const (
	WaitNone  Wait = "none"  // At once.
	WaitDisk  Wait = "disk"  // When the observations are on its disk. The default.
	WaitSaved Wait = "saved" // When their reports are saved, or it gives up waiting.
)

// Observe tells the node of messages delivered to it.
func (c *Client) Observe(ctx context.Context, observations []Observation, wait Wait) (Results, error) {
	return post[Results](ctx, c, "/v1/observations"+query("wait", string(wait)), Observations{append([]Observation{}, observations...)})
}

// Lookup asks whether an item is popular.
func (c *Client) Lookup(ctx context.Context, fingerprint, scheme string) (Item, error) {
	return get[Item](ctx, c, "/v1/items/"+url.PathEscape(fingerprint)+query("scheme", scheme))
}

// Lookups asks whether each of many items is popular.
func (c *Client) Lookups(ctx context.Context, fingerprints []string, scheme string) (Results, error) {
	return post[Results](ctx, c, "/v1/lookups", Lookups{fingerprints, scheme})
}

// MaxBatch is the most observations or fingerprints in one call.
const MaxBatch = 10_000

// AllLookups is Lookups for any number. The result has the epoch of the last batch, and is stale if any batch was.
func (c *Client) AllLookups(ctx context.Context, fingerprints []string, scheme string) (all Results, err error) {
	if len(fingerprints) == 0 {
		return c.Lookups(ctx, []string{}, scheme)
	}
	for batch := range slices.Chunk(fingerprints, MaxBatch) {
		found, err := c.Lookups(ctx, batch, scheme)
		if err != nil {
			return all, err
		}
		found.Results, found.Stale = append(all.Results, found.Results...), found.Stale || all.Stale
		all = found
	}
	return all, nil
}

// Popular returns the page of the popular list that follows after, which is
// empty or the previous page's Next.
func (c *Client) Popular(ctx context.Context, after string) (Page, error) {
	return get[Page](ctx, c, "/v1/popular"+query("after", after))
}

// AllPopular reads every page of the popular list. The result has the epoch of
// the last page, and is stale if any page was.
func (c *Client) AllPopular(ctx context.Context) (Page, error) {
	all, err := c.Popular(ctx, "")
	for err == nil && all.Next != "" {
		var page Page
		page, err = c.Popular(ctx, all.Next)
		page.Items = append(all.Items, page.Items...)
		page.Stale = page.Stale || all.Stale
		all = page
	}
	return all, err
}

// Changes returns the list's changes since cursor, waiting up to wait for one.
func (c *Client) Changes(ctx context.Context, cursor string, wait time.Duration) (Changes, error) {
	return get[Changes](ctx, c, "/v1/changes"+query("cursor", cursor, "wait", wait.String()))
}

// Certified returns the items that have become certified since cursor, waiting up to wait for one.
func (c *Client) Certified(ctx context.Context, cursor string, wait time.Duration) (Certified, error) {
	return get[Certified](ctx, c, "/v1/certified"+query("cursor", cursor, "wait", wait.String()))
}

// Certificate returns what shows that an item is listed.
func (c *Client) Certificate(ctx context.Context, fingerprint, scheme string) (Certificate, error) {
	return get[Certificate](ctx, c, "/v1/items/"+url.PathEscape(fingerprint)+"/certificate"+query("scheme", scheme))
}

// Report returns the node's own report of an item, with its receipts.
func (c *Client) Report(ctx context.Context, fingerprint, scheme string, epoch uint64) (Report, error) {
	return get[Report](ctx, c, "/v1/reports/"+url.PathEscape(fingerprint)+query("scheme", scheme, "epoch", number(epoch)))
}

// Tally has the node ask an item's committee for its count.
func (c *Client) Tally(ctx context.Context, fingerprint, scheme string, epoch uint64) (Tally, error) {
	return get[Tally](ctx, c, "/v1/items/"+url.PathEscape(fingerprint)+"/tally"+query("scheme", scheme, "epoch", number(epoch)))
}

// Status describes the node. One that has no epoch yet describes itself too:
// then the status comes with an [*Error] of code 503.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	body, err := c.do(ctx, http.MethodGet, "/v1/status", "", nil)
	if bad := json.Unmarshal(body, &status); bad != nil && err == nil {
		err = fmt.Errorf("reading the answer of %s: %w", c.base, bad)
	}
	return status, err
}

// Ready returns nil if the node is current, has caught up and takes observations, or else why not.
func (c *Client) Ready(ctx context.Context) error {
	_, err := get[Standing](ctx, c, "/v1/ready")
	return err
}

// Roster returns an encoded roster. Version 0 means the node's latest.
func (c *Client) Roster(ctx context.Context, version uint64) ([]byte, error) {
	body, err := c.do(ctx, http.MethodGet, "/v1/roster"+query("version", number(version)), "", nil)
	if err != nil {
		return nil, err
	}
	return body, nil
}

// AddRoster gives the node an encoded roster, which it passes on to the network.
func (c *Client) AddRoster(ctx context.Context, roster []byte) (RosterAccepted, error) {
	return call[RosterAccepted](ctx, c, http.MethodPost, "/v1/roster", "application/octet-stream", roster)
}

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	return call[T](ctx, c, http.MethodGet, path, "", nil)
}

func post[T any](ctx context.Context, c *Client, path string, request any) (answer T, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return answer, err
	}
	return call[T](ctx, c, http.MethodPost, path, "application/json", body)
}

func call[T any](ctx context.Context, c *Client, method, path, contentType string, request []byte) (answer T, err error) {
	body, err := c.do(ctx, method, path, contentType, request)
	if err != nil {
		return answer, err
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return answer, fmt.Errorf("reading the answer of %s: %w", c.base, err)
	}
	return answer, nil
}

// do returns the answer's body, even along with an *Error.
func (c *Client) do(ctx context.Context, method, path, contentType string, request []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	if contentType != "" {
		req.Header.Set("Content-Type", contentType)
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err != nil {
		return nil, fmt.Errorf("reading the answer of %s: %w", c.base, err)
	}
	if resp.StatusCode != http.StatusOK {
		return body, refusal(resp.StatusCode, body)
	}
	return body, nil
}

func refusal(code int, body []byte) *Error {
	var failure Failure
	if json.Unmarshal(body, &failure) != nil || failure.Error == "" {
		return &Error{Code: code, Message: "the node gave no reason", Foreign: true}
	}
	return &Error{Standing: failure.Standing, Code: code, Message: failure.Error, Finding: failure.Finding, Foreign: code == http.StatusBadGateway || code == http.StatusGatewayTimeout}
}

// query encodes pairs of name and value, leaving out the empty values.
func query(pairs ...string) string {
	values := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			values.Set(pairs[i], pairs[i+1])
		}
	}
	if len(values) == 0 {
		return ""
	}
	return "?" + values.Encode()
}

func number(n uint64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatUint(n, 10)
}
