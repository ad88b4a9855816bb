package dkim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	reference "github.com/emersion/go-msgauth/dkim"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

const letter = "From: Editor <editor@news.example>\r\n" +
	"To: =?koi8-r?B?4c7OwQ==?= <Ann@relay.example>,\r\n\tbob@other.example\r\n" +
	"Subject:   Our  winter issue \r\n" +
	"Date: Mon, 4 Jan 2027 21:00:00 +0000\r\n" +
	"\r\n" +
	"  The  allotments are\tfrozen, \r\n\r\nand the committee meets on Tuesday to talk about the shed.\r\n \r\n\r\n"

var ann = []string{"<ann@relay.example>"}

// signer signs with another implementation than ours.
type signer struct {
	reference.SignOptions
	record string
}

func newSigner(t testing.TB, rsaBits int) signer {
	s := signer{SignOptions: reference.SignOptions{Domain: "News.Example", Selector: "a", HeaderKeys: []string{"From", "To", "Subject", "Date", "From"}}}
	if rsaBits == 0 {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		s.Signer, s.record = key, "k=ed25519; p="+base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
		return s
	}
	key, err := rsa.GenerateKey(rand.Reader, rsaBits)
	if err != nil {
		t.Fatal(err)
	}
	der, _ := x509.MarshalPKIXPublicKey(key.Public())
	s.Signer, s.record = key, "v=DKIM1; h=sha256; p="+base64.StdEncoding.EncodeToString(der)
	return s
}

func (s signer) sign(t testing.TB, mail string) string {
	var signed strings.Builder
	if err := reference.Sign(&signed, strings.NewReader(mail), &s.SignOptions); err != nil {
		t.Fatal(err)
	}
	return signed.String()
}

func (s signer) lookup(_ context.Context, name string) ([]string, error) {
	if name != "a._domainkey.news.example" {
		return nil, errors.New("no such name")
	}
	return []string{"v=spf1 -all", s.record}, nil
}

func (s signer) verify(t testing.TB, mail string) []Verified {
	return Verify(t.Context(), []byte(mail), ann, s.lookup)
}

func TestEachKeyAndCanonicalForm(t *testing.T) {
	forms := []reference.Canonicalization{reference.CanonicalizationSimple, reference.CanonicalizationRelaxed}
	for _, bits := range []int{0, 1024, 2048} {
		s := newSigner(t, bits)
		for i := range 4 {
			s.HeaderCanonicalization, s.BodyCanonicalization = forms[i/2], forms[i%2]
			first, second := s.sign(t, letter), s.sign(t, strings.Replace(letter, "bob", "cy", 1))
			a, b := s.verify(t, first), s.verify(t, strings.ReplaceAll(second, "\r\n", "\n"))
			if len(a) != 1 || len(b) != 1 || a[0].Domain != "news.example" || !bytes.Equal(a[0].Fingerprint, b[0].Fingerprint) {
				t.Fatalf("%d bits, form %d: two copies give %v and %v", bits, i, a, b)
			}
			x, errX := excerpt.Parse(a[0].Evidence)
			y, errY := excerpt.Parse(b[0].Evidence)
			if err := errors.Join(errX, errY); err != nil || x.Copy == y.Copy {
				t.Fatalf("%d bits, form %d: they do not count apart: %v", bits, i, err)
			}
		}
	}
}

