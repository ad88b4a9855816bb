package milter

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestOnlyAMessageThatHasPassedKeepsItsHeader(t *testing.T) {
	const ours, replaced = "X-Tallyfold: not_popular; scheme=claim\r\n", "remove 1\nX-Tallyfold not_popular; scheme=claim\naccept"
	for name, tc := range map[string]struct{ client, queueID, message, want string }{
		"at the end of the list": {"192.0.2.7", "A1", ours + plain, "accept"},
		"back from a filter":     {"127.0.0.1", "B2", ours + plain, "accept"},
		"copied by a stranger":   {"192.0.2.7", "B2", ours + plain, replaced},
		"altered":                {"192.0.2.7", "A1", "X-Tallyfold: known\r\n" + plain, replaced},
		"another author's":       {"127.0.0.1", "B2", ours + "From: eve@a.example\r\n\r\n" + text, replaced},
		"beside a forged one":    {"192.0.2.7", "A1", "X-Tallyfold: known\r\n" + ours + plain, "remove 2\n" + replaced},
	} {
		address := serve(t, configFor(finding(client.NotPopular, "claim")))
		send := func(client, queueID, message string) string {
			connect := packet('C', "host\x004\x00\x19"+client+"\x00")
			return converse(t, address, opening, connect, packets(message), packet('D', "Ei\x00"+queueID+"\x00"), packet('E', ""))
		}
		send("192.0.2.7", "A1", plain)
		if got := send(tc.client, tc.queueID, tc.message); got != tc.want {
			t.Errorf("%s: did %q, want %q", name, got, tc.want)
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
