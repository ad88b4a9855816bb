package judge

// This file decides whether a clearing covers a message.

import (
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// A Recaller is a [Network] that can be stale. It says what it knew last, on which nothing may be scored.
type Recaller interface {
	WasCleared(key []byte) bool
	WasListed(key []byte) bool
}

// lastCleared says whether a key with this verdict is cleared, as far as the node has heard.
func lastCleared(n Network, key []byte, v client.Verdict) bool {
	if v.Status != client.Stale || v.Cleared {
		return v.Cleared
	}
	past, recalls := n.(Recaller)
	return recalls && past.WasCleared(key)
}

// covering fits the requests for all mail with some words, and those for the one message that has this whole.
func covering(copyKey, whole []byte) func(keys []string) bool {
	narrow := string(fingerprint.NarrowKey(copyKey))
	return func(keys []string) bool {
		return !slices.Contains(keys, narrow) || slices.Contains(keys, string(whole))
	}
}

// clearing looks for one of any of a message's own keys. But if the network's reports or the site's make it spam,
// requests for one other message with its words do not count. While the node cannot be sure of a clearing, the finding is stale.
func clearing(n, site Network, plan Plan, spam SpamPlan) (f client.Finding, covered bool) {
	// Not the key of a message that it returns, or spam would enclose a cleared one.
	for _, key := range append(present(plan.own), spam.Own...) {
		v := n.LookUp(n.Schemes()[0], key)
		if !lastCleared(n, key, v) {
			continue
		}
		marks := spam.marks()
		reports := graver(gravestOf(n, marks), gravestOf(site, marks))
		unreported := !isFirm(reports) && reports.Status != client.Stale
		switch meant := unreported || n.ClearedBy(key, covering(plan.own, marks[0])); {
		case meant && v.Cleared:
			return client.Finding{Status: client.Cleared, Fingerprint: withKey(v, key).Fingerprint}, true
		case meant || !isFirm(reports):
			f, covered = client.Finding{Status: client.Stale, Scheme: v.Scheme, Fingerprint: withKey(v, key).Fingerprint}, true
		}
	}
	return f, covered
}
