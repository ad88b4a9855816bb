package replay

import (
	"cmp"
	"slices"
)

// Campaign is messages that have one key, in order of arrival.
type Campaign []*Message

// Campaigns returns those of more than so many messages, the largest first. The messages must be in order of arrival.
func Campaigns(messages []*Message, moreThan int) (all []Campaign) {
	places := map[string]int{}
	for _, m := range messages {
		if len(m.told.Keys) == 0 {
			continue
		}
		k := string(m.told.Keys[0].Fingerprint)
		if _, placed := places[k]; !placed {
			places[k], all = len(all), append(all, nil)
		}
		all[places[k]] = append(all[places[k]], m)
	}
	all = slices.DeleteFunc(all, func(c Campaign) bool { return len(c) <= moreThan })
	slices.SortStableFunc(all, func(a, b Campaign) int { return cmp.Compare(len(b), len(a)) })
	return all
}

// Senders counts the campaign's different From addresses.
func (c Campaign) Senders() int {
	addresses := map[string]bool{}
	for _, m := range c {
		addresses[m.From] = true
	}
	return len(addresses)
}
