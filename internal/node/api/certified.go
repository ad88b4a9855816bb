package api

import (
	"net/http"
	"slices"
	"strconv"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func certifiedRoute() route {
	return route{
		method: http.MethodGet, path: "/v1/certified", handle: (*server).certified, instant: true, waits: maxWaitChanges,
		id: "certified", summary: "Follow the listings that wait for their lease",
		description: "Answers as soon as lookups say `certified` of a further item, or else after wait. " +
			"With no cursor, too old a one or another process's, it gives the latest 8,192 at least.",
		params: followParams(), answer: client.Certified{},
	}
}

func (s *server) certified(r *http.Request) (any, error) {
	return s.follow(r, func(cursor string) (any, bool) {
		var found client.Certified
		answer.Read(s.node, func(at answer.Moment) {
			items, next := at.CertifiedSince(s.place(cursor, 1))
			found = client.Certified{Standing: at.Standing, Cursor: s.process + "-" + strconv.FormatUint(next, 10), Items: items}
		})
		found.Items = slices.DeleteFunc(found.Items, s.scoresNothing)
		return found, len(found.Items) > 0
	})
}

func (s *server) scoresNothing(v client.Verdict) bool {
	item, _ := parseItem(evidence.Claim, v.Fingerprint) // It is from the list.
	return s.node.Allowed(item.Fingerprint()) || s.local.Clearings.Cleared(item.Fingerprint())
}