func TestWhatIsSeenAndWhatIsCounted(t *testing.T) {
	const unseen, seen, counted = "unseen", "seen", "counted"
	swap := func(old, new string) func(string) string {
		return func(mail string) string { return strings.Replace(mail, old, new, 1) }
	}
	prepend := func(text string) func(string) string { return func(mail string) string { return text + mail } }
	for _, tc := range []struct {
		name          string
		before, after func(string) string // it is signed
		tune          func(*signer)
		want          string
	}{
		{name: "as sent", want: counted},
		{name: "a field added on the way", after: prepend("Received: by relay\r\n"), want: counted},
		{name: "under a broken signature", after: prepend("DKIM-Signature: ;;\r\n"), want: counted},
		{name: "under too many", after: prepend(strings.Repeat("DKIM-Signature: ;;\r\n", maxSignatures)), want: unseen},
		{name: "to someone else", before: swap("Ann@", "joann@"), want: seen},
		{name: "to ours in an unsigned field", before: swap("Ann@", "jo@"), after: prepend("To: ann@relay.example\r\n"), want: seen},
		{name: "recipients not signed", tune: func(s *signer) { s.HeaderKeys = []string{"From", "Date"} }, want: seen},
		{name: "an address in i=", tune: func(s *signer) { s.Identifier = "editor@news.example" }, want: seen},
		{name: "a domain in i=", tune: func(s *signer) { s.Identifier = "@news.example" }, want: counted},
		{name: "another subject", after: swap("winter", "summer"), want: unseen},
		{name: "another body", after: swap("shed", "gate"), want: unseen},
		{name: "a second sender", after: prepend("From: x@liar.example\r\n"), want: unseen},
		{name: "near empty", before: func(m string) string { return m[:strings.Index(m, "frozen")] }, want: unseen},
		{name: "expired", tune: func(s *signer) { s.Expiration = time.Now().Add(-time.Minute) }, want: unseen},
		{name: "no key", tune: func(s *signer) { s.Selector = "b" }, want: unseen},
		{name: "a revoked key", tune: func(s *signer) { s.record = "k=ed25519; p=" }, want: unseen},
		{name: "a key under test", tune: func(s *signer) { s.record += "; t=s:y" }, want: unseen},
		{name: "a lying DNS server", tune: func(s *signer) { s.record = "k=ed25519; p=" + strings.Repeat("B", 43) + "=" }, want: unseen},
	} {
		s, mail := newSigner(t, 0), letter
		if tc.tune != nil {
			tc.tune(&s)
		}
		if tc.before != nil {
			mail = tc.before(mail)
		}
		if mail = s.sign(t, mail); tc.after != nil {
			mail = tc.after(mail)
		}
		got := unseen
		for _, v := range s.verify(t, mail) {
			if got = seen; v.Evidence != nil {
				got = counted
			}
		}
		if got != tc.want {
			t.Errorf("%s: %s, want %s", tc.name, got, tc.want)
		}
	}
}

func TestAPartlySignedBodyIsNotRead(t *testing.T) {
	f := split([]byte(newSigner(t, 0).sign(t, letter))).signatures()[0]
	_, whole := readSignature(f, time.Now())
	f.text += "; l=70"
	if _, partial := readSignature(f, time.Now()); !whole || partial {
		t.Errorf("read without l=: %v; with it: %v", whole, partial)
	}
}

func TestEvidenceShowsNothingPrivateAtAnyAlignment(t *testing.T) {
	s := newSigner(t, 0)
	s.HeaderCanonicalization = reference.CanonicalizationRelaxed
	for _, last := range []string{"From", "To", "Subject", "Date"} {
		s.HeaderKeys = append([]string{"X-Shift", "Cc", "From"}, last)
		if last == "From" {
			s.HeaderKeys = s.HeaderKeys[:3]
		}
		counted := 0
		for shift := range 64 {
			mail := fmt.Sprintf("X-Shift: x%s\r\nCc: ann@relay.example\r\n%s", strings.Repeat("x", shift), letter)
			evidence := s.verify(t, s.sign(t, mail))[0].Evidence
			if evidence == nil {
				continue
			}
			const tail = 1 + ed25519.PublicKeySize + ed25519.SignatureSize + 32 + 1
			before, _, whole := bytes.Cut(evidence[tail:], []byte("\r\ndkim-signature:"))
			if counted++; whole && len(before) > 0 && (last != "Date" || !strings.HasSuffix("date:Mon, 4 Jan 2027 21:00:00 +0000", string(before))) {
				t.Errorf("after %s, shifted by %d, it shows %q", last, shift, before)
			}
		}
		if t.Logf("after %s: %d of 64 counted", last, counted); counted == 0 || last == "Date" && counted < 64 {
			t.Errorf("after %s: only %d of 64 counted", last, counted)
		}
	}
}

func TestSilentDNSHoldsAMailUpOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newSigner(t, 0), time.Now()
		silent := func(ctx context.Context, _ string) ([]string, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if got := Verify(t.Context(), []byte(s.sign(t, s.sign(t, letter))), ann, silent); got != nil || time.Since(start) != lookupTimeout {
			t.Errorf("got %v after %v", got, time.Since(start))
		}
	})
}

func FuzzVerify(f *testing.F) {
	s := newSigner(f, 0)
	for _, form := range []reference.Canonicalization{reference.CanonicalizationSimple, reference.CanonicalizationRelaxed} {
		s.HeaderCanonicalization = form
		f.Add(s.sign(f, letter), s.record)
	}
	f.Add(" \n:\nDKIM-Signature\n\n", newSigner(f, 1024).record)
	f.Fuzz(func(t *testing.T, mail, record string) {
		readRecord(record, "rsa")
		for _, got := range (signer{record: record}).verify(t, mail) {
			if !strings.Contains(mail, "allotments") || bytes.Contains(got.Evidence, []byte("relay.example")) {
				t.Fatalf("%q gives %v", mail, got)
			}
		}
	})
}
