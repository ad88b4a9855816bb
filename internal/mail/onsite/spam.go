package onsite

// This file gives the site's reports to programs that have only a key, and no message to be judged.

import (
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// FlagsDigest says whether the site's reports make a Pyzor digest spam. It is spared with the whole of any message that has it.
func (s *Reports) FlagsDigest(digest []byte, spared func(key []byte) bool, now time.Time) bool {
	s.mu.RLock()
	l := s.listingOf(digest)
	reports := slices.Clone(l.reports)
	s.mu.RUnlock()
	if l.kind != client.Pyzor || s.status(digest, now) != client.Popular || spared(digest) {
		return false
	}
	return !slices.ContainsFunc(reports, func(r *Report) bool {
		return slices.ContainsFunc(r.Keys, func(key client.Match) bool { return key.Kind == client.Whole && spared([]byte(bytesOf(key))) })
	})
}

// Spam describes the keys of the reports and withdrawals since a cursor. Any that is not this process's gives all.
func (s *Reports) Spam(cursor string, spared func(key []byte) bool, now time.Time) client.LocalSpam {
	touched, next := s.touchedSince(cursor)
	found := client.LocalSpam{Keys: []string{}, Digests: []string{}, Withdrawn: []string{}, Cursor: next}
	for _, match := range lo.Uniq(touched) {
		switch key, _ := hex.DecodeString(match.Fingerprint); {
		case match.Kind == client.Pyzor:
			if s.FlagsDigest(key, spared, now) {
				found.Digests = append(found.Digests, match.Fingerprint)
			}
		case s.status(key, now) == client.Popular:
			found.Keys = append(found.Keys, match.Fingerprint)
		case s.Withdrawn(key):
			found.Withdrawn = append(found.Withdrawn, match.Fingerprint)
		}
	}
	for _, keys := range [][]string{found.Keys, found.Digests, found.Withdrawn} {
		slices.Sort(keys)
	}
	return found
}

func (s *Reports) touchedSince(cursor string) (keys []client.Match, next string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	since, _ := strconv.ParseInt(cursor, 10, 64)
	if since == s.changed {
		return nil, cursor
	}
	for _, r := range s.all {
		if r.since > since || since > s.changed { // The clock may have been set back.
			keys = append(keys, lo.Filter(r.Keys, func(key client.Match, _ int) bool { return key.Kind == client.Whole || key.Kind == client.Pyzor })...)
		}
	}
	return keys, strconv.FormatInt(s.changed, 10)
}
