// Package pyzor answers Pyzor's clients, in version 2 of their protocol.
//
// Filters check every message and report almost none, so a check is a sighting.
// A digest comes with no evidence, so it is counted as a claim. Clients take
// any count for a hit: it is 0 unless the item is listed or, as a Pyzor
// server's own reports are, remembered. A stale node answers with an error,
// which clients take for no hit.
//
// The package performs no I/O and is not safe for concurrent use.
package pyzor

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// SpamAssassin scores a count from leastHit to mostHit. A listing may take
// fewer holders than that, so a check's count is moved into the range.
const (
	leastHit = 5
	mostHit  = 999_999
)

// Inlet is what the server needs of a [inlet.Door].
type Inlet interface {
	Look(evidence.Item) inlet.Verdict
	Check(item evidence.Item, later func() (tell func(inlet.Verdict, error))) (inlet.Verdict, error)
	Save(items []evidence.Item, done func(error)) error
}

// Server answers one request at a time.
type Server struct {
	// NoClaims says whether the network has stopped accepting claims. Digests are then refused.
	NoClaims func() bool

	inlet   Inlet
	later   func() (answer func([]byte))
	request request
}

// New returns a server for a network that accepts claims. Later returns
// a way to answer the request in hand, from any goroutine.
func New(d Inlet, later func() (answer func([]byte))) *Server {
	return &Server{NoClaims: func() bool { return false }, inlet: d, later: later}
}

// response has a code as in HTTP, or none if it is to come later. SpamAssassin's own client cuts a diag at any ": ".
type response struct {
	code           int
	diag           string
	count, allowed int64
	epoch          uint64
}

func ok() response { return response{code: 200, diag: "OK"} }

// Answer appends the response to a datagram, or nothing if that is not a request, or is answered later.
func (s *Server) Answer(reply, datagram []byte) []byte {
	if !s.request.parse(datagram) {
		return reply
	}
	if r := s.perform(&s.request); r.code != 0 {
		return r.appendTo(reply, s.request.thread)
	}
	return reply
}

func (r response) appendTo(reply []byte, thread uint16) []byte {
	reply = strconv.AppendInt(append(reply, "Code: "...), int64(r.code), 10)
	reply = append(append(reply, "\nDiag: "...), r.diag...)
	reply = strconv.AppendUint(append(reply, "\nPV: 2.1\nThread: "...), uint64(thread), 10)
	// The counts go with errors too, since SpamAssassin's client reads them whatever the code.
	reply = strconv.AppendInt(append(reply, "\nCount: "...), r.count, 10)
	reply = strconv.AppendInt(append(reply, "\nWL-Count: "...), r.allowed, 10)
	if r.epoch != 0 {
		reply = strconv.AppendUint(append(reply, "\nEpoch: "...), r.epoch, 10)
	}
	return append(reply, "\n\n"...)
}

func (s *Server) perform(r *request) response {
	major, _, _ := bytes.Cut(r.version, []byte("."))
	switch op := string(r.op); {
	case string(major) != "2":
		return response{code: 505, diag: "Only version 2 is supported"}
	case r.malformed != "":
		return response{code: 400, diag: "Bad request, " + r.malformed}
	case op == "ping":
		return ok()
	case op == "pong":
		return response{code: 200, diag: "OK", count: math.MaxInt64}
	case op == "whitelist":
		return response{code: 403, diag: "Add the digest to the allow list of this node, or give it to tallyfold clear"}
	case op != "check" && op != "info" && op != "report":
		return response{code: 501, diag: "Not implemented"}
	case len(r.digests) == 0:
		return response{code: 400, diag: "Bad request, no digest"}
	case s.NoClaims():
		return response{code: 403, diag: "This network does not accept claims"}
	case op == "check":
		return s.check(r.digests[0], r.thread)
	case op == "info":
		return responseTo(r.digests[0], s.inlet.Look(r.digests[0]))
	default:
		return s.report(r)
	}
}

// check answers once its sighting is on disk, and refuses if that fails. A stale node refuses at once.
func (s *Server) check(item evidence.Item, thread uint16) response {
	if item == inlet.EmptyMail {
		return responseTo(item, s.inlet.Look(item))
	}
	v, err := s.inlet.Check(item, func() func(inlet.Verdict, error) {
		answer := s.later()
		return func(v inlet.Verdict, err error) { answer(checked(item, v, err).appendTo(nil, thread)) }
	})
	return checked(item, v, err)
}

func checked(item evidence.Item, v inlet.Verdict, err error) response {
	if err != nil {
		return unsaved(err)
	}
	r := responseTo(item, v)
	if r.count > 0 {
		r.count = min(max(r.count, leastHit), mostHit)
	}
	if v.Uncounted && r.code == 200 {
		r.diag = "OK, but there was no room to count it"
	}
	return r
}

// responseTo gives the count as it is listed.
func responseTo(item evidence.Item, v inlet.Verdict) response {
	r := ok()
	r.epoch = v.Epoch
	switch {
	case v.Stale != "":
		r.code, r.diag = 503, "Stale, "+v.Stale
	case v.Allowed:
		r.allowed = 1
	case item == inlet.EmptyMail: // Liars can list that one too.
	case v.Local:
		r.count, r.diag = 1, "Reported as spam at this site"
	case v.Certified:
		r.count, r.diag = 1, "Certified, and counted shortly"
	case v.Remembered: // Its count was not kept.
		r.count, r.diag = 1, fmt.Sprintf("Remembered from %d s ago", int64(v.Age.Seconds()))
	default:
		r.count = int64(v.Count)
	}
	return r
}

// report is answered later, since its OK says that the digests are on disk.
func (s *Server) report(r *request) response {
	items := slices.DeleteFunc(r.digests, func(item evidence.Item) bool { return item == inlet.EmptyMail })
	answer, thread := s.later(), r.thread
	err := s.inlet.Save(items, func(err error) {
		saved := ok()
		if err != nil {
			saved = unsaved(err)
		}
		answer(saved.appendTo(nil, thread))
	})
	if err != nil {
		return unsaved(err)
	}
	return response{}
}

func unsaved(err error) response {
	switch {
	case errors.Is(err, inlet.ErrLater):
		return response{}
	case errors.Is(err, inlet.ErrFull):
		return response{code: 429, diag: "Overloaded, try again shortly"}
	case errors.Is(err, inlet.ErrNotMember):
		return response{code: 403, diag: "Not saved, since this node is not a member; give the message to tallyfold report --spam"}
	}
	return response{code: 503, diag: "Not saved, try again shortly"}
}
