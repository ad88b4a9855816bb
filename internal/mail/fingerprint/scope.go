package fingerprint

import (
	"crypto/sha256"
	"strings"
)

// MaxKeys is the most keys that are reported for one message.
const MaxKeys = 3

// Sender is what is known of a message's author.
type Sender struct {
	// Domain is the From domain if a valid DKIM signature is aligned with it, and otherwise empty.
	Domain string
}

// Keys are the names under which a message is counted. Both lists are empty if it has too little to go by.
type Keys struct {
	// Report has at most MaxKeys keys, each of Size bytes.
	Report [][]byte
	// LookUp begins with the keys of Report. The message is bulk if any one of them is listed.
	LookUp [][]byte
}

// Keys returns the keys of the message when it comes from this sender.
func (s Sketch) Keys(from Sender) Keys {
	var keys [][]byte
	for _, mark := range s.marks {
		sum := sha256.Sum256([]byte(version + " from " + strings.ToLower(from.Domain) + "\x00" + string(mark)))
		keys = append(keys, sum[:Size])
	}
	return Keys{Report: keys, LookUp: keys}
}
