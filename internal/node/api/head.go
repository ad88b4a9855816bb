package api

import (
	"net/http"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
)

func (s *server) head(r *http.Request) (any, error) {
	standing := answer.Now(s.node).Standing
	digest := standing.Head.Digest
	if asked := r.URL.Query().Get("digest"); asked != "" {
		if err := digest.UnmarshalText([]byte(asked)); err != nil {
			return nil, malformed(`digest should be that of an answer's "head": %v`, err)
		}
	}
	var head rules.Update
	var found bool
	s.node.With(func(_ clock.Time, m peer.Machine) { head, found = m.Head(digest) })
	if !found {
		return nil, refuse(http.StatusNotFound, "this node has no head %.8x; nodes keep heads for %d epochs", digest, rules.Retain)
	}
	return answer.HeadCertificate(standing, s.genesis.ID(), head), nil
}
