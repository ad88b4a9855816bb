package api

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"strings"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const defaultMatches, maxMatches = 25, 500

func (s *server) search(r *http.Request) (any, error) {
	query := r.URL.Query()
	match, err := s.matcher(query.Get("q"), query.Get("scheme"))
	if err != nil {
		return nil, err
	}
	limit, err := number(query, "limit", defaultMatches)
	if err != nil {
		return nil, err
	}
	var found listing
	answer.Read(s.node, func(at answer.Moment) {
		top, matches := s.node.List().Top(match, int(min(limit, maxMatches)))
		found = s.listing(client.Matches{Standing: at.OfList(), Matches: matches}, top)
	})
	return found, nil
}

// matcher selects the items that contain some hex digits, under one scheme or, for "", any.
func (s *server) matcher(text, schemeName string) (func(evidence.Item) bool, error) {
	digits := []byte(strings.ToLower(text))
	if len(bytes.Trim(digits, "0123456789abcdef")) > 0 {
		return nil, malformed("q should be a part of a fingerprint, in hex, not %.140q", text)
	}
	scheme, err := s.scheme(schemeName)
	if err != nil {
		return nil, err
	}
	var raw, inHex []byte
	return func(item evidence.Item) bool {
		if schemeName != "" && item.Scheme() != scheme {
			return false
		}
		raw = append(raw[:0], item[1:]...) // Fingerprint would allocate.
		inHex = hex.AppendEncode(inHex[:0], raw)
		return bytes.Contains(inHex, digits)
	}, nil
}
