package judge

// This file notes each message that is judged, and judges it again later.

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/copies"
)

// copyOf returns what is kept of a message that was judged. One that no listing could mark has no keys.
func copyOf(s *suit, v verdict, list allow.List, now time.Time) (c copies.Record) {
	came := now.Add(-time.Duration(s.WaitedMS) * time.Millisecond)
	c.Copy = client.Copy{At: came.UTC().Truncate(time.Second), Status: v.Status, Stale: v.blind && v.Local}
	if noted := now.UTC().Truncate(time.Second); noted.After(c.At) {
		c.NotedAt = noted
	}
	c.Server, c.QueueID, c.MessageID = shown(s.Server), shown(s.QueueID), shown(s.MessageID)
	if v.Score > 0 {
		c.ScoredBy, c.Local = v.Fingerprint, v.Local
	}
	if v.Status == client.Allowed {
		return c
	}
	c.Keys, c.Trace = inHex(slices.Concat(s.plan.Marks, s.spam.marks())), list.Trace(s.Message)
	if len(c.Keys) == 0 {
		return c
	}
	if len(s.plan.Marks) == 0 {
		c.Words = lo.CoalesceOrEmpty(hex.EncodeToString(s.plan.own), c.Keys[0])
	}
	if s.Aligned { // It is spared by keys that cannot mark it.
		for _, key := range slices.Concat(s.Keys, s.FamiliarKeys, asKeys(s.spam.Own)) {
			if text := hex.EncodeToString(key.Fingerprint); text != c.Words && !slices.Contains(c.Keys, text) {
				c.Sparing = append(c.Sparing, text)
			}
		}
	}
	return c
}

func inHex(keys [][]byte) (texts []string) {
	for _, key := range keys {
		texts = append(texts, hex.EncodeToString(key))
	}
	return texts
}

// fromHex takes what copyOf wrote, and leaves out what is empty.
func fromHex(texts ...string) [][]byte {
	return lo.FilterMap(texts, func(text string, _ int) ([]byte, bool) {
		key, _ := hex.DecodeString(text)
		return key, len(key) > 0
	})
}

// asDelivered returns what a message's header said, unless the allow list has it.
func (v verdict) asDelivered(m client.Message) verdict {
	if m.Unanswered && v.Status != client.Allowed && v.Status != client.Known {
		return verdict{Finding: client.Finding{Status: client.Unavailable}}
	}
	return v
}

// suitOf undoes copyOf, but for the keys that only hint, and for its count of deliveries, which shows only bulk.
func suitOf(c copies.Record) *suit {
	s, keys := &suit{Message: c.Trace.Message()}, fromHex(append([]string{c.Words}, c.Keys...)...)
	s.Keys = asKeys(keys, fromHex(c.ScoredBy))
	if len(keys) > 0 {
		marks := keys[1:]
		exact := min(1, len(marks))
		s.plan.own, s.spam = keys[0], SpamPlan{Marks: marks[:exact], Loose: marks[exact:], Own: slices.Concat(marks, fromHex(c.Sparing...))}
	}
	return s
}

// Review returns a copy with its [client.Copy.Exempt], Now and SpamBy, as another would be judged now.
func (j *Judge) Review(n Network, r copies.Record, now time.Time) client.Copy {
	c, s := r.Copy, suitOf(r)
	list := j.Allowed.List()
	surely, maybe := list.ForTrace(r.Trace)
	switch v := j.decide(n, surely, s, now); v.Status {
	case client.Known, client.Allowed, client.Cleared:
		c.Exempt, c.Now = true, client.NotSpam
	case client.Spam:
		if _, unsure := maybe.Match(s.Message); !unsure && !list.MayAllowUntraced(r.Trace) && !j.reportHasAllowedKey(list, s, now) {
			c.Now, c.SpamBy = client.Spam, &v.Finding
		}
	default:
		// Reports that lapse, or are dropped for room, were not wrong. And the network's are never withdrawn.
		withdrawn := j.Site != nil && slices.ContainsFunc(s.spam.marks(), j.Site.Reports.Withdrawn)
		past, recalls := n.(Recaller)
		if withdrawn && (c.Status != client.Spam || c.Local) && (!v.blind || recalls && !slices.ContainsFunc(s.spam.marks(), past.WasListed)) {
			c.Now = client.NotSpam
		}
	}
	return c
}

// reportHasAllowedKey goes by the site's own report of a message, since a copy has no room for the keys that only hint.
// That report may be of another copy, with other hints.
func (j *Judge) reportHasAllowedKey(list allow.List, s *suit, now time.Time) bool {
	return j.Site != nil && list.Len() > 0 && slices.ContainsFunc(s.spam.marks(), func(mark []byte) bool {
		return slices.ContainsFunc(j.Site.Reports.KeysWith(mark, now), list.Fingerprint)
	})
}
