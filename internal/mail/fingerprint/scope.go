package fingerprint

import (
	"crypto/sha256"
	"strings"
)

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
// Each aligned domain has a scope of its own, so that no other can get its mail listed.
func (s Sketch) Keys(from Sender) Keys {
	keys := s.keysIn(strings.ToLower(from.Domain))
	return Keys{Report: keys, LookUp: keys}
}

// keysIn returns the keys within one scope. They have nothing in common with those of another.
func (s Sketch) keysIn(scope string) (keys [][]byte) {
	for _, f := range s.features {
		sum := sha256.Sum256(f.appendTo([]byte(Version + "\x00" + scope + "\x00")))
		keys = append(keys, sum[:Size])
	}
	return keys
}
