package fingerprint

import "crypto/sha256"

// Sender is what is known of a message's author.
type Sender struct {
	// Domain is the From domain if a valid DKIM signature is aligned with it, and otherwise empty.
	Domain string
}

// A text has one set of keys when it is signed, by whatever aligned domain, and another when it is not.
const signedScope, unsignedScope = "signed", "unsigned"

// Keys returns the keys under which to report and look up the message, when it comes from this sender.
// There are none if it has too little to go by.
//
// An unsigned clone cannot get signed mail flagged, and many domains do not split a campaign's count.
// A signed clone does share the original's keys. The relay must stop that, by exempting the senders it knows.
func (s Sketch) Keys(from Sender) (keys [][]byte) {
	scope := unsignedScope
	if from.Domain != "" {
		scope = signedScope
	}
	for _, f := range s.features {
		sum := sha256.Sum256(f.appendTo([]byte(Version + "\x00" + scope + "\x00")))
		keys = append(keys, sum[:Size])
	}
	return keys
}
