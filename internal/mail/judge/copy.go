package judge

import (
	"encoding/hex"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
)

// copyOf returns what is kept of a message that was judged. One that no listing could mark has no keys.
func copyOf(m client.Message, marks [][]byte, f client.Finding, now time.Time) client.Copy {
	came := now.Add(-time.Duration(m.WaitedMS) * time.Millisecond)
	c := client.Copy{At: came.UTC().Truncate(time.Second), Status: f.Status}
	if noted := now.UTC().Truncate(time.Second); noted.After(c.At) {
		c.NotedAt = noted
	}
	c.Server, c.QueueID, c.MessageID = shown(m.Server), shown(m.QueueID), shown(m.MessageID)
	if f.Score > 0 {
		c.ScoredBy = f.Fingerprint
	}
	if f.Status != client.Allowed {
		for _, key := range marks {
			c.Keys = append(c.Keys, hex.EncodeToString(key))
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

// Exempt says of a copy what [find] and the allow list's fingerprints would now say of its message.
// Its first key is its copy key, and the next that of its whole.
func (j *Judge) Exempt(n Network, c client.Copy) bool {
	keys := make([][]byte, len(c.Keys))
	for i, text := range c.Keys {
		keys[i], _ = hex.DecodeString(text) // copyOf wrote it.
	}
	hint, _ := hex.DecodeString(c.ScoredBy)
	if allowed := slices.ContainsFunc(append(keys, hint), j.Allowed.List().Fingerprint); allowed || len(keys) == 0 {
		return allowed
	}
	_, cleared := clearing(n, Plan{own: keys[0]}, SpamPlan{Own: keys[1:], Marks: keys[1:min(2, len(keys))]})
	return cleared
}
