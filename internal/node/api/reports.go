package api

import (
	"context"
	"fmt"
	"net/http"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (s *server) report(r *http.Request) (any, error) {
	item, epoch, err := s.itemInEpoch(r)
	if err != nil {
		return nil, err
	}
	var report peer.Report
	var found, dropped bool
	s.node.With(func(now clock.Time, m peer.Machine) {
		dropped = epoch < rules.Before(s.genesis.EpochAt(now.Wall), rules.Retain)
		if report, found = m.Report(item, epoch); !found && r.URL.Query().Get("epoch") == "" {
			// Evidence is dated by the clock, which enters an epoch before the node's answers do.
			report, found = m.Report(item, epoch+1)
		}
	})
	// Reports expire by the clock, which can be ahead of the epoch that the answer gives.
	if at := s.standing(); !found && dropped && epoch >= rules.Before(at.Epoch, rules.Retain) {
		at.Stale = true
		return nil, denial{at, refuse(http.StatusNotFound, "this node no longer keeps all its reports of epoch %d", epoch)}
	}
	if !found {
		return nil, refuse(http.StatusNotFound, "this node has no report of %v in epoch %d", item, epoch)
	}
	return answer.Report(s.standing(), report), nil
}

func (s *server) certificate(r *http.Request) (any, error) {
	item, err := s.pathListing(r)
	if err != nil {
		return nil, err
	}
	select {
	case s.certifying <- struct{}{}:
		defer func() { <-s.certifying }()
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
	var body any
	answer.Read(s.node, func(at answer.Moment) { body, err = s.certify(at, item) })
	return body, err
}

func (s *server) certify(at answer.Moment, item evidence.Item) (any, error) {
	var certificate peer.Certificate
	var found bool
	var entry list.Entry
	var doubt string
	l := s.node.List()
	s.node.With(func(_ clock.Time, m peer.Machine) {
		certificate, found = m.Certificate(item)
		entry, doubt = at.Doubt.Lookup(item)
	})
	switch {
	case found && certificate.Entry == entry: // Or it is held.
		c := answer.Certificate(at.Standing, s.genesis.ID(), l.Bars(), certificate)
		c.Cleared = s.local.Clearings.Cleared(item.Fingerprint())
		return c, nil
	case !found && entry.Count > 0:
		return nil, denial{at.Standing, refuse(http.StatusNotFound, "this node lists %v, but its log no longer has the update; ask another node", item)}
	case doubt != "":
		at.Stale = true
		return nil, denial{at.Standing, refuse(http.StatusNotFound, "%v is not on this node's list, which may lack it: %s", item, doubt)}
	}
	return nil, denial{at.Standing, refuse(http.StatusNotFound, "%v is not on this node's list", item)}
}

func (s *server) tally(r *http.Request) (any, error) {
	item, epoch, err := s.itemInEpoch(r)
	if err != nil {
		return nil, err
	}
	askedStale := s.standing().Stale
	tally, err := s.node.Tally(r.Context(), item, epoch)
	if err != nil {
		return nil, fmt.Errorf("asking for the tally of epoch %d: %w", epoch, err)
	}
	standing := s.standing()
	standing.Stale = standing.Stale || askedStale
	return answer.Tally(standing, tally), nil
}

func (s *server) itemInEpoch(r *http.Request) (evidence.Item, uint64, error) {
	item, err := s.pathItem(r)
	if err != nil {
		return "", 0, err
	}
	epoch, err := number(r.URL.Query(), "epoch", s.standing().Epoch)
	return item, epoch, err
}
