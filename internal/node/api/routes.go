package api

import (
	"net/http"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/exposition"
)

const (
	jsonType    = "application/json"
	binaryType  = "application/octet-stream"
	metricsType = exposition.ContentType
)

// maxUpload is how long a roster may take to arrive.
const maxUpload = 2 * time.Minute

// route is one call. Both the mux and the OpenAPI description are made from these.
type route struct {
	method, path string
	handle       func(*server, *http.Request) (any, error)
	// alone replaces handle in a node that has no network. Such a node refuses the calls that have none.
	alone handler
	// beforeEpoch marks what works before the node has an epoch: taking mail, and what an operator needs most.
	beforeEpoch bool
	// ownCodes marks calls whose refusals keep their codes then, since commands act on those.
	ownCodes bool
	// instant marks calls that need neither the machine nor a lock that the disk can hold up.
	instant bool
	// waits is how long the call may take by design, and heldUp its code, if not 429, when it takes much longer.
	waits  time.Duration
	heldUp int

	id, summary, description string
	params                   []param
	// request and answer are zero values of JSON types, or empty documents.
	request, answer any
	// refusals are the codes that mean something special here.
	refusals map[int]string
}

type param struct{ in, name, kind, description string }

var (
	fingerprintParam = param{"path", "fingerprint", "string", "16 to 64 bytes, in hex."}
	schemeParam      = param{"query", "scheme", "string", "Defaults to the network's first."}
	epochParam       = param{"query", "epoch", "integer", "Defaults to the node's."}
)

