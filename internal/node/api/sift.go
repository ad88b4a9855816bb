package api

import (
	"strings"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Sift makes a view a [judge.Sifter]. As a lookup does, it reads the list before the past listings.
func (v *mailView) Sift(schemeName string, keys [][]byte) (left [][]byte) {
	if v.at.Stale {
		return keys
	}
	names, known := noteNames(schemeName, keys), make([]bool, len(keys))
	for i := range keys {
		e, why := v.at.Doubt.Lookup(names[2*i])
		known[i] = e.Count > 0 || why != ""
	}
	noted := v.server.local.Past.Sift(names, v.now)
	for i, key := range keys {
		if known[i] || noted[2*i] || noted[2*i+1] {
			left = append(left, key)
		}
	}
	return left
}

// noteNames has two for each key: its item, and that as it is noted if it was only reported. They share one string.
func noteNames(schemeName string, keys [][]byte) []evidence.Item {
	scheme, _ := evidence.ParseScheme(schemeName) // It is one of the network's.
	var all strings.Builder
	all.Grow(len(keys) * (len(rules.ReportedMark) + 1 + len(keys[0])))
	names := make([]evidence.Item, 0, 2*len(keys))
	for _, key := range keys {
		start := all.Len()
		all.WriteString(string(rules.ReportedMark))
		all.WriteByte(byte(scheme))
		all.Write(key)
		reported := evidence.Item(all.String()[start:])
		names = append(names, reported[len(rules.ReportedMark):], reported)
	}
	return names
}
