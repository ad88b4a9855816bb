package judge

// This file decides whether a clearing covers a message.

import (
	"encoding/hex"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// find returns what the network says of a message. A cleared copy key covers all mail with those words, unless it was
// cleared for one message. It then leaves out a copy with other links or files that is listed as spam by itself.
func find(n Network, plan Plan, spam SpamPlan, named bool) client.Finding {
	cleared := func(key []byte) (client.Finding, bool) {
		v := n.LookUp(n.Schemes()[0], key)
		return client.Finding{Status: client.Cleared, Fingerprint: v.Fingerprint}, v.Cleared
	}
	var byWords, byWhole client.Finding
	var words, whole bool
	if plan.own != nil { // Not the key of a message that it returns, or spam would enclose a cleared one.
		byWords, words = cleared(plan.own)
	}
	for i := 0; i < len(spam.Own) && !whole; i++ {
		byWhole, whole = cleared(spam.Own[i])
	}
	if words && !whole {
		narrow := isNarrow(plan.own, func(key []byte) bool { _, is := cleared(key); return is })
		own := gravestOf(n, spam.Marks)
		words = !narrow || !isFirm(own) && own.Status != client.Stale
	}
	switch {
	case words:
		return byWords
	case whole:
		return byWhole
	}
	f := spam.outweigh(n, plan.lookUp(n, named))
	if f.Score > 0 && f.Status != client.Spam && len(spam.Marks) > 0 {
		f.Whole = hex.EncodeToString(spam.Marks[0][:wholeBytes])
	}
	return f
}

// wholeBytes of that key are enough to show that a saved copy has been changed.
const wholeBytes = 4

func isNarrow(copyKey []byte, cleared func(key []byte) bool) bool {
	return cleared(fingerprint.NarrowKey(copyKey)) && !cleared(fingerprint.WideKey(copyKey))
}
