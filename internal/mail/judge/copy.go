package judge

import (
	"encoding/hex"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
)

// copyOf returns what is kept of a message that was judged. One that no listing could mark has no keys.
func copyOf(m client.Message, plan Plan, spam SpamPlan, f client.Finding, now time.Time) client.Copy {
	came := now.Add(-time.Duration(m.WaitedMS) * time.Millisecond)
	c := client.Copy{At: came.UTC().Truncate(time.Second), Status: f.Status}
	if noted := now.UTC().Truncate(time.Second); noted.After(c.At) {
		c.NotedAt = noted
	}
	c.Server, c.QueueID, c.MessageID = shown(m.Server), shown(m.QueueID), shown(m.MessageID)
	if f.Score > 0 {
		c.ScoredBy, c.Local = f.Fingerprint, f.Local
	}
	if f.Status != client.Allowed {
		for _, key := range slices.Concat(plan.Marks, spam.Marks, spam.Loose) {
			c.Keys = append(c.Keys, hex.EncodeToString(key))
		}
		if len(plan.Marks) == 0 && len(c.Keys) > 0 {
			c.Words = hex.EncodeToString(plan.own)
		}
	}
	return c
}

// asDelivered returns what a message's header said, unless the allow list has it.
func asDelivered(m client.Message, f client.Finding) client.Finding {
	if m.Unanswered && f.Status != client.Allowed {
		return client.Finding{Status: client.Unavailable}
	}
	return f
}

// keysOf returns a copy's copy key, and then those of its whole.
func keysOf(c client.Copy) (keys [][]byte) {
	if c.Words != "" {
		c.Keys = slices.Concat([]string{c.Words}, c.Keys)
	}
	for _, text := range c.Keys {
		key, _ := hex.DecodeString(text) // copyOf wrote it.
		keys = append(keys, key)
	}
	return keys
}

// Exempt says of a copy what [find] and the allow list's fingerprints would now say of its message.
func (j *Judge) Exempt(n Network, c client.Copy) bool {
	keys := keysOf(c)
	hint, _ := hex.DecodeString(c.ScoredBy)
	if allowed := slices.ContainsFunc(append(keys, hint), j.Allowed.List().Fingerprint); allowed || len(keys) == 0 {
		return allowed
	}
	_, cleared := clearing(n, Plan{own: keys[0]}, SpamPlan{Own: keys[1:], Marks: keys[1:min(2, len(keys))]})
	return cleared
}

// Now returns a copy's [client.Copy.Now]. Its Exempt must have been set.
func (j *Judge) Now(n Network, c client.Copy, now time.Time) string {
	if c.Exempt {
		return client.NotSpam
	}
	keys := keysOf(c)
	keys = keys[min(1, len(keys)):] // A count of deliveries shows only bulk.
	switch f := gravestOf(n, keys); {
	case isFirm(f) || j.Site != nil && isFirm(gravestOf(siteView{evidence: j.Site, network: n, now: now}, keys)):
		return client.Spam
	case f.Status == client.Stale:
		return ""
	case c.Status == client.Spam && !c.Local: // The network's reports marked it, and those are never withdrawn.
		return ""
	case j.Site != nil && slices.ContainsFunc(keys, j.Site.Reports.Withdrawn):
		return client.NotSpam
	}
	return "" // Reports that lapse, or are dropped for room, were not wrong.
}
