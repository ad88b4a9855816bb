package dnslist

import (
	"encoding/hex"
	"strings"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// testLabel is always listed, as RFC 5782 asks.
const testLabel = "test"

// subject is what a name in the zone stands for.
type subject struct {
	item evidence.Item // "" if it names none
	seen bool
	test bool
	apex bool
	// branch is set for a name that has others beneath it. It must not get NXDOMAIN, or a
	// resolver that asks for one label at a time would give up on all of those.
	branch bool
}

// read takes the labels before the zone, in lower case and with no final dot.
func (s *Server) read(labels string) subject {
	digits, last := "", labels
	if dot := strings.LastIndexByte(labels, '.'); dot >= 0 {
		digits, last = labels[:dot], labels[dot+1:]
	}
	scheme, named := s.schemes[last]
	if !named {
		digits, scheme = labels, s.first
	}
	if digits == testLabel {
		return subject{test: true}
	}
	joined := strings.ReplaceAll(digits, ".", "")
	if fingerprint, err := hex.DecodeString(joined); err == nil {
		if item, err := evidence.NewItem(scheme, fingerprint); err == nil {
			return subject{item: item, seen: named && last == s.seen}
		}
	}
	// A fingerprint takes three labels at most.
	return subject{branch: strings.Count(digits, ".") < 2 && strings.Trim(joined, "0123456789abcdef") == ""}
}
