package api

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/answer"
)

// maxWaitChanges cuts a longer ?wait= short.
const maxWaitChanges = time.Minute

// lookAgainEvery is for a node that turns stale by the clock alone. While its ticks hang, nothing announces that.
const lookAgainEvery = 250 * time.Millisecond

func (s *server) changes(r *http.Request) (any, error) {
	query := r.URL.Query()
	wait, err := parseWait(query.Get("wait"))
	if err != nil {
		return nil, err
	}
	cursor := query.Get("cursor")
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for {
		changed := s.node.Changed() // Taken first, so that no change slips between.
		if changes, news := s.changesSince(cursor); news {
			return changes, nil
		}
		select {
		case <-changed:
		case <-time.After(lookAgainEvery):
		case <-timeout.C:
			changes, _ := s.changesSince(cursor)
			return changes, nil
		case <-r.Context().Done():
			return nil, context.Cause(r.Context())
		}
	}
}

func parseWait(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, malformed("wait should be a duration such as 1s, not %.30q", text)
	}
	return min(wait, maxWaitChanges), nil
}

func (s *server) changesSince(cursor string) (l listing, news bool) {
	answer.Read(s.node, func(at answer.Moment) {
		standing := at.OfList()
		// All changes come at once: "stale": false would be untrue of a part of them.
		entries, next, ok := s.node.List().Changes(s.place(cursor), math.MaxInt)
		changes := client.Changes{Standing: standing, Cursor: s.cursor(next, standing), Reset: !ok}
		l, news = listing{changes, entries, s.node.List().Bars()}, changes.Cursor != cursor
	})
	return l, news
}

// cursor includes the standing, so that a change of it between two requests is news too.
func (s *server) cursor(place uint64, standing client.Standing) string {
	return strings.Join([]string{
		s.process, strconv.FormatUint(place, 10),
		strconv.FormatUint(standing.Epoch, 10), strconv.FormatBool(standing.Stale),
	}, "-")
}

// place returns a cursor's place among the list's changes. For a cursor that
// this process did not make, it is a place that no list has reached.
func (s *server) place(cursor string) uint64 {
	process, rest, _ := strings.Cut(cursor, "-")
	digits, _, _ := strings.Cut(rest, "-")
	place, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || process != s.process {
		return math.MaxUint64
	}
	return place
}
