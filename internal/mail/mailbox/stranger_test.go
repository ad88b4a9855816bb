package mailbox

import (
	"net/netip"
	"testing"
)

func TestTheStrangerIsWhomOurServerFound(t *testing.T) {
	const forged = "Received: from x (x [203.0.113.66]) by y with SMTP\n"
	for received, want := range map[string]string{
		"from [203.0.113.66] (unknown [198.51.100.7])\n\t(using TLSv1.3 (256/256 bits))\n\tby mx (Postfix) with ESMTPS": "198.51.100.7",
		"from by (unknown [198.51.100.7]) by mx (Postfix) with ESMTP":                                                   "198.51.100.7",
		"from a (a [IPv6:2001:db8::1]) by mx (Postfix) with ESMTP":                                                      "2001:db8::1",
		"from [198.51.100.7] (helo=[203.0.113.66]) by mx with esmtp (Exim 4.96)":                                        "198.51.100.7",
		"from unknown (HELO [203.0.113.66]) (198.51.100.7) by mx with SMTP":                                             "198.51.100.7",
		"from mx ([10.0.0.1]) by store with LMTP\nReceived: from backup (backup [192.0.2.2]) by mx with ESMTP\n" +
			"Received: from a (a [198.51.100.7]) by backup with ESMTP": "198.51.100.7",
		"from mx (mx.site.example [198.51.100.9]) by store.site.example with ESMTP\nReceived: from a (a [198.51.100.7]) by mx with ESMTP": "198.51.100.7",
		"from mx ([203.0.113.25])\n\tby store with LMTP\n\tid Q2FzZQ\nReceived: from a (a [198.51.100.7]) by mx with ESMTP":               "198.51.100.7",
		"from mx (unknown [100.64.0.9]) by store with ESMTP\nReceived: from a (a [198.51.100.7]) by mx with ESMTP":                        "198.51.100.7",
		"from pop [198.51.100.9] by localhost with POP3\nReceived: from a (a [198.51.100.7]) by pop with ESMTP":                           "198.51.100.7",
	} {
		e := Describe([]byte("Received: " + received + "\n" + forged + "\n"))
		if got := e.Stranger(netip.MustParsePrefix("192.0.2.0/24").Contains); got.String() != want {
			t.Errorf("%q: got %v, want %s", received, got, want)
		}
	}
}
