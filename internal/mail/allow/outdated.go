package allow

import (
	"encoding/hex"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// nameOutdated logs each entry that an earlier recipe's key may have been copied into. It stays in force,
// since a Pyzor digest is just as long.
func (f *File) nameOutdated(list List) {
	for e := range list.entries {
		if raw, _ := hex.DecodeString(e.value); e.kind == KindFingerprint && fingerprint.Outdated(raw) {
			f.log.Warn("this allow entry is no key of today's recipe, and matches no scanned mail; "+
				"unless it is a Pyzor digest, replace it with what `tallyfold fingerprint` prints for the message",
				"file", f.path, "entry", e.kind+" "+e.value)
		}
	}
}
