//go:build mail

package mail

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestASavedMessageIsExplainedByTheKeyThatHintedAtIt(t *testing.T) {
	t.Parallel()
	n, sent := start(t, "claim"), letter("watches.example", 0, pitch)
	hint := keysOfKind(t, sent, "", "passage")[:1]
	for i := range threshold {
		n.claim(i, hint)
	}
	n.awaitStatus(0, "claim", hint[0], client.Popular)
	r := n.relay(0, relayOptions{})
	r.await("reader", sent, "delivered [related;")
	r.send("reader", sent)
	for _, message := range []string{r.collect(1)[0], sent} {
		file := putFile(t, t.TempDir(), "saved.eml", message)
		for _, command := range []string{"explain", "check"} {
			if got := awaitOutput(t, hint[0], "", "tallyfold", command, "--dir", n.nodeDir(0), file); !strings.Contains(got, "4 holders") {
				t.Errorf("%s says:\n%s", command, got)
			}
		}
	}
}
