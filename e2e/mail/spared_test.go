//go:build mail

package mail

import (
	"fmt"
	"net/smtp"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// Each is sent to every gateway until the network lists its traits. The gateways refuse what is marked.
func TestMailThatIsOnePersonsIsHintedAtMost(t *testing.T) {
	t.Parallel()
	n := start(t, "stamp")
	gateways := n.relays(threshold, "--action", "reject", "--source", ownSource)
	for _, mail := range []struct{ sender, fields, body string }{
		{"", "", "I'm sorry to have to inform you that your message could not be delivered to user%d@a.example."},
		{"ada@a.example", "Auto-Submitted: auto-replied\n", "I am away until day %d, and will read your letter when I return."},
		{"bank@a.example", "", "Your login code is 49381%d. Nobody from the bank will ever ask you for it."},
		{"shop@a.example", "", "Thank you for your order 2093%d, which we have just handed to the courier."},
		{"ada@a.example", "", "https://video.example/%d\n\nThis email has been checked for viruses, and is believed to be clean."},
	} {
		eventually(t, func() (unlisted error) {
			for i, r := range gateways {
				got := r.headerFor(mail.sender, mail.fields+letter("a.example", i, fmt.Sprintf(mail.body+"\n", i)))
				if !strings.HasPrefix(got, "related; score=1; scheme=stamp") {
					unlisted = fmt.Errorf("%q has the header %q", mail.body, got)
				}
			}
			return unlisted
		})
	}
}

// headerFor sends a message, which must be delivered, and returns our header's value.
func (r *relay) headerFor(sender, message string) string {
	r.t.Helper()
	must(r.t, smtp.SendMail(r.smtp, nil, sender, []string{"reader@" + r.domain}, []byte(message)))
	_, value, _ := strings.Cut(ourHeader.FindString(r.collect(1)[0]), ": ")
	return value
}

func TestSpamWithNoSenderIsHintedBehindEveryServer(t *testing.T) {
	t.Parallel()
	n, port, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	asMilter := strings.Replace(rspamdKeysSite, `worker "normal" {`, rspamdAsMilter, 1)
	rspamd := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t), milterAddress: rspamdBefore(t, port, asMilter)}
	rspamd.startPostfix(relayOptions{})
	for name, r := range map[string]*relay{"the milter": n.relay(0, relayOptions{}), "Rspamd": rspamd, "Exim": eximBefore(t, port)} {
		eventually(t, func() error {
			for i := range threshold {
				n.claim(i, keysOf(t, spam, ""))
			}
			plain, dressed := r.headerFor("office@watches.example", spam), r.headerFor("", spam)
			if !strings.HasPrefix(plain, client.Popular) || !strings.HasPrefix(dressed, client.Related) {
				return fmt.Errorf("behind %s it is %q, and with no sender %q", name, plain, dressed)
			}
			return nil
		})
	}
}
