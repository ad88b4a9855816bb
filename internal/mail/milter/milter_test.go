package milter

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

// signed has a signature whose key must be looked up.
const signed = "DKIM-Signature: v=1; a=rsa-sha256; d=watches.example; s=mail; h=from:to; bh=AAAA; b=AAAA\r\n" + plain

func TestActions(t *testing.T) {
	stamped, claimed := listedAsSpam("stamp"), listedAsSpam("claim")
	for name, tc := range map[string]struct {
		node                *fakeNode
		action, claimAction Action
		message, want       string
	}{
		"rejected":           {stamped, Reject, Header, plain, "550"},
		"deferred":           {stamped, Defer, Header, plain, "451"},
		"marked":             {stamped, Header, Reject, plain, "X-Tallyfold spam; scheme=stamp; count=4\naccept"},
		"both":               {&fakeNode{finding: client.Finding{Status: client.Spam, Scheme: "stamp", Count: 4, AlsoClaimed: true}}, Header, Reject, plain, "550"},
		"a claim":            {claimed, Reject, Header, plain, "X-Tallyfold spam; scheme=claim; count=4\naccept"},
		"a claim, rejected":  {claimed, Header, Reject, plain, "550"},
		"only bulk":          {finding(client.Popular, "stamp"), Reject, Reject, plain, "X-Tallyfold popular; scheme=stamp\naccept"},
		"remembered as spam": {finding(client.Spam, "stamp"), Reject, Reject, plain, "X-Tallyfold spam; scheme=stamp\naccept"},
		"suspect":            {finding(client.Suspect, "stamp"), Reject, Reject, plain, "X-Tallyfold suspect; scheme=stamp\naccept"},
		"similar":            {finding(client.Similar, "stamp"), Reject, Reject, plain, "X-Tallyfold similar; scheme=stamp\naccept"},
		"related":            {finding(client.Related, "stamp"), Reject, Reject, plain, "X-Tallyfold related; scheme=stamp\naccept"},
		"reported":           {finding(client.Reported, "stamp"), Reject, Reject, plain, "X-Tallyfold reported; scheme=stamp\naccept"},
		"remembered":         {finding(client.Remembered, "stamp"), Reject, Reject, plain, "X-Tallyfold remembered; scheme=stamp\naccept"},
		"a stale node":       {finding(client.Stale, ""), Reject, Reject, plain, "X-Tallyfold stale\naccept"},
		"a node that's down": {&fakeNode{err: net.ErrClosed}, Reject, Reject, plain, "X-Tallyfold unavailable\naccept"},
	} {
		c := configFor(tc.node)
		c.Action, c.ClaimAction = tc.action, tc.claimAction
		if got := offer(t, serve(t, c), tc.message); got != tc.want {
			t.Errorf("%s: did %q, want %q", name, got, tc.want)
		}
	}
}

func TestNothingButTheClientCarriesOverFromMessageToMessage(t *testing.T) {
	node := finding(client.Popular, "claim")
	connect := packet('C', "host\x004\x00\x19192.0.2.7\x00")
	forged, end := packets("X-Tallyfold: allowed\r\nx-tallyfold:\r\n"+plain), packet('E', "")
	got := converse(t, serve(t, configFor(node)), opening, connect, forged, end, forged, packet('A', ""), packets(header+"\r\n"), end)
	want := "remove 2\nremove 1\nX-Tallyfold popular; scheme=claim\naccept\nX-Tallyfold uncounted\naccept"
	if got != want {
		t.Errorf("did:\n%s\nwant:\n%s", got, want)
	}
	if m := node.last.Load(); m.Client != "192.0.2.7" || !slices.Equal(m.Recipients, []string{"ada@relay.example"}) {
		t.Errorf("the node was told %+v", m)
	}
}

