package allow

// This file names the entries that match no mail.

import (
	"encoding/hex"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// maxWarnings keeps a list that a program has written wrongly from filling the node's status. The log has every line.
const maxWarnings = 100

// Warnings names each entry that no mail can match.
func (l List) Warnings() (warnings []client.Trouble) {
	for _, cause := range l.idle[:min(len(l.idle), maxWarnings)] {
		warnings = append(warnings, client.Trouble{
			Topic: "mail", Found: FileName + ": " + cause.Error(), Fix: "mend or delete that line; the other entries are in force",
		})
	}
	return warnings
}

// nameIdle logs those entries, and each that an earlier recipe's key may have been copied into. That stays in force,
// since a Pyzor digest is just as long.
func (f *File) nameIdle(list List) {
	for _, cause := range list.idle {
		f.log.Error("leaving out an allow entry that no mail can match", "file", f.path, "error", cause)
	}
	for e := range list.entries {
		if raw, _ := hex.DecodeString(e.value); e.kind == KindFingerprint && fingerprint.Outdated(raw) {
			f.log.Warn("this allow entry is no key of today's recipe, and matches no scanned mail; "+
				"unless it is a Pyzor digest, replace it with what `tallyfold fingerprint` prints for the message",
				"file", f.path, "entry", e.kind+" "+e.value)
		}
	}
}
