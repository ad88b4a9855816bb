//go:build mail

package mail

import (
	"encoding/base64"
	"fmt"
	"net/smtp"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
)

const forgedHeader = "X-Tallyfold: allowed; reason=forged\n"

func TestListedMailIsDeliveredWhileTheNodeOrTheMilterFails(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	n.campaign(n.relays(threshold), "claim", "", personalised)
	n.listAsSpam("claim", personalised(0))
	r := n.relay(4, relayOptions{
		flags: []string{"--claim-action", "reject", "--timeout", "2s"}, wait: "5s",
		settings: "header_checks = regexp:{ { /^X-Tallyfold:/ IGNORE } }",
	})
	spam := forgedHeader + personalised(4)
	others := func(do func(int) error) {
		for _, i := range []int{0, 1, 2, 3, 5, 6} {
			must(t, do(i))
		}
	}
	for _, fault := range []struct {
		name     string
		do, undo func()
		header   string
	}{
		{name: "a frozen node", do: func() { must(t, n.Pause(4)) }, undo: func() { must(t, n.Resume(4)) }, header: "unavailable"},
		{name: "a dead node", do: func() { must(t, n.Kill(4)) }, undo: func() { must(t, n.Restart(4)) }, header: "unavailable"},
		{name: "a node that is cut off", do: func() { others(n.Pause); n.awaitStatus(4, "claim", strings.Repeat("00", 20), client.Stale) }, undo: func() { others(n.Resume) }, header: "stale"},
		{name: "a frozen milter", do: func() { must(t, r.milter.signal(syscall.SIGSTOP)) }, undo: func() { must(t, r.milter.signal(syscall.SIGCONT)) }, header: "]"},
		{name: "a dead milter", do: func() { r.milter.stop() }, undo: r.startMilter, header: "]"},
	} {
		r.await("reader", spam, "550 ")
		t.Log(fault.name)
		fault.do()
		// On a stalled machine a timeout can run out too, which changes the header. No try may be refused.
		eventually(t, func() error {
			got := r.fate("reader", spam)
			if !strings.HasPrefix(got, "delivered") || strings.Contains(got, "forged") {
				t.Fatalf("with %s, a message's fate is %q", fault.name, got)
			}
			if !strings.HasPrefix(got, "delivered ["+fault.header) {
				return fmt.Errorf("with %s, a message's fate is %q; want the header %q", fault.name, got, fault.header)
			}
			return nil
		})
		fault.undo()
	}
	r.await("reader", spam, "550 ")
}

func TestNoMailIsLostWhenTheMilterAndTheNodeCrashUnderLoad(t *testing.T) {
	t.Parallel()
	const senders, messages, messagesPerFault = 8, 600, 50
	n := start(t, "claim")
	r := n.relay(0, relayOptions{flags: []string{"--claim-action", "reject", "--timeout", "2s"}})
	var sending errgroup.Group
	sending.SetLimit(senders)
	faults := []func(){
		func() { r.milter.stop() }, r.startMilter, func() { must(t, n.Kill(0)) },
		func() { must(t, r.milter.signal(syscall.SIGTERM)) }, func() { must(t, n.Restart(0)) }, func() { r.milter.stop(); r.startMilter() },
	}
	for i := range messages {
		sending.Go(func() error {
			text := forgedHeader + letter("choir.example", 0, fmt.Sprintf("%sNumber %d.\n", news, i))
			return smtp.SendMail(r.smtp, nil, "office@choir.example", []string{"reader@" + r.domain}, []byte(text))
		})
		if i%messagesPerFault == messagesPerFault/2 {
			faults[i/messagesPerFault%len(faults)]()
		}
	}
	must(t, sending.Wait())

	numbers, last := map[string]bool{}, regexp.MustCompile(`Number \d+\.\n$`)
	for _, text := range r.collect(messages) {
		numbers[last.FindString(text)] = true
	}
	if len(numbers) != messages || numbers[""] {
		t.Errorf("%d different messages arrived, of %d; one cut short: %v", len(numbers), messages, numbers[""])
	}
}

