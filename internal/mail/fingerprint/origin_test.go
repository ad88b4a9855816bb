package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANetworkIsAPublicPrefix(t *testing.T) {
	network := func(address string) []byte { return Network(netip.MustParseAddr(address)) }
	for pair, same := range map[[2]string]bool{
		{"192.0.2.1", "::ffff:192.0.2.254"}: true, {"192.0.2.1", "192.0.3.1"}: false,
		{"2001:db8:1::1", "2001:db8:1:ffff::1"}: true, {"2001:db8:1::1", "2001:db8:2::1"}: false,
	} {
		if first := network(pair[0]); first == nil || bytes.Equal(first, network(pair[1])) != same {
			t.Errorf("%v are not told as they should be", pair)
		}
	}
	for _, address := range []string{"127.0.0.1", "10.1.2.3", "::ffff:192.168.0.1", "fe80::1", "fd00::1", "0.0.0.0"} {
		if network(address) != nil {
			t.Errorf("%s has a network", address)
		}
	}
}

func TestAMailerOutlastsDeliveryAndOtherWords(t *testing.T) {
	sent := "From: a@a.example\r\nBcc: c@c.example\r\nTo: b@b.example\r\nSubject: One\r\nX-Mailer: Blaster\r\n 2\r\n\r\n" + sentence
	for changed, same := range map[string]bool{
		"X-Tallyfold: not_popular\nReceived: by mx\n" + strings.NewReplacer("\r", "", "Bcc: c@c.example\r\n", "").Replace(sent): true,
		strings.NewReplacer("a@a", "z@z", "One", "Two", sentence, "Subject: other words").Replace(sent):                         true,

		strings.Replace(sent, " 2", " 3", 1):                    false,
		strings.Replace(sent, "b@b.example", "nobody:;", 1):     false,
		"Content-Type: text/html\r\n" + sent:                    false,
		"Subject: One\r\n" + strings.Replace(sent, "Su", "", 1): false,
	} {
		if bytes.Equal(Read([]byte(sent)).mailer, Read([]byte(changed)).mailer) != same {
			t.Errorf("%q is not told as it should be", changed)
		}
	}
}

// Relays count together only if they all get these keys. A change needs another OriginVersion, or WholeVersion.
func TestTheKeysOfOriginsAndTemplatesStayTheSame(t *testing.T) {
	files, _ := filepath.Glob("testdata/vectors/*.eml")
	digest := sha256.New()
	for _, file := range files {
		raw, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		digest.Write(OriginKey(Read(raw).mailer))
	}
	network := OriginKey(Network(netip.MustParseAddr("192.0.2.1")))
	template, _ := TemplateKeys(describe([]byte(linking(`<a href="https://t.example/c/17/shop?u=a">`)), ""))
	if got := fmt.Sprintf("%.4x %.4x %.4x", digest.Sum(nil), network, template); got != "5af60880 de8c9937 34fc013d" || Outdated(network) || Outdated(template) {
		t.Errorf("got %s", got)
	}
}
