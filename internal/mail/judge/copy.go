package judge

import (
	"encoding/hex"
	"time"

	"tallyfold.org/tallyfold/client"
)

// copyOf returns what is kept of a message that was judged. One that no listing could mark has no keys.
func copyOf(m client.Message, marks [][]byte, f client.Finding, now time.Time) client.Copy {
	c := client.Copy{At: now.UTC().Truncate(time.Second), Status: f.Status}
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
