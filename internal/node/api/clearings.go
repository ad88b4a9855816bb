package api

// This file has the calls about clearing.

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/pleas"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxAsked of others' requests are shown at once.
const maxAsked = 2000

func clearingRoutes() []route {
	return []route{{
		method: http.MethodPost, path: "/v1/clearings", handle: (*server).clear, waits: pleas.SpreadWithin,
		id: "clear", summary: "Ask, as this member, that a message be marked no more",
		description: "Answers, for the first key, once the request is on the disks of most of the node's neighbours. Asking again renews it.",
		request:     client.ClearRequest{}, answer: client.ClearingCertificate{},
		refusals: map[int]string{
			http.StatusForbidden:           "The client is not on the node's own machine, or the node is a follower.",
			http.StatusConflict:            "The member has no room for another request, or none to undo.",
			http.StatusServiceUnavailable:  "The node is stale; or it has the request, and too few others do yet.",
			http.StatusInsufficientStorage: "The request could not be saved.",
		},
	}, {
		method: http.MethodGet, path: "/v1/clearings", handle: (*server).clearings,
		id: "clearings", summary: "Read the keys that are cleared",
		description: "A stale node gives what it has, and says that it is stale.",
		params:      []param{{"query", "show", "string", "cleared (the default): every key that is. asked: the first key of each message that anyone asks to clear; this member's, and 2,000 more at most."}},
		answer:      client.Clearings{},
	}, {
		method: http.MethodGet, path: "/v1/clearings/{fingerprint}", handle: (*server).clearing,
		id: "clearing", summary: "Read who asks that a key be cleared",
		description: "If it is cleared, tallyfold verify checks the answer offline.",
		params:      []param{fingerprintParam}, answer: client.ClearingCertificate{},
	}, {
		method: http.MethodGet, path: "/v1/pleas/{authority}", handle: (*server).plea,
		id: "plea", summary: "Download all that an authority asks to clear, as it signed that",
		params: []param{{"path", "authority", "string", "Its key, in hex."}}, answer: document{contentType: binaryType},
		refusals: map[int]string{http.StatusNotFound: "It has never asked.", http.StatusServiceUnavailable: "The node is stale."},
	}, {
		method: http.MethodPost, path: "/v1/pleas", handle: (*server).addPlea, waits: pleas.SpreadWithin,
		id: "addPlea", summary: "Give the network an authority's signed plea",
		description: "A member checks it, and answers once most of its neighbours have it on disk. Repeating the call does no harm.",
		request:     document{contentType: binaryType}, answer: client.Standing{},
		refusals: map[int]string{http.StatusForbidden: "The node is a follower.", http.StatusConflict: "Its signer has made a later one.", http.StatusServiceUnavailable: "Too few other members have it yet."},
	}}
}

func (s *server) clear(r *http.Request) (any, error) {
	if err := checkOperator(r, "a node signs only for clients on its own machine"); err != nil {
		return nil, err
	}
	var body client.ClearRequest
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	keys, err := keyset.Named(body)
	if err != nil {
		return nil, malformed("%v", err)
	}
	_, now := s.node.Standing()
	change, err := clearing.NewChange(keys, body.Reason, now.Wall, cmp.Or(time.Duration(body.ForSeconds)*time.Second, clearing.DefaultLife), body.Undo)
	if err != nil {
		return nil, malformed("%v", err)
	}
	if err := s.local.Pleas.Ask(change); err != nil {
		return nil, refusePlea(err, http.StatusInternalServerError)
	}
	return s.certifyClearing(change.Keys[0]), nil
}

func refusePlea(err error, otherwise int) error {
	switch {
	case errors.Is(err, pleas.ErrFollower):
		return refusal{http.StatusForbidden, err}
	case errors.Is(err, pleas.ErrStale), errors.Is(err, pleas.ErrNotSpread):
		return refusal{http.StatusServiceUnavailable, err}
	case errors.Is(err, pleas.ErrDisk):
		return refusal{http.StatusInsufficientStorage, err}
	case errors.Is(err, clearing.ErrFull), errors.Is(err, clearing.ErrReplaced), errors.Is(err, clearing.ErrNotAsked):
		return refusal{http.StatusConflict, err}
	}
	return refusal{otherwise, err}
}

func (s *server) clearing(r *http.Request) (any, error) {
	item, err := parseItem(evidence.Claim, r.PathValue("fingerprint"))
	if err != nil {
		return nil, err
	}
	return s.certifyClearing(string(item.Fingerprint())), nil
}

func (s *server) certifyClearing(key string) client.ClearingCertificate {
	c := answer.ClearingCertificate(s.standing(), s.genesis.ID(), s.local.Clearings.Account(key))
	_, own := s.ownRequests()
	c.Own = own[key]
	return c
}

// ownRequests returns the first key of each that stands, and all their keys.
func (s *server) ownRequests() (first []string, all map[string]bool) {
	_, now := s.node.Standing()
	all = map[string]bool{}
	for _, r := range s.local.Pleas.Own().Standing(now.Wall) {
		first = append(first, r.Keys[0])
		for _, key := range r.Keys {
			all[key] = true
		}
	}
	return first, all
}

func (s *server) clearings(r *http.Request) (any, error) {
	book := s.local.Clearings
	all := client.Clearings{Standing: s.standing(), ClearingBar: answer.ClearingBar(book.Voices()), Clearings: []client.Clearing{}}
	keys, own := s.ownRequests()
	switch show := r.URL.Query().Get("show"); show {
	case "", "cleared":
		keys = book.InForce()
	case "asked":
		keys = slices.Concat(book.Asked(maxAsked), keys)
	default:
		return nil, malformed("show should be cleared or asked, not %.30q", show)
	}
	shown := map[string]bool{}
	for _, key := range keys {
		if !shown[key] {
			c := answer.Clearing(book.Account(key))
			c.Own, shown[key] = own[key], true
			all.Clearings = append(all.Clearings, c)
		}
	}
	return all, nil
}

func (s *server) plea(r *http.Request) (any, error) {
	var signer clearing.Signer
	if err := signer.Authority.UnmarshalText([]byte(r.PathValue("authority"))); err != nil {
		return nil, malformed("%v", err)
	}
	p, err := s.local.Pleas.Latest(signer)
	if err != nil { // The authority would sign away requests that this node has missed.
		return nil, refusePlea(err, http.StatusInternalServerError)
	}
	if p == nil || !signer.IsAuthority() {
		return nil, refuse(http.StatusNotFound, "that authority has not asked to clear anything")
	}
	return document{binaryType, bytes.NewReader(p.Bytes())}, nil
}

func (s *server) addPlea(r *http.Request) (any, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, clearing.MaxPleaBytes+1))
	if err == nil {
		err = s.local.Pleas.Submit(body)
	}
	if err != nil {
		return nil, refusePlea(err, http.StatusBadRequest)
	}
	return s.standing(), nil
}
