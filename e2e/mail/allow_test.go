//go:build mail

package mail

import (
	"fmt"
	"net/smtp"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestANodesAllowListOverridesTheNetwork(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	fingerprint := strings.Repeat("5a", 20)
	for i := range threshold {
		_, err := n.client(i).Observe(t.Context(), []client.Observation{{Fingerprint: fingerprint}}, client.WaitDisk)
		must(t, err)
	}
	n.awaitStatus(5, "claim", fingerprint, client.Popular)
	n.allow(5, "fingerprint "+fingerprint)
	n.awaitStatus(5, "claim", fingerprint, client.NotPopular)
	n.awaitStatus(6, "claim", fingerprint, client.Popular)
	eventually(t, func() error {
		output, err := run(t, "", "tallyfold", "check", "--dir", n.nodeDir(5), fingerprint)
		if err == nil && !strings.Contains(output, "allow list") {
			err = fmt.Errorf("tallyfold check gives no reason:\n%s", output)
		}
		return err
	})
}

func TestARecipientEntryAllowsOnlyMailToThatRecipient(t *testing.T) {
	n := start(t, "claim")
	n.allow(0, "recipient abuse@*\n") // The guide's example.
	r := n.relay(0, relayOptions{})
	r.await("abuse", letter("watches.example", 0, pitch), "delivered [allowed; reason=recipient")

	// Postfix takes "abuse@x" for a display name, or a group's name, and shows the milter the address as it was written.
	for _, to := range []string{"abuse@x<reader@" + r.domain + ">", "abuse@x:reader@" + r.domain + ";"} {
		must(t, smtp.SendMail(r.smtp, nil, "office@watches.example", []string{to}, []byte(letter("watches.example", 0, pitch))))
		got := r.collect(1)[0]
		if !strings.Contains(got, "Delivered-To: reader@"+r.domain+"\n") {
			t.Fatalf("it went elsewhere:\n%s", got)
		}
		if header := ourHeader.FindString(got); strings.Contains(header, "allowed") {
			t.Errorf("RCPT TO:<%s> is delivered to reader@%s with %s", to, r.domain, header)
		}
	}
}
