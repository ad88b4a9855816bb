package api

// This file has the calls that explain scores.

import (
	"net/http"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/history"
)

// So many scored messages are given, unless the client asks for another number, and at most.
const usualScored, maxScored = 100, 1000

func scoredRoutes() []route {
	scored, forecast := onThisMachine((*server).scored), onThisMachine((*server).forecast)
	private := map[int]string{http.StatusForbidden: "The client is not on the node's own machine, or its user is not an operator."}
	return []route{{
		method: http.MethodGet, path: "/v1/mail/scored", handle: scored, alone: scored,
		id: "scored", summary: "Search the last week's messages that had a score",
		params: []param{
			{"query", "q", "string", "Words, or parts of words, that must all be in the sender, the recipients, the subject, the ids, the status or the fingerprint."},
			{"query", "limit", "integer", "100 by default, and 1,000 at most."},
		},
		answer: client.Marks{}, refusals: private,
	}, {
		method: http.MethodPost, path: "/v1/mail/forecast", handle: forecast, alone: forecast,
		id: "forecast", summary: "Ask what a message would get now, without counting it",
		request: client.Message{}, answer: client.Forecast{}, refusals: private,
	}}
}

func (s *server) scored(r *http.Request) (any, error) {
	limit, err := number(r.URL.Query(), "limit", usualScored)
	if err != nil {
		return nil, err
	}
	return s.searchScored(history.Query{Words: r.URL.Query().Get("q"), Limit: int(min(max(limit, 1), maxScored))})
}

func (s *server) marks(*http.Request) (any, error) {
	return s.searchScored(history.Query{Limit: usualScored, OnlyMarks: true})
}

func (s *server) searchScored(q history.Query) (any, error) {
	found := client.Marks{Standing: s.standing()}
	var err error
	if found.Marks, found.More, err = s.local.Mail.Scored(q, s.dateIn(found.Epoch)); err != nil {
		return nil, refusal{http.StatusInsufficientStorage, err}
	}
	return found, nil
}

func (s *server) forecast(r *http.Request) (any, error) {
	m, err := readMessage(r)
	if err != nil {
		return nil, err
	}
	f := client.Forecast{Standing: s.standing()}
	f.Finding, f.Keys = s.local.Mail.Forecast(s.view(), m, s.dateIn(f.Epoch))
	f.Stale = f.Stale || f.Status == client.Stale
	return f, nil
}
