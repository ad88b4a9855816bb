package fingerprint

import "crypto/sha256"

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

// A text has one set of keys when it is signed, by whatever aligned domain, and another when it is not.
const signedScope, unsignedScope = "signed", "unsigned"

// Keys returns the keys of the message when it comes from this sender.
//
// An unsigned clone cannot get signed mail flagged, and many domains do not split a campaign's count.
// A signed clone does share the original's keys. The relay must stop that, by exempting the senders it knows.
func (s Sketch) Keys(from Sender) Keys {
	scope := unsignedScope
	if from.Domain != "" {
		scope = signedScope
	}
	keys := s.keysIn(scope)
	return Keys{Report: keys, LookUp: keys}
}

func (s Sketch) keysIn(scope string) (keys [][]byte) {
	for _, f := range s.features {
		sum := sha256.Sum256(f.appendTo([]byte(Version + "\x00" + scope + "\x00")))
		keys = append(keys, sum[:Size])
	}
	return keys
}
