package mailbox

import (
	"strings"
	"testing"
)

func TestAllOfAServersOwnResultsAreRead(t *testing.T) {
	fields := strings.NewReplacer(
		"DMARC", "mx.example; dmarc=pass (p=none dis=none) header.from=shop.example",
		"SPF", "mx.example; spf=pass smtp.mailfrom=other.example",
		"PASS", "dkim=pass header.d=shop.example",
		" |hop| ", "\nReceived: by mx.example\nAuthentication-Results: ",
		" | ", "\nAuthentication-Results: ",
	)
	for results, aligned := range map[string]bool{
		"DMARC | mx.example; PASS":                                       true,
		"SPF | DMARC | MX.example 1; PASS":                               true,
		"SPF | mx.example (amavis); PASS":                                true,
		"DMARC |hop| mx.example; PASS":                                   true,
		"spf.cloud.example; spf=pass | dkim.cloud.example; PASS":         true,
		"mx.example; dkim=pass header.d=bulk.example | mx.example; PASS": true,
		`mx.example; dkim = pass header.d="shop.example"`:                true,
		"mx.example/4B7; dmarc=pass | mx.example/4B7; PASS":              true,
		`"mx.example/4B7"; dmarc=pass | "mx.example/4B7"; PASS`:          true,
		"DMARC | mx.elsewhere.example; PASS":                             false,
		"SPF |hop| mx.example; PASS":                                     false,
		"DMARC | mx.example; dkim=fail | mx.example; PASS":               false,
		"spf=pass smtp.mailfrom=a.example | spf=pass x=y; PASS":          false,
		"mx.example; spf=pass (a (b) ; PASS )":                           false,
		`mx.example; spf=pass smtp.mailfrom="; PASS "@a.example`:         false,
	} {
		e := Describe([]byte("Authentication-Results: " + fields.Replace(results) + "\nFrom: news@shop.example\n\n"))
		if (e.Aligned == "shop.example") != aligned {
			t.Errorf("%s: got %q", results, e.Aligned)
		}
	}
}