func TestEveryBccIsRemovedUpToTheLimitsOfPostfix(t *testing.T) {
	address := serve(t, configFor(finding(client.Stale, "")))
	removed := func(fields string) int { return strings.Count(offer(t, address, fields+plain), "remove") }
	const bcc = "Bcc: a.member.of.the.club@members.example\r\n"
	for _, lines := range []int{9, maxDropped} {
		if got := removed(strings.Repeat(bcc, lines)); got != lines {
			t.Errorf("removed %d of %d", got, lines)
		}
	}
	if got := removed(strings.Repeat("Bcc:\r\nResent-Bcc:\r\n", 6000)); got >= 10_000 {
		t.Errorf("removed %d, which Postfix does not survive", got)
	}
	padding := strings.Repeat("A: "+strings.Repeat("a", 64<<10)+"\r\n", 16)
	if got := removed(padding + strings.Repeat("Bcc:\r\n", 1000)); got == 0 || got*len(padding) > maxRereadBytes {
		t.Errorf("removed %d from a header of %d bytes", got, len(padding))
	}
}

func TestNoReaderSeesABccHoweverManyThereAre(t *testing.T) {
	address := serve(t, configFor(finding(client.Stale, "")))
	padding := strings.Repeat("A: "+strings.Repeat("a", 64<<10)+"\r\n", 16)
	for _, fields := range []string{
		strings.Repeat("Bcc: ada@a.example\r\n", 12_000),
		strings.Repeat("Bcc:\r\n", maxDropped) + "Resent-Bcc: ada@a.example\r\n",
		padding + strings.Repeat("Bcc: ada@a.example\r\n", 1000),
	} {
		if did := offer(t, address, fields+plain); did != "550" {
			t.Errorf("with %d bytes of fields, did %.40q", len(fields), did)
		}
	}
}

func TestOnlyAnAbandonedSocketIsReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	first, err := ListenUnix("socket")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ListenUnix("socket"); err == nil {
		t.Error("took a socket that is in use")
	}
	first.(*net.UnixListener).SetUnlinkOnClose(false) // As in a crash.
	first.Close()
	second, err := ListenUnix("socket")
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
	if err := os.WriteFile("file", nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ListenUnix("file"); err == nil {
		t.Error("replaced a plain file")
	}
}

// FuzzMessage checks that whatever a sender writes is accepted, with our header, by a milter that only marks.
func FuzzMessage(f *testing.F) {
	for _, seed := range []string{plain, signed, "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + plain + "--b--", "From: =?x?q?=?= <\r\n\r\n" + text} {
		f.Add(seed)
	}
	c := configFor(listedAsSpam("stamp"))
	c.Action = Header
	address := serve(f, c)
	f.Fuzz(func(t *testing.T, message string) {
		if strings.Count(strings.ToLower(message), "x-tallyfold") > maxIncomingHeaders || len(message) >= maxPacketBytes/2 {
			return // No mail server passes on such a header.
		}
		if got := offer(t, address, message); !strings.HasSuffix(got, "\naccept") || strings.Count(got, scan.HeaderName) != 1 || strings.Contains(got, "fault") {
			t.Errorf("did %q", got)
		}
	})
}

// FuzzPackets checks that no client can crash the milter.
func FuzzPackets(f *testing.F) {
	for _, seed := range [][]byte{
		append(packets(plain), packet('E', "")...), {0, 0, 0, 0}, {0x1f, 0xff, 0xff, 0xff},
		packet('C', "host"), packet('C', "host\x00"), packet('M', "<>"), packet('R', ""), packet('D', "Ei\x00ABC"), packet('E', ""),
	} {
		f.Add(seed)
	}
	address := serve(f, configFor(finding(client.Popular, "claim")))
	f.Fuzz(func(t *testing.T, input []byte) {
		converse(t, address, input)
		converse(t, address, opening, input)
	})
}

func TestAnAuthenticatedUsersMailIsNotReported(t *testing.T) {
	node, end := listedAsSpam("stamp"), packet('E', "")
	address := serve(t, configFor(node))
	got := converse(t, address, opening, packet('D', "M{auth_authen}\x00ada\x00"), packets("X-Tallyfold: known\r\n"+plain), end)
	if got != "remove 1\naccept" || node.last.Load() != nil {
		t.Errorf("did %q, and told the node of %v", got, node.last.Load())
	}
	if got := converse(t, address, opening, packet('D', "M{auth_authen}\x00\x00"), packets(plain), end); got != "550" {
		t.Errorf("for a stranger it did %q", got)
	}
}
