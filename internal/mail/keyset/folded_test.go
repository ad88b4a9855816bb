package keyset

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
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
