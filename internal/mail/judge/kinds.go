package judge

import (
	"encoding/hex"
	"slices"

	"tallyfold.org/tallyfold/client"
)

// matchesOf says what each of a message's keys is made of, and in which count it is. It goes by the key in hex.
func (j *Judge) matchesOf(m client.Message) map[string]client.Match {
	matches := map[string]client.Match{}
	name := func(kind string, spam bool, keys ...[][]byte) {
		for _, key := range slices.Concat(keys...) {
			if text := hex.EncodeToString(key); matches[text].Kind == "" {
				matches[text] = client.Match{Fingerprint: text, Kind: kind, Spam: spam}
			}
		}
	}
	for _, key := range slices.Concat(m.Keys, m.FamiliarKeys) {
		name(client.Words, false, [][]byte{key.Fingerprint})
	}
	one := m
	one.Traits = nil
	bare := SpamPlanFor(one, false, &j.Stock)
	name(client.Whole, true, bare.Own)
	name(client.Origin, true, bare.Report)
	for _, t := range m.Traits {
		one.Traits = []client.Trait{t}
		plan, spam := PlanFor(one, false, &j.Stock), SpamPlanFor(one, false, &j.Stock)
		name(t.Kind, false, plan.Header, plan.Body, plan.Links)
		name(t.Kind, true, spam.Report, spam.Hints, spam.Weak)
	}
	return matches
}
