//go:build mail

package mail

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/emersion/go-msgauth/dkim"
)

// opendkimSigner signs a domain's mail with Debian's settings, and a key of its own.
type opendkimSigner struct {
	t           testing.TB
	dir, domain string
	// record is what the domain publishes at mail._domainkey.
	record string
}

func newOpendkim(t testing.TB, domain string) opendkimSigner {
	t.Helper()
	s := opendkimSigner{t: t, dir: t.TempDir(), domain: domain}
	if output, err := run(t, "", "opendkim-genkey", "-D", s.dir, "-d", domain, "-s", "mail"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	zone, err := os.ReadFile(filepath.Join(s.dir, "mail.txt"))
	must(t, err)
	for _, quoted := range regexp.MustCompile(`"(.*)"`).FindAllStringSubmatch(string(zone), -1) {
		s.record += quoted[1]
	}
	config := fmt.Sprintf("Mode s\nDomain %s\nSelector mail\nKeyFile %s/mail.private\nRequireSafeKeys no\n"+
		"Canonicalization relaxed/simple\nOversignHeaders From\n", domain, s.dir)
	must(t, os.WriteFile(filepath.Join(s.dir, "opendkim.conf"), []byte(config), 0o644))
	return s
}

// sign passes a mail, whose lines end in LF, through opendkim's filter, and adds the field that it asks for.
func (s opendkimSigner) sign(mail string) string {
	s.t.Helper()
	output, err := run(s.t, mail, "opendkim", "-x", filepath.Join(s.dir, "opendkim.conf"), "-t", "-", "-vv")
	field := regexp.MustCompile(`hname='DKIM-Signature' hvalue='([^']*)'`).FindStringSubmatch(output)
	if err != nil || field == nil {
		s.t.Fatalf("opendkim signed nothing: %v\n%s", err, output)
	}
	return "DKIM-Signature: " + strings.TrimSpace(field[1]) + "\n" + mail
}

// signSimply signs the header byte for byte, which is DKIM's default. opendkim's test mode respaces it first.
func (s opendkimSigner) signSimply(mail string) string {
	s.t.Helper()
	text, err := os.ReadFile(filepath.Join(s.dir, "mail.private"))
	must(s.t, err)
	block, _ := pem.Decode(text)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
	}
	must(s.t, err)
	var signed strings.Builder
	must(s.t, dkim.Sign(&signed, strings.NewReader(strings.ReplaceAll(mail, "\n", "\r\n")), &dkim.SignOptions{Domain: s.domain, Selector: "mail", Signer: key.(crypto.Signer)}))
	return strings.ReplaceAll(signed.String(), "\r\n", "\n")
}
