package allow

import "encoding/hex"

// Fingerprints returns those that the list has, as bytes and in no order.
func (l List) Fingerprints() (all []string) {
	for e := range l.entries {
		if e.kind == KindFingerprint {
			raw, _ := hex.DecodeString(e.value) // It was checked when it was added.
			all = append(all, string(raw))
		}
	}
	return all
}
