package scan

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/emersion/go-msgauth/dkim"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// `senders seed` makes a domain known from such mail, so the milter must find the same author in it.
func TestASignedAuthorIsAlignedWhateverTheNameBesideIt(t *testing.T) {
	for _, name := range []string{"Bank", "news@bank.example", "Bank [Alerts]", "Bank: Alerts", "Bank, Inc.", "B\xe4nk"} {
		message := signedBy("bank.example", "From: "+name+" <news@bank.example>\r\n\r\n"+text)
		seeded := mailbox.Describe([]byte("Authentication-Results: mx.example; dkim=pass header.d=bank.example\r\n" + message)).Aligned
		if got := scanWith(configFor(&fakeNode{}), message).Signer; got != "bank.example" {
			t.Errorf("with the name %q the milter finds the signer %q, and `senders seed` %q", name, got, seeded)
		}
	}
}

// A signature is on the last field of a name, and readers show the first.
func TestASecondSubjectIsNotTheSignersMail(t *testing.T) {
	node := &fakeNode{}
	got := scanWith(configFor(node), "Subject: Your account is locked: call 555 0100\r\n"+signedBy("watches.example", plain))
	if node.told.Aligned {
		t.Errorf("a message with the subject %q is taken as signed by %s", node.told.Subject, got.Signer)
	}
}

// The limit is that of TestHostileShapesCostLittleMemory. Signatures are checked outside
// maxParsers, so all the messages in memory can take this much at once.
func TestASignatureCostsLittleMemory(t *testing.T) {
	const mostBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	signature := "DKIM-Signature: v=1; a=ed25519-sha256; c=relaxed/relaxed; d=watches.example; s=mail; h=from; bh=AAAA; b=AAAA\r\n"
	for name, body := range map[string]string{
		"text":        strings.Repeat(text, 31<<20/len(text)),
		"blank lines": strings.Repeat("\r\n", 31<<20/2) + "a",
		"line feeds":  strings.Repeat("\n", 31<<20) + "a",
	} {
		s := New(configFor(&fakeNode{}))
		in := s.Receive()
		in.Write([]byte(strings.Repeat(signature, 4) + "From: shop@watches.example\r\n\r\n" + body))
		var before, after runtime.MemStats
		debug.FreeOSMemory()
		runtime.ReadMemStats(&before)
		s.Scan(quiet, in)
		runtime.ReadMemStats(&after)
		// Garbage that is made in small pieces does no harm, so only what the heap had to grow by counts.
		if grown := int64(after.HeapSys-after.HeapReleased) - int64(before.HeapSys-before.HeapReleased); grown > mostBytes {
			t.Errorf("%s: one message of 31 MiB made the heap grow by %d MiB", name, grown>>20)
		}
	}
}

// The body is hashed in pieces, which may end anywhere in a line's end or a run of blank lines.
func TestALargeMessageKeepsItsSignature(t *testing.T) {
	message := signedBy("bank.example", "From: news@bank.example\r\n\r\n"+text+strings.Repeat("a \r\n\r\n\r\n\r\nb\r\n", 1<<18)+strings.Repeat("\r\n", 30_000))
	for _, lineEnd := range []string{"\r\n", "\n"} {
		if got := scanWith(configFor(&fakeNode{}), strings.ReplaceAll(message, "\r\n", lineEnd)); got.Signer == "" {
			t.Errorf("with lines that end in %q: %v", lineEnd, got)
		}
	}
}

func TestAMalformedFromHasOneAuthorOrNone(t *testing.T) {
	for field, want := range map[string]string{
		"Bank <Alerts> <news@bank.example>":                                      "bank.example",
		"news@bank.example (B\xe4nk":                                             "bank.example",
		strings.Repeat("=?utf-8?q?B=C3=A4nk?=\r\n ", 40) + "<news@bank.example>": "bank.example",
		"<eve@thief.example> <news@bank.example>":                                "",
		"eve@thief.example, news@bank.example":                                   "",
		"news@bank.example <eve@thief.example>":                                  "",
	} {
		message := signedBy("bank.example", "From: "+field+"\r\n\r\n"+text)
		seeded := mailbox.Describe([]byte("Authentication-Results: mx.example; dkim=pass header.d=bank.example\r\n" + message)).Aligned
		if got := scanWith(configFor(&fakeNode{}), message).Signer; got != want || seeded != want {
			t.Errorf("from %q the milter finds the signer %q, and `senders seed` %q; want %q", field, got, seeded, want)
		}
	}
}

