package sweep

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestAStoredMessageIsKnownByBothItsIDs(t *testing.T) {
	const received = "from a (a [192.0.2.1])\n\tby mx (Postfix) with ESMTP id 4C1F\n\tfor <ada@relay.example>"
	long := "<" + strings.Repeat("x", 600) + "@a>"
	for name, tc := range map[string]struct {
		queueID, noted, stored string
		same                   bool
	}{
		"both agree":                {"4C1F", "<1@a>", "<1@a>", true},
		"neither has a Message-ID":  {"4C1F", "", "", true},
		"a second one, or a fold":   {"4C1F", "<1@ a>", "\n <1@\n\ta>\n<2@a>", true},
		"one that the node cut":     {"4C1F", long[:200], long, true},
		"a copied Message-ID":       {"77AA", "<1@a>", "<1@a>", false},
		"a queue id that is reused": {"4C1F", "<1@a>", "<2@a>", false},
		"that, with a prefix":       {"4C1F", "<", "<2@a>", false},
		"that, with none":           {"4C1F", "", "<2@a>", false},
		"no queue id":               {"", "<1@a>", "<1@a>", false},
	} {
		known := deliveries{identityOf(tc.queueID, tc.noted): {Now: client.Spam}}
		if got := known.of(stored{MessageID: tc.stored, Received: received}); (got.Now == client.Spam) != tc.same {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestTwoMessagesWithTheSameIDsAreMovedOnlyIfTheyAgree(t *testing.T) {
	for nows, want := range map[string]string{"spam,spam": client.Spam, ",spam": "", "spam,not_spam": "", "not_spam,spam,spam": ""} {
		var copies []client.Copy
		for now := range strings.SplitSeq(nows, ",") {
			copies = append(copies, client.Copy{Delivery: client.Delivery{QueueID: "4C1F"}, Now: now})
		}
		if got := deliveriesOf(copies).of(stored{Received: "by mx id 4C1F"}).Now; got != want {
			t.Errorf("%s: got %q", nows, got)
		}
	}
}
