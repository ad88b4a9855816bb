package api

import (
	"encoding/hex"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func copiesRoute() route {
	return route{
		method: http.MethodPost, path: "/v1/mail/copies", handle: onThisMachine((*server).copies), alone: onThisMachine((*server).copies),
		id: "copies", summary: "Find this relay's messages of the last week, by their keys",
		request: client.CopyQuery{}, answer: client.Copies{},
		refusals: map[int]string{
			http.StatusForbidden:           "The client is not on the node's own machine, or its user is not an operator.",
			http.StatusInsufficientStorage: "The node's disk has failed.",
		},
	}
}

func (s *server) copies(r *http.Request) (any, error) {
	var q client.CopyQuery
	if err := readJSON(r, &q); err != nil {
		return nil, err
	}
	if err := checkBatch("fingerprints", q.Fingerprints); err != nil {
		return nil, err
	}
	for i, key := range q.Fingerprints {
		item, err := parseItem(evidence.Claim, key)
		if err != nil {
			return nil, err
		}
		q.Fingerprints[i] = hex.EncodeToString(item.Fingerprint())
	}
	found, err := s.local.Mail.Copies.Find(q)
	if err != nil {
		return nil, refuse(http.StatusInsufficientStorage, "%v", err)
	}
	view, page := s.view(), client.Copies{Copies: []client.Copy{}, Next: found.Next}
	for _, record := range found.Copies {
		c := s.local.Mail.Review(view, record, time.Now())
		if !q.Now {
			c.Now, c.SpamBy = "", nil
		}
		page.Copies = append(page.Copies, c)
	}
	if err := s.local.Mail.Copies.TrackExempt(page.Copies); err != nil {
		return nil, refuse(http.StatusInsufficientStorage, "%v", err)
	}
	page.Standing = s.standing()
	return page, nil
}
