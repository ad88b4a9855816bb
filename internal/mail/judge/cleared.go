package judge

// This file decides whether a clearing covers a message.

import (
	"encoding/hex"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// covering fits the requests for all mail with some words, and those for the one message that has this whole.
func covering(copyKey, whole []byte) func(keys []string) bool {
	narrow := string(fingerprint.NarrowKey(copyKey))
	return func(keys []string) bool {
		return !slices.Contains(keys, narrow) || slices.Contains(keys, string(whole))
	}
}

// clearing looks for one of any of a message's own keys. But if it is listed as spam
// by itself, requests for one other message with its words do not count.
func clearing(n Network, plan Plan, spam SpamPlan) (f client.Finding, cleared bool) {
	// Not the key of a message that it returns, or spam would enclose a cleared one.
	for _, key := range append(present(plan.own), spam.Own...) {
		v := n.LookUp(n.Schemes()[0], key)
		if !v.Cleared {
			continue
		}
		if own := gravestOf(n, spam.Marks); !isFirm(own) && own.Status != client.Stale || n.ClearedBy(key, covering(plan.own, spam.Marks[0])) {
			return client.Finding{Status: client.Cleared, Fingerprint: withKey(v, key).Fingerprint}, true
		}
	}
	return f, false
}

// find returns what the network says of a message.
func find(n Network, plan Plan, spam SpamPlan, named bool) client.Finding {
	if f, cleared := clearing(n, plan, spam); cleared {
		return f
	}
	f := spam.outweigh(n, plan.lookUp(n, named))
	if len(spam.Marks)+len(spam.Loose) > 0 && f.Fingerprint != hex.EncodeToString(spam.Own[0]) {
		f.Whole = hex.EncodeToString(spam.Own[0][:wholeBytes])
	}
	return f
}

// wholeBytes of that key are enough to show that a saved copy has been changed.
const wholeBytes = 4