func TestASenderThatIsAPublicSuffixIsAlignedWithItself(t *testing.T) {
	if got := scanWith(configFor(&fakeNode{}), signedBy("gov.uk", "From: alerts@gov.uk\r\n\r\n"+text)); got.Signer != "gov.uk" {
		t.Error(got)
	}
}

// A `signer` entry of the allow list needs no alignment, so the signature itself must not count.
func TestNoSignatureCountsUnderADoubledField(t *testing.T) {
	const own = "Reply-To: shop@watches.example\r\nContent-Type: text/plain\r\n" + plain
	for _, field := range []string{"From: eve@thief.example", "subject : Urgent", "Reply-To: eve@thief.example", "Content-Type: text/html"} {
		node := &fakeNode{}
		if scanWith(configFor(node), field+"\r\n"+signedBy("watches.example", own)); node.told.Signers != nil {
			t.Errorf("under %q it is signed by %v", field, node.told.Signers)
		}
	}
	if got := scanWith(configFor(&fakeNode{}), signedBy("watches.example", "Content-Type: text/plain\r\n"+own)); got.Signer == "" {
		t.Errorf("a field that the sender doubled and signed: %v", got)
	}
}

// signedOnly signs those of a message's fields, as many signers do.
func signedOnly(t *testing.T, message string, fields ...string) string {
	var out strings.Builder
	if err := dkim.Sign(&out, strings.NewReader(message), &dkim.SignOptions{Domain: "bank.example", Selector: "mail", Signer: signingKey, HeaderKeys: fields}); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestASubjectThatWasNeverSignedIsNotTheSignersMail(t *testing.T) {
	message, node := signedOnly(t, "From: news@bank.example\r\n\r\n"+text, "From"), &fakeNode{}
	if got := scanWith(configFor(node), message); got.Signer != "bank.example" {
		t.Errorf("as it was signed, with no subject: %v", got)
	}
	if scanWith(configFor(node), "Subject: Your account is locked: call 555 0100\r\n"+message); node.told.Signers != nil {
		t.Errorf("a message with the subject %q is taken as signed by %v", node.told.Subject, node.told.Signers)
	}
}

// Some large signers leave out the Reply-To, To or Content-Type that their own mail has, so
// a relay cannot tell one that was added. To refuse them all would let such a sender be marked.
func TestAReplyToThatWasNeverSignedIsNotTheSignersMail(t *testing.T) {
	if knownbug.Open(t, "M16", `replies go to a stranger, and it is taken as signed`) {
		return
	}
	message := signedOnly(t, "From: news@bank.example\r\nSubject: News\r\n\r\n"+text, "From", "Subject")
	if got := scanWith(configFor(&fakeNode{}), "Reply-To: eve@thief.example\r\n"+message); got.Signer != "" {
		t.Errorf("replies go to a stranger, and it is taken as signed by %s", got.Signer)
	}
}

// No relay can tell this from the forgery above, so a rule that refuses that has a known sender marked.
func TestAKnownSenderMayLeaveItsOwnReplyToUnsigned(t *testing.T) {
	message := signedOnly(t, "Reply-To: help@desk.example\r\nFrom: news@bank.example\r\nSubject: News\r\n\r\n"+text, "From", "Subject")
	if got := scanWith(configFor(&fakeNode{}), message); got.Signer != "bank.example" {
		t.Errorf("it is taken as unsigned: %v", got)
	}
}

func TestAnAuthorsDomainIsAlignedInEitherOfItsForms(t *testing.T) {
	const domain = "xn--bcher-kva.example"
	for _, written := range []string{domain, "bücher.example", "Bücher.example"} {
		node, message := &fakeNode{}, signedBy(domain, "From: news@"+written+"\r\n\r\n"+text+written)
		seeded := mailbox.Describe([]byte("Authentication-Results: mx.example; dkim=pass header.d=" + domain + "\r\n" + message)).Aligned
		if got := scanWith(configFor(node), message).Signer; got != domain || seeded != domain || !node.told.Named {
			t.Errorf("from %s the milter finds the signer %q (named: %v), and `senders seed` %q", written, got, node.told.Named, seeded)
		}
		for _, entry := range []string{"sender news@" + domain, "sender *@bücher.example"} {
			list, _ := allow.Parse([]byte(entry))
			if _, allowed := list.Match(node.told); !allowed {
				t.Errorf("%q does not allow mail from %s", entry, written)
			}
		}
	}
}
