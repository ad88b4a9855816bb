package api

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxWaitChanges cuts a longer ?wait= short.
const maxWaitChanges = time.Minute

// lookAgainEvery is for what nothing announces: a clearing, and a node that turns stale while its ticks hang.
const lookAgainEvery = 400 * time.Millisecond

func followParams() []param {
	return []param{
		{"query", "cursor", "string", "The cursor of the answer before."},
		{"query", "wait", "string", "A duration such as 1s, at most " + maxWaitChanges.String() + "."},
	}
}

func (s *server) changes(r *http.Request) (any, error) {
	return s.follow(r, func(cursor string) (any, bool) { return s.changesSince(cursor) })
}

// follow holds a request until there is news since its cursor, or its wait is over.
func (s *server) follow(r *http.Request, since func(cursor string) (found any, news bool)) (any, error) {
	query := r.URL.Query()
	wait, err := parseWait(query.Get("wait"))
	if err != nil {
		return nil, err
	}
	cursor := query.Get("cursor")
	for until := time.Now().Add(wait); ; {
		changed := s.node.Changed() // Taken first, so that no change slips between.
		found, news := since(cursor)
		left := time.Until(until)
		if news || left <= 0 {
			return found, nil
		}
		select {
		case <-changed:
		case <-time.After(min(left, lookAgainEvery)):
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
		entries, next, ok := s.node.List().Changes(s.place(cursor, 1), math.MaxInt)
		flipped, nextFlip, flipsOK := s.local.Clearings.Flips(s.place(cursor, 2))
		if entries = append(slices.Clip(entries), s.entriesOf(flipped)...); !ok || !flipsOK {
			entries, ok = nil, false
		}
		changes := client.Changes{Standing: standing, Cursor: s.cursor(next, nextFlip, standing), Reset: !ok}
		l, news = s.listing(changes, entries), changes.Cursor != cursor
	})
	return l, news
}

// entriesOf returns those that the list has for some fingerprints, under any scheme.
func (s *server) entriesOf(keys []string) (entries []list.Entry) {
	for _, item := range underEveryScheme(keys) {
		if e, listed := s.node.List().Lookup(item); listed {
			entries = append(entries, e)
		}
	}
	return entries
}

// underEveryScheme includes one that has been voted out, since its listings stand.
func underEveryScheme(keys []string) (items []evidence.Item) {
	for _, key := range keys {
		for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
			items = append(items, checkedItem(scheme.String(), []byte(key)))
		}
	}
	return items
}

// cursor includes the standing, so that a change of it between two requests is news too.
func (s *server) cursor(place, flip uint64, standing client.Standing) string {
	return strings.Join([]string{
		s.process, strconv.FormatUint(place, 10), strconv.FormatUint(flip, 10),
		strconv.FormatUint(standing.Epoch, 10), strconv.FormatBool(standing.Stale),
	}, "-")
}

// place returns a cursor's place among the list's changes (part 1) or the clearings' (part 2). For a cursor that
// this process did not make, it is a place that no list has reached.
func (s *server) place(cursor string, part int) uint64 {
	parts := strings.SplitN(cursor+"--", "-", 4)
	place, err := strconv.ParseUint(parts[part], 10, 64)
	if err != nil || parts[0] != s.process {
		return math.MaxUint64
	}
	return place
}
