package keyset

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/pyzor"
)

func TestALongLineIsRejoinedOnlyIfItWasFoldedAfterTheScan(t *testing.T) {
	const header = "Subject: An offer\n\n"
	line := strings.Repeat("extraordinarily inexpensive watches delivered anywhere tomorrow without questions ", 30) + "\n"
	for _, limit := range []int{998, 990} {
		folded := line[:limit] + "\n " + line[limit:2*limit-1] + "\r\n " + line[2*limit-1:]
		for _, came := range []string{line, folded} {
			key := signedBy("", fingerprint.Read([]byte(header+came))).Keys[0].Fingerprint
			verdict := fmt.Sprintf("X-Tallyfold: not_popular; fingerprint=%x\n", []byte(key))
			if saved, err := Open([]byte(verdict + header + folded)); err != nil || string(saved.Raw) != verdict+header+came {
				t.Errorf("folded at %d, before the scan: %v. It is not read as it came (%v)", limit, came == folded, err)
			}
		}
	}
}

func TestAFoldedCopyIsClearedInEachFormThatItMayHaveBeenCountedIn(t *testing.T) {
	came := []byte("Subject: An offer\n\n" + strings.Repeat("marvelous watches delivered anywhere tomorrow without questions ", 30) + "\n")
	folded := mailbox.Folded(came)
	key := signedBy("", fingerprint.Read(came)).Keys[0].Fingerprint
	for _, verdict := range []string{"unavailable", fmt.Sprintf("not_popular; fingerprint=%x", []byte(key))} {
		for _, stored := range [][]byte{came, folded} {
			keys, err := Of(fmt.Appendf(nil, "X-Tallyfold: %s\n%s", verdict, stored), "")
			for _, want := range [][]byte{key, pyzor.Digest(came), pyzor.Digest(folded)} {
				if !bytes.Contains(slices.Concat(keys...), want) {
					t.Errorf("%s, in %d bytes: %x is not cleared (%v)", verdict, len(stored), want, err)
				}
			}
		}
	}
}
