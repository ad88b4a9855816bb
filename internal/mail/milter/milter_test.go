package milter

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func testGateway(t *testing.T) *Gateway {
	key := sig.FromSeed([32]byte{1})
	g, err := NewGateway(&genesis.Genesis{Schemes: []string{schemeStamp}, Sources: []sig.PublicKey{key.Public()}}, key)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestDecisions(t *testing.T) {
	tooBusy := &client.Error{Code: http.StatusTooManyRequests}
	failing := func(err error, calls string) func(*Config, *fakeNode) {
		return func(_ *Config, n *fakeNode) {
			n.fail = func(_ context.Context, call string) error {
				return map[bool]error{true: err}[strings.Contains(calls, call)]
			}
		}
	}
	allowing := func(line string) func(*Config, *fakeNode) {
		list, _ := allow.Parse([]byte(line))
		return func(c *Config, _ *fakeNode) { c.Allowed = func() allow.List { return list } }
	}
	for name, tc := range map[string]struct {
		schemes, message string
		change           func(*Config, *fakeNode)
		want, observed   string
	}{
		"listed":             {"stamp claim", plain, nil, "550", "stamp"},
		"deferred":           {"stamp", plain, func(c *Config, _ *fakeNode) { c.Action = Defer }, "451", "stamp"},
		"marked":             {"stamp", plain, func(c *Config, _ *fakeNode) { c.Action = Header }, "popular; scheme=stamp", "stamp"},
		"a claim":            {"dkim claim", plain, nil, "popular; scheme=claim", "claim"},
		"a claim, rejected":  {"claim", plain, func(c *Config, _ *fakeNode) { c.ClaimAction = Reject }, "550", "claim"},
		"no gateway":         {"stamp claim", plain, func(c *Config, _ *fakeNode) { c.Gateway = nil }, "550", "claim"},
		"a refused stamp":    {"stamp claim", plain, func(_ *Config, n *fakeNode) { n.refuses = schemeStamp }, "550", "claim"},
		"no scheme fits":     {"dkim", plain, nil, "uncounted; reason=no_scheme", ""},
		"nearly empty":       {"stamp claim", header + "\r\nThanks!\r\n", nil, "uncounted; reason=empty", ""},
		"endless headers":    {"stamp", strings.Repeat("A: b\r\n", maxHeaders) + plain, nil, "uncounted; reason=too_large", ""},
		"a stale node":       {"stamp", plain, func(_ *Config, n *fakeNode) { n.answer.Stale = true }, "stale; scheme=stamp", "stamp"},
		"a node that's down": {"stamp", plain, failing(net.ErrClosed, "status"), "unavailable", ""},
		"pushing back":       {"stamp claim", plain, failing(tooBusy, "observe lookup"), "unavailable", ""},
		"but still current":  {"stamp claim", plain, failing(tooBusy, "observe"), "550", ""},
		"a spoofable sender": {"stamp", plain, allowing("spoofable-sender shop@watches.example"), "allowed; reason=spoofable-sender; scheme=stamp", "stamp"},
		"two authors":        {"stamp", "From: shop@watches.example\r\n" + plain, allowing("spoofable-sender shop@watches.example"), "550", "stamp"},
		"an unsigned sender": {"stamp", plain, allowing("sender shop@watches.example"), "550", "stamp"},
		"allowed by the node": {"stamp", plain, func(_ *Config, n *fakeNode) {
			n.answer.Verdict = client.Verdict{Status: client.NotPopular, Allowed: true}
		}, "allowed; reason=fingerprint; scheme=stamp", "stamp"},
		"a fault": {"stamp", plain, func(c *Config, _ *fakeNode) { c.Allowed = nil }, "uncounted; reason=fault", ""},
	} {
		node := listing(strings.Fields(tc.schemes)...)
		c := configFor(node)
		if c.Gateway = testGateway(t); tc.change != nil {
			tc.change(&c, node)
		}
		if len(tc.want) > 3 {
			tc.want = "X-Tallyfold " + tc.want + "\naccept"
		}
		got := offer(t, serve(t, c), tc.message)
		node.mu.Lock()
		if observed := strings.Join(node.observed, " "); got != tc.want || observed != tc.observed {
			t.Errorf("%s: did %q and observed %q; want %q and %q", name, got, observed, tc.want, tc.observed)
		}
		node.mu.Unlock()
	}
}

// signed has a signature that is in order as far as can be told without its key.
func signed() string {
	sum := sha256.Sum256([]byte(text))
	return "DKIM-Signature: v=1; a=rsa-sha256; d=watches.example; s=mail; h=from:to; bh=" + base64.StdEncoding.EncodeToString(sum[:]) + "; b=AAAA\r\n" + plain
}

func TestSlownessIsBounded(t *testing.T) {
	hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	for name, tc := range map[string]struct {
		slow   string
		status string
		action Action
		took   time.Duration
	}{
		"the node":    {"observe lookup", statusUnavailable, Header, 2 * time.Second},
		"the DNS":     {"dns", client.Popular, Defer, 3 * time.Second},
		"both":        {"dns observe lookup", statusUnavailable, Header, 5 * time.Second},
		"no such key": {"", client.Popular, Reject, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := listing("stamp", "claim")
			node.fail = func(ctx context.Context, call string) error {
				if strings.Contains(tc.slow, call) {
					return hang(ctx)
				}
				return ctx.Err()
			}
			j := newJudge(configFor(node))
			j.Timeout = 2 * time.Second
			if strings.Contains(tc.slow, "dns") {
				j.LookupTXT = func(ctx context.Context, _ string) ([]string, error) { return nil, hang(ctx) }
			}
			began := time.Now()
			if o := j.decide(j.Log, message{raw: []byte(signed())}); o.Status != tc.status || o.action != tc.action || time.Since(began) != tc.took {
				t.Errorf("%s: %v, %s, after %v; want %+v", name, o, o.action, time.Since(began), tc)
			}
		})
	}
}

