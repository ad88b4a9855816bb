package judge

// This file says what each of a message's keys is made of, and in which count it is.

import (
	"bytes"
	"encoding/hex"
	"iter"
	"slices"

	"tallyfold.org/tallyfold/client"
)

// keyGroups yields the cheapest to work out first. A key is of the first group that has it.
func (j *Judge) keyGroups(m client.Message) iter.Seq2[client.Match, [][]byte] {
	return func(yield func(client.Match, [][]byte) bool) {
		var words [][]byte
		for _, key := range slices.Concat(m.Keys, m.FamiliarKeys) {
			words = append(words, key.Fingerprint)
		}
		one := m
		one.Traits = nil
		bare := SpamPlanFor(one, false, &j.Stock)
		more := yield(client.Match{Kind: client.Words}, words) &&
			yield(client.Match{Kind: client.Whole, Spam: true}, bare.Own) &&
			yield(client.Match{Kind: client.Origin, Spam: true}, bare.Report)
		for i := 0; more && i < len(m.Traits); i++ {
			one.Traits = m.Traits[i : i+1]
			plan, spam, kind := PlanFor(one, false, &j.Stock), SpamPlanFor(one, false, &j.Stock), m.Traits[i].Kind
			more = yield(client.Match{Kind: kind}, slices.Concat(plan.Header, plan.Body, plan.Links)) &&
				yield(client.Match{Kind: kind, Spam: true}, slices.Concat(spam.Report, spam.Hints, spam.Weak))
		}
	}
}

// matchOf describes one key, which is given in hex.
func (j *Judge) matchOf(m client.Message, fingerprint string) client.Match {
	key, _ := hex.DecodeString(fingerprint) // One that is not hex is in no group.
	for match, keys := range j.keyGroups(m) {
		if match.Fingerprint = fingerprint; slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) }) {
			return match
		}
	}
	return client.Match{Fingerprint: fingerprint}
}

// matchesOf describes them all, by the key in hex.
func (j *Judge) matchesOf(m client.Message) map[string]client.Match {
	matches := map[string]client.Match{}
	for match, keys := range j.keyGroups(m) {
		for _, key := range keys {
			if match.Fingerprint = hex.EncodeToString(key); matches[match.Fingerprint].Kind == "" {
				matches[match.Fingerprint] = match
			}
		}
	}
	return matches
}