func routes() []route {
	return slices.Concat([]route{{
		method: http.MethodPost, path: "/v1/observations", handle: counting((*server).observe), waits: maxWaitSaved, beforeEpoch: true,
		id: "observe", summary: "Tell the node of messages delivered to it",
		description: "A bad observation gets an error of its own and does not fail the batch. A stale node takes observations. So does one with no epoch, though it answers 503. " +
			"After any failure the whole batch can be sent again: an item counts once for each holder.",
		params: []param{{"query", "wait", "string", "When to answer. none: at once. disk (the default): when the observations are on this node's disk. " +
			"saved: when their reports are saved, or after " + maxWaitSaved.String() + "; each result then has its state."}},
		request: client.Observations{}, answer: client.Results{},
		refusals: map[int]string{
			http.StatusRequestEntityTooLarge: "The batch is too large.",
			http.StatusTooManyRequests:       "Mail is coming faster than the node's fixed rate, or than the network can carry it. Send the batch again after Retry-After.",
			http.StatusInsufficientStorage:   "The node's disk has failed.",
		},
	}, {
		method: http.MethodGet, path: "/v1/items/{fingerprint}", handle: (*server).lookup, instant: true,
		id: "lookup", summary: "Ask whether an item is popular",
		params: []param{fingerprintParam, schemeParam}, answer: client.Item{},
	}, {
		method: http.MethodGet, path: "/v1/items/{fingerprint}/certificate", handle: (*server).certificate,
		id: "certificate", summary: "Read the jury's certificate of a listed item",
		description: "tallyfold verify checks the answer offline. A stale node gives what it has.",
		params:      []param{fingerprintParam, schemeParam}, answer: client.Certificate{},
		refusals: map[int]string{http.StatusNotFound: "The node does not list the item, or has lost the update that does."},
	}, {
		method: http.MethodGet, path: "/v1/items/{fingerprint}/memory", handle: (*server).memory,
		id: "memory", summary: "Read the witnesses' certificate of a remembered listing",
		description: "tallyfold verify checks the answer offline. A stale node gives what it has.",
		params:      []param{fingerprintParam, schemeParam}, answer: client.MemoryCertificate{},
		refusals: map[int]string{
			http.StatusNotFound: "The node remembers no listing of the item.",
			http.StatusGone:     "It remembers one, but has no head that leads to it.",
		},
	}, {
		method: http.MethodGet, path: "/v1/head", handle: (*server).head,
		id: "head", summary: "Read the witnesses' signatures on a head",
		description: "tallyfold verify checks the answer offline.",
		params:      []param{{"query", "digest", "string", "That of an answer's head. Defaults to the node's present one."}},
		answer:      client.HeadCertificate{},
		refusals:    map[int]string{http.StatusNotFound: "The node does not have that head."},
	}, {
		method: http.MethodPost, path: "/v1/lookups", handle: (*server).lookups, instant: true,
		id: "lookups", summary: "Ask whether each of many items is popular",
		request: client.Lookups{}, answer: client.Results{},
		refusals: map[int]string{http.StatusRequestEntityTooLarge: "The batch is too large."},
	}, {
		method: http.MethodGet, path: "/v1/popular", handle: (*server).popular, instant: true,
		id: "popular", summary: "Read a page of the popular list",
		description: "A stale node gives what it has, and says that it is stale.",
		params: []param{
			{"query", "after", "string", "The next of the page before."},
			{"query", "limit", "integer", "Asks for a smaller page."},
		},
		answer: client.Page{},
	}, {
		method: http.MethodGet, path: "/v1/search", handle: (*server).search, instant: true,
		id: "search", summary: "Find the most popular items, by a part of the fingerprint",
		description: "A stale node gives what it has, and says that it is stale.",
		params: []param{
			{"query", "q", "string", "Hex digits from anywhere in the fingerprint. Without them, every entry matches."},
			{"query", "scheme", "string", "Defaults to all."},
			{"query", "limit", "integer", "25 by default, and 500 at most."},
		},
		answer: client.Matches{},
	}, {
		method: http.MethodGet, path: "/v1/changes", handle: (*server).changes, instant: true, waits: maxWaitChanges,
		id: "changes", summary: "Follow the popular list",
		description: "Answers as soon as the list, the epoch or staleness has changed since the cursor, or else after wait. " +
			"With no cursor, too old a one or another process's, the answer is a reset.",
		params: followParams(), answer: client.Changes{},
	}, certifiedRoute(), {
		method: http.MethodGet, path: "/v1/items/{fingerprint}/tally", handle: (*server).tally, waits: peer.TallyTimeout,
		id: "tally", summary: "Ask an item's committee for its count",
		description: "Takes up to 3 s. The holders include those known to fallback committees.",
		params:      []param{fingerprintParam, schemeParam, epochParam}, answer: client.Tally{},
		refusals: map[int]string{http.StatusNotFound: "That epoch is not kept."},
	}, {
		method: http.MethodGet, path: "/v1/reports/{fingerprint}", handle: (*server).report,
		id: "report", summary: "Read this node's report of an item, with its receipts",
		params: []param{fingerprintParam, schemeParam, epochParam}, answer: client.Report{},
		refusals: map[int]string{http.StatusNotFound: "The node has no such report."},
	}, {
		method: http.MethodGet, path: "/v1/roster", handle: (*server).roster, beforeEpoch: true, ownCodes: true,
		id: "roster", summary: "Download a roster",
		params: []param{{"query", "version", "integer", "Defaults to the latest."}}, answer: document{contentType: binaryType},
		refusals: map[int]string{http.StatusNotFound: "The node has no such version."},
	}, {
		method: http.MethodPost, path: "/v1/roster", handle: (*server).addRoster, waits: maxUpload, beforeEpoch: true, ownCodes: true,
		id: "addRoster", summary: "Give the network a new roster",
		description: "A member checks the authorities' signatures and passes the roster on; a follower refuses it with 400. A node that is stale, or has no epoch, takes it however late it is. Repeating the call does no harm.",
		request:     document{contentType: binaryType}, answer: client.RosterAccepted{},
		refusals: map[int]string{http.StatusConflict: "The roster is old, comes too late, conflicts with a known one, or skips a version."},
	}, {
		method: http.MethodGet, path: "/v1/status", handle: (*server).status, alone: (*server).statusAlone, beforeEpoch: true,
		id: "status", summary: "Describe the node",
		description: "A node with no epoch yet gives the same body, with code 503.",
		answer:      client.Status{},
	}, {
		method: http.MethodGet, path: "/v1/ready", handle: (*server).ready, alone: (*server).readyAlone, heldUp: http.StatusServiceUnavailable, beforeEpoch: true,
		id: "ready", summary: "Ask whether the node is fit to be used",
		answer:   client.Standing{},
		refusals: map[int]string{http.StatusServiceUnavailable: "It has no epoch yet, is stale, is catching up with its committee, or its disk has failed. The error says which."},
	}, {
		method: http.MethodGet, path: "/v1/load", handle: (*server).load,
		id: "load", summary: "Read the node's load over the last hour",
		answer: client.Load{},
	}, {
		method: http.MethodGet, path: "/metrics", handle: (*server).metrics, alone: (*server).metricsAlone, beforeEpoch: true,
		id: "metrics", summary: "Describe the node to Prometheus",
		answer: document{contentType: metricsType},
	}, {
		method: http.MethodGet, path: "/v1/openapi.json", handle: (*server).openAPI, alone: (*server).openAPI, instant: true, beforeEpoch: true,
		id: "openAPI", summary: "Describe this API",
		answer: document{contentType: jsonType},
	}}, mailRoutes(), siteRoutes(), scoredRoutes(), clearingRoutes(), rememberedRoutes())
}
