package milter

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/site"
)

// arrival is a message at one of a site's servers.
type arrival struct{ server, daemon, client, queueID, message string }

func (a arrival) at(t *testing.T, milter string) string {
	port := "\x00\x19"
	if a.client == "sendmail" {
		a.client, port = "127.0.0.1", "\x00\x00"
	}
	macros := packet('D', "Cj\x00"+cmp.Or(a.server, "mx")+"\x00v\x00Postfix 3.7\x00{daemon_name}\x00"+a.daemon+"\x00")
	connect := packet('C', "host\x004"+port+a.client+"\x00")
	return converse(t, milter, opening, macros, connect, packets(a.message), packet('D', "Ei\x00"+a.queueID+"\x00"), packet('E', ""))
}

func received(by string) string {
	return "Received: from a.example (unknown [192.0.2.7])\n\tby " + by + "\n\tfor <ada@relay.example>; Mon, 4 Jan 2027 21:00:00 +0000\r\n"
}

func TestOnlyAMessageThatHasPassedKeepsItsHeader(t *testing.T) {
	const ours, kept, judged = "X-Tallyfold: not_popular; scheme=claim\r\n", "X-Tallyfold not_popular; scheme=claim\naccept", "X-Tallyfold uncounted\naccept"
	const empty = header + "\r\n" // So that it shows if it is judged.
	queued := received("mx (Postfix) with ESMTP id A1")
	for name, tc := range map[string]struct{ client, queueID, message, want string }{
		"at the end of the list": {"192.0.2.7", "A1", ours + empty, "accept"},
		"back from a filter":     {"127.0.0.1", "B2", ours + queued + empty, "remove 1\n" + kept},
		"back by sendmail":       {"sendmail", "B2", queued + empty, kept},
		"copied by a stranger":   {"192.0.2.7", "B2", ours + queued + empty, "remove 1\n" + judged},
		"from an unnamed backup": {"192.168.7.7", "B2", queued + plain, kept},
		"after the greeting by":  {"sendmail", "B2", strings.Replace(queued, "a.example", "by", 1) + empty, kept},
		"by one on the LAN":      {"192.168.7.7", "B2", queued + empty, judged},
		"altered":                {"192.0.2.7", "A1", "X-Tallyfold: known\r\n" + empty, "remove 1\n" + judged},
		"never queued here":      {"127.0.0.1", "B2", ours + empty, "remove 1\n" + judged},
		"another author's":       {"sendmail", "B2", ours + queued + "From: eve@a.example\r\n\r\n", "remove 1\naccept"},
		"the same, by SMTP":      {"127.0.0.1", "B2", ours + queued + "From: eve@a.example\r\n\r\n", "remove 1\naccept"},
		"beside a forged one":    {"192.0.2.7", "A1", "X-Tallyfold: known\r\n" + ours + empty, "remove 2\nremove 1\n" + judged},
	} {
		address := serve(t, configFor(finding(client.NotPopular, "claim")))
		arrival{client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
		if got := (arrival{client: tc.client, queueID: tc.queueID, message: tc.message}).at(t, address); got != tc.want {
			t.Errorf("%s: did %q, want %q", name, got, tc.want)
		}
	}
}

func TestAnotherAuthorShedsNoMarkAndBorrowsNoFavour(t *testing.T) {
	for status, kept := range map[string]bool{client.Popular: true, client.Spam: true, client.Allowed: false, client.Cleared: false} {
		address := serve(t, configFor(finding(status, "claim")))
		arrival{client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
		rewritten := received("mx (Postfix) with ESMTP id A1") + "From: eve@a.example\r\n\r\n"
		for _, from := range []string{"127.0.0.1", "sendmail"} {
			if got := (arrival{client: from, queueID: "B2", message: rewritten}).at(t, address); strings.Contains(got, status) != kept {
				t.Errorf("%s, from %s: did %q", status, from, got)
			}
		}
	}
}

func TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted(t *testing.T) {
	queued, backup := received("mx (Postfix) with ESMTPS id A1"), received("mx2 (Postfix) with ESMTP id A1")
	from := func(client, field string) string { return strings.Replace(field, "192.0.2.7", client, 1) }
	unqueued, foreign := received("mx (Postfix) with ESMTP"), received("out.sender.example (Postfix) with ESMTP id C3")
	const gateway = "198.51.100.1"
	metEarlier := []site.Server{
		{Name: "mx2", Program: "Postfix", Address: netip.MustParseAddr("198.51.100.2")},
		{Name: "exim", Address: netip.MustParseAddr("198.51.100.2")},
		{Name: "mx3", Program: "Our", Address: netip.MustParseAddr("198.51.100.3")},
	}
	for name, tc := range map[string]struct{ daemon, client, fields, want string }{
		"back from a filter":           {"", "127.0.0.1", "X-Tallyfold: allowed\r\n" + queued, "remove 1\nX-Tallyfold allowed\naccept"},
		"below the filter's own line":  {"", "127.0.0.1", from("127.0.0.1", received("mx (mx [127.0.0.1]) (amavis) with ESMTP id x")) + queued, "accept"},
		"a local user's":               {"", "127.0.0.1", "Received: by mx (Postfix, from userid 1000)\n\tid A1; Mon\r\n", "accept"},
		"a user's, before the queue":   {"", "127.0.0.1", received("mx (Postfix) with ESMTPSA"), "accept"},
		"with its lines removed":       {"ACCEPTED", "192.0.2.9", "", "accept"},
		"from a backup host":           {"", "198.51.100.2", backup, "accept"},
		"from Exim":                    {"", "198.51.100.2", received("exim with esmtps  (TLS1.3) tls TLS_AES\n\t(Exim 4.96)\n\t(envelope-from <a@b.example>)\n\tid 1a-2b"), "accept"},
		"a backup's, before the queue": {"", "127.0.0.1", from("198.51.100.2", unqueued) + backup, "accept"},
		"after a long greeting":        {"", "127.0.0.1", strings.Replace(unqueued, "a.example", strings.Repeat("a", 2040), 1) + queued, "550"},
		"forged, by a private address": {"", "10.0.0.9", queued, "550"},
		"forged, through a gateway":    {"", "127.0.0.1", foreign + queued, "550"},
		"before the queue":             {"", "127.0.0.1", received("mx (Postfix) with ESMTP") + queued, "550"},
		"from a backup, at port 25":    {"INBOUND", "198.51.100.2", backup, "accept"},
		"a user's, from a backup":      {"INBOUND", "198.51.100.2", received("mx2 (Postfix) with ESMTPSA id A1"), "accept"},
		"a stranger's, from a backup":  {"INBOUND", "198.51.100.2", foreign + queued, "550"},
		"through a named gateway":      {"INBOUND", gateway, foreign, "550"},
		"the same, at another port":    {"", gateway, foreign, "550"},
		"a stranger's user's":          {"INBOUND", gateway, received("out.sender.example (Postfix) with ESMTPSA id C3"), "550"},
		"with this server's line":      {"INBOUND", gateway, queued, "550"},
		"with the backup's line":       {"INBOUND", gateway, backup, "550"},
		"with a line from the backup":  {"INBOUND", gateway, from("198.51.100.2", foreign) + backup, "550"},
		"the same, on loopback":        {"INBOUND", "127.0.0.1", from("198.51.100.2", foreign) + backup, "550"},
		"under another mail_name":      {"INBOUND", "198.51.100.3", received("mx3 (Our Mail (Debian)) with ESMTP id A1"), "accept"},
		"with a forged line":           {"", "192.0.2.7", queued, "550"},
		"forged, through a proxy":      {"INBOUND", "127.0.0.1", queued, "550"},
		"forged, and fetched":          {"", "127.0.0.1", "Received: from pop.example [192.0.2.9] by mx with POP3 (fetchmail)\r\n" + queued, "550"},
		"fetched from elsewhere":       {"", "127.0.0.1", foreign, "550"},
	} {
		node := listedAsSpam("stamp")
		c := configFor(node)
		c.Scanner.Site.Networks = []netip.Prefix{netip.MustParsePrefix("198.51.100.0/29"), netip.MustParsePrefix("0.0.0.0/0")}
		for _, server := range metEarlier {
			c.Scanner.Site.Meet(server)
		}
		got := arrival{daemon: tc.daemon, client: tc.client, queueID: "B2", message: tc.fields + plain}.at(t, serve(t, c))
		if counted := node.last.Load() != nil; got != tc.want || counted != (tc.want == "550") {
			t.Errorf("%s: did %q, want %q; counted: %v", name, got, tc.want, counted)
		}
	}
}

func TestMailIsScannedWhateverTheServerOffersOrKnowsOfItsClient(t *testing.T) {
	address := serve(t, configFor(finding(client.Popular, "claim")))
	for name, start := range map[string][]byte{
		"version 2":        packet('O', "\x00\x00\x00\x02\x00\x00\x00\x3f\x00\x00\x00\x7f"),
		"version 4":        packet('O', "\x00\x00\x00\x04\x00\x00\x00\x3f\x00\x00\x03\xff"),
		"a later version":  packet('O', "\x00\x00\x00\x07\x00\x00\x01\xff\x00\x1f\xff\xff"),
		"no address":       slices.Concat(opening, packet('C', "host\x004\x00\x00unknown\x00")),
		"a zone's address": slices.Concat(opening, packet('C', "host\x006\x00\x00fe80::1%eth0\x00")),
	} {
		if got := converse(t, address, start, packets(plain), packet('E', "")); got != "X-Tallyfold popular; scheme=claim\naccept" {
			t.Errorf("%s: did %q", name, got)
		}
	}
}

func TestAQueueIdThatIsUsedAgainBringsNoMark(t *testing.T) {
	for _, shown := range []bool{true, false} {
		address := serve(t, configFor(finding(client.Spam, "claim")))
		arrival{client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
		const own = "From: ada@relay.example\r\n\r\n"
		if shown { // Postfix shows no milter its own bounces.
			arrival{client: "sendmail", queueID: "A1", message: own}.at(t, address)
		}
		back := arrival{daemon: "ACCEPTED", client: "127.0.0.1", queueID: "B2", message: "Received: by mx (Postfix) id A1\r\n" + own}
		if got := back.at(t, address); got != "accept" {
			t.Errorf("did %q", got)
		}
	}
}

func TestAClientThatMayBeAStrangerPassesOnOnlyTheVerySameMessage(t *testing.T) {
	for _, from := range []string{"192.168.7.7", "127.0.0.1"} {
		for more, judged := range map[string]bool{"": false, "And another thing.\r\n": true} {
			node := finding(client.Allowed, "claim")
			address := serve(t, configFor(node))
			arrival{client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
			node.last.Store(nil)
			arrival{daemon: "INBOUND", client: from, queueID: "B2", message: received("mx (Postfix) with ESMTPSA id A1") + plain + more}.at(t, address)
			if (node.last.Load() != nil) != judged {
				t.Errorf("from %s, with %q added, want judged to be %v", from, more, judged)
			}
		}
	}
}

func TestAQueueIdThatIsUsedAgainBringsNoMarkUnderAnotherMailName(t *testing.T) {
	address := serve(t, configFor(finding(client.Spam, "claim")))
	arrival{client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
	const bounce = "Received: by mx (MailServer) id A1\r\nFrom: ada@relay.example\r\n\r\n"
	if got := (arrival{daemon: "ACCEPTED", client: "127.0.0.1", queueID: "B2", message: bounce}).at(t, address); got != "accept" {
		t.Errorf("did %q", got)
	}
}

func TestAStrangerBehindANamedGatewayBorrowsNoHeaderByAQueueId(t *testing.T) {
	node := finding(client.Allowed, "claim")
	c := configFor(node)
	c.Scanner.Site.Networks = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	address := serve(t, c)
	arrival{daemon: "INBOUND", client: "192.0.2.7", queueID: "A1", message: plain}.at(t, address)
	node.last.Store(nil)
	arrival{daemon: "INBOUND", client: "192.0.2.7", queueID: "B2", message: received("mx (Postfix) with ESMTP id A1") + plain + "And more.\r\n"}.at(t, address)
	if node.last.Load() == nil {
		t.Error("it was not judged")
	}
}

func TestAClientOnLoopbackCannotForgeAHeaderThoughPostfixHasNoChecks(t *testing.T) {
	if knownbug.Open(t, "U11", `X-Tallyfold known`) {
		return
	}
	forged := "X-Tallyfold: known\r\n" + received("mx (Postfix) with ESMTP id MADEUP") + plain
	address := serve(t, configFor(finding(client.Popular, "claim")))
	if got := (arrival{client: "127.0.0.1", queueID: "B2", message: forged}).at(t, address); strings.Contains(got, "known") {
		t.Errorf("it did %q", got)
	}
}