func TestHostileMailIsDeliveredWholeWithOnlyOurHeader(t *testing.T) {
	t.Parallel()
	n := start(t, "stamp", "claim")
	r := n.relay(0, relayOptions{flags: []string{"--resolver", serveKeys(t)}})
	plain := letter("sender.example", 0, news)
	multipart := "Content-Type: multipart/mixed; boundary=b\n"
	noise := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("x", 57))) + "\n"
	attachment := func(mib int) string {
		file := "Content-Type: application/zip\nContent-Transfer-Encoding: base64\n\n" + strings.Repeat(noise, mib<<20/len(noise))
		return multipart + letter("sender.example", 0, "--b\n\n"+news+"--b\n"+file+"--b--\n")
	}
	counted := marked(client.NotPopular, "stamp")
	for name, tc := range map[string]struct{ message, fate string }{
		"forged headers": {forgedHeader + "x-tallyfold : popular\n  folded\nX-TALLYFOLD:\n" + strings.Replace(plain, "Date:", forgedHeader+"Date:", 1), counted},
		"many of them":   {strings.Repeat(forgedHeader, 100) + plain, counted},
		"too many":       {strings.Repeat(forgedHeader, 101) + plain, `550 5\.6\.0 `},
		"no body":        {forgedHeader + letter("sender.example", 0, ""), `delivered \[uncounted; reason=empty\]$`},
		"no boundary":    {multipart + plain, counted},
		"bad base64":     {"Content-Transfer-Encoding: base64\n" + letter("sender.example", 0, "!*"+base64.StdEncoding.EncodeToString([]byte(news))+"\n"), counted},
		"no base64":      {"Content-Transfer-Encoding: base64\n" + plain, `delivered \[uncounted; reason=empty\]$`},
		"deep nesting":   {multipart + letter("sender.example", 0, "--b\n\n"+news+strings.Repeat("--b\n"+multipart+"\n", 5000)), counted},
		"a long header":  {"X-Long: a" + strings.Repeat("\n aaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", 10000) + "\n" + plain, counted},
		"bad signatures": {"DKIM-Signature: v=1; a=rsa-sha256; d=; b=%%%\nDKIM-Signature: ;;;=\n" + plain, counted},
		"large":          {attachment(9), counted},
		"only nesting":   {multipart + letter("sender.example", 0, strings.Repeat("--b\n"+multipart+"\n", 5000)), `delivered \[uncounted; reason=empty\]$`},
		"only a file":    {"Content-Type: application/zip\nContent-Transfer-Encoding: base64\n" + letter("sender.example", 0, strings.Repeat(noise, 9<<20/len(noise))), `delivered \[uncounted; reason=empty\]$`},
		"huge":           {forgedHeader + attachment(33), `delivered \[uncounted; reason=too_large\]$`},
	} {
		t.Log(name)
		r.expect("reader", tc.message, tc.fate)
	}
}

func TestTheGuidesSettingsDeliverMailWithAnyNumberOfForgedHeaders(t *testing.T) {
	t.Parallel()
	r := start(t, "claim").relay(0, relayOptions{settings: "header_checks = regexp:{ { /^X-Tallyfold:/ IGNORE } }"})
	r.expect("reader", strings.Repeat(forgedHeader+"x-tallyfold : popular\n", 1000)+letter("sender.example", 0, news), marked(client.NotPopular, "claim"))
}

func TestMailIsCountedThoughTheMilterIsKilledWhileItsNodeIsAway(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	r, keys := n.relay(0, relayOptions{}), keysOf(t, spam, "")
	for i := 1; i < threshold; i++ {
		n.claim(i, keys)
	}
	must(t, n.Kill(0))
	r.expect("reader", spam, `delivered \[unavailable`)
	r.milter.stop()
	r.startMilter()
	must(t, n.Restart(0))
	n.awaitStatus(1, "claim", keys[0], client.Popular)
}