func TestAMailingServicesSignatureCountsOnlyAlone(t *testing.T) {
	service, own := dkim.Verified{Domain: "service.example"}, dkim.Verified{Domain: "club.example"}
	if got := senders([]dkim.Verified{service, own}, "news@club.example"); len(got) != 1 || got[0].Domain != own.Domain {
		t.Errorf("with the author's signature: %v", got)
	}
	if got := senders([]dkim.Verified{service}, "news@club.example"); len(got) != 1 {
		t.Errorf("without: %v", got)
	}
}

func TestNothingCarriesOverFromMessageToMessage(t *testing.T) {
	forged, end := packets("X-Tallyfold: allowed\r\nx-tallyfold:\r\n"+plain), packet('E', "")
	got := converse(t, serve(t, configFor(listing("claim"))), opening, forged, end, forged, packet('A', ""), packets(header+"\r\n"), end)
	want := "remove 2\nremove 1\nX-Tallyfold popular; scheme=claim\naccept\nX-Tallyfold uncounted; reason=empty\naccept"
	if got != want {
		t.Errorf("did:\n%s\nwant:\n%s", got, want)
	}
}

func TestBuffersShareTheirRoomAndGiveItBack(t *testing.T) {
	const all = 3 * firstBufferBytes
	room, chunk := semaphore.NewWeighted(all), make([]byte, firstBufferBytes)
	a, b := buffer{room: room}, buffer{room: room}
	for _, add := range []*buffer{&a, &a, &b, &b, &b} {
		add.add(chunk)
	}
	if a.dropped != "" || b.dropped != reasonBusy || b.bytes != nil {
		t.Errorf("the first is %q, and the second %q with %d bytes", a.dropped, b.dropped, len(b.bytes))
	}
	if a.add(make([]byte, MaxMessageBytes)); a.dropped != reasonTooLarge || !room.TryAcquire(all) {
		t.Errorf("a huge message is %q, or keeps its room", a.dropped)
	}
}

func TestAKeyThatGenesisLacksIsRefused(t *testing.T) {
	if _, err := NewGateway(&genesis.Genesis{Schemes: []string{schemeStamp}}, sig.FromSeed([32]byte{1})); err == nil {
		t.Error("no error")
	}
}

// FuzzMessage checks that whatever a sender writes is accepted, with our header, by a milter that only marks.
func FuzzMessage(f *testing.F) {
	for _, seed := range []string{plain, signed(), "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + plain + "--b--", "From: =?x?q?=?= <\r\n\r\n" + text} {
		f.Add(seed)
	}
	c := configFor(listing("dkim", "stamp", "claim"))
	c.Action = Header
	address := serve(f, c)
	f.Fuzz(func(t *testing.T, message string) {
		if strings.Count(strings.ToLower(message), "x-tallyfold") > maxIncomingHeaders || len(message) >= maxPacketBytes/2 {
			return // No mail server passes on such a header.
		}
		if got := offer(t, address, message); !strings.HasSuffix(got, "\naccept") || strings.Count(got, HeaderName) != 1 || strings.Contains(got, reasonFault) {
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
	address := serve(f, configFor(listing("claim")))
	f.Fuzz(func(t *testing.T, input []byte) {
		converse(t, address, input)
		converse(t, address, opening, input)
	})
}
