package scan

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/keyset"
)

type notingNode struct {
	trustingNode
	wholes []string
}

func (n *notingNode) ReportSpam(ctx context.Context, r client.SpamReport) (client.SpamReceipt, error) {
	n.wholes = append(n.wholes, string(r.Message.Whole))
	return n.trustingNode.ReportSpam(ctx, r)
}

func TestACopyThatWasFoldedInANumberIsReportedAsItCame(t *testing.T) {
	start := fmt.Sprintf("Subject: An offer\n\n%-993s00225", strings.Repeat("inexpensive watches are delivered anywhere tomorrow without any questions ", 12))
	came, _ := keyset.Describe([]byte(start+"07503684 today\n"), "")
	whole, _ := fingerprint.SpamKeys(came)
	scored := fmt.Sprintf("not_popular; fingerprint=%x", []byte(came.Keys[0].Fingerprint))
	for verdict, forms := range map[string]int{"unavailable": 2, scored: 2, fmt.Sprintf("%s; whole=%.4x", scored, whole): 1} {
		node := &notingNode{}
		_, err := New(configFor(node)).ReportSpam(t.Context(), strings.NewReader("X-Tallyfold: "+verdict+"\n"+start+"\n 07503684 today\n"), client.Reporter{})
		if err != nil || len(node.wholes) != forms || !slices.Contains(node.wholes, string(came.Whole)) {
			t.Errorf("%s: %x were reported for %x (%v)", verdict, node.wholes, []byte(came.Whole), err)
		}
	}
}

func TestAReportSaysThatItsCopyWasChangedAfterTheScan(t *testing.T) {
	came, _ := keyset.Describe([]byte(plain), "")
	whole, _ := fingerprint.SpamKeys(came)
	for added, changed := range map[string]bool{"": false, "Reply-To: woie@mx.relay.example\r\n": true} {
		saved := fmt.Sprintf("X-Tallyfold: not_popular; whole=%.4x\r\n%s%s", whole, added, plain)
		if got, err := New(configFor(&trustingNode{})).ReportSpam(t.Context(), strings.NewReader(saved), client.Reporter{}); strings.Contains(got, "; copy=changed") != changed {
			t.Errorf("with %q: %q, %v", added, got, err)
		}
	}
}
