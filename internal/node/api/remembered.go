package api

import (
	"encoding/binary"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func rememberedRoutes() []route {
	from := []param{{"query", "from", "string", "The next of the page before."}}
	return []route{{
		method: http.MethodGet, path: "/v1/remembered", handle: (*server).remembered,
		id: "remembered", summary: "Read a page of the hashes of past listings",
		description: "It leaves out what is allowed or cleared.",
		params:      from, answer: client.Hashes{},
		refusals: map[int]string{http.StatusServiceUnavailable: "The node lacks some."},
	}, {
		method: http.MethodGet, path: "/v1/remembered/names", handle: (*server).rememberedNames,
		id: "rememberedNames", summary: "Read a page of the fingerprints that those hashes stand for",
		description: "A name means nothing without its hash. Some hashes have no name.",
		params:      from, answer: client.Names{},
		refusals: map[int]string{http.StatusInsufficientStorage: "The node's disk has failed."},
	}}
}

func (s *server) remembered(r *http.Request) (any, error) {
	from, err := number(r.URL.Query(), "from", 0)
	if err != nil {
		return nil, err
	}
	hashes, next, err := s.local.Past.Hashes(from, time.Now())
	if err != nil {
		return nil, refuse(http.StatusServiceUnavailable, "%v", err)
	}
	exempt := s.exemptNotes()
	page := client.Hashes{Standing: s.standing(), Hashes: make([]byte, 0, 8*len(hashes)), Next: next}
	for _, hash := range hashes {
		if !exempt[hash] {
			page.Hashes = binary.BigEndian.AppendUint64(page.Hashes, hash)
		}
	}
	return page, nil
}

// exemptNotes returns the hashes of what is allowed or cleared.
func (s *server) exemptNotes() map[uint64]bool {
	exempt := map[uint64]bool{}
	for _, item := range underEveryScheme(append(s.local.Mail.Allowed.List().Fingerprints(), s.local.Clearings.InForce()...)) {
		exempt[rules.NoteHash(item)], exempt[rules.NoteHash(rules.ReportedMark+item)] = true, true
	}
	return exempt
}

func (s *server) rememberedNames(r *http.Request) (any, error) {
	from, err := number(r.URL.Query(), "from", 0)
	if err != nil {
		return nil, err
	}
	popular, reported, next, err := s.local.Past.Names(from)
	if err != nil {
		return nil, refuse(http.StatusInsufficientStorage, "%v", err)
	}
	return client.Names{Standing: s.standing(), Popular: namesOf(popular), Reported: namesOf(reported), Next: next}, nil
}

func namesOf(items []evidence.Item) []string {
	names := make([]string, len(items))
	for i, item := range items {
		names[i] = item.String()
	}
	return names
}
