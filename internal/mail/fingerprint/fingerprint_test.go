package fingerprint

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
)

const (
	sentence  = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price.\r\n"
	multipart = "Content-Type: multipart/mixed; boundary=b\r\n\r\n"
)

func Of(raw []byte) ([]byte, bool) {
	for _, key := range Read(raw).Keys(Sender{}).Report {
		return key, true
	}
	return nil, false
}

func attached(kind, contents string) string {
	return multipart + "--b\r\nContent-Type: " + kind + "\r\n\r\n" + contents + "\r\n--b--\r\n"
}

// Relays of different versions must agree.
func TestTheFingerprintIsFixed(t *testing.T) {
	got, _ := Of([]byte("\r\nDear Ada,\r\n" + sentence + "https://shop.example/c/1f2e/sale?u=7"))
	const want = "c50c7fc68e46e39f38008d929601e8e12eeaf842"
	if names := fmt.Sprintf("%x", got); names != want {
		t.Errorf("got %s, want %s", names, want)
	}
}

func TestNearlyEmptyMailHasNone(t *testing.T) {
	for name, message := range map[string]string{
		"nothing":             "",
		"only a header":       "Subject: " + sentence,
		"blank lines":         "\r\n" + strings.Repeat(" \r\n", 500),
		"thanks":              "\r\nThanks, see you tomorrow!\r\n\r\nSent from my phone",
		"a scanner's footer":  "\r\nThis message was checked for viruses and found to be clean.\r\nhttps://scanner.example/about/this/message",
		"a signature":         "\r\nOK\r\n-- \r\n" + sentence + sentence,
		"only a link":         "\r\nhttps://video.example/" + strings.Repeat("watch/", 30),
		"only markup":         "Content-Type: text/html\r\n\r\n<style>" + sentence + "</style><div>" + strings.Repeat("<br>&nbsp;", 100) + "</div>",
		"only a logo":         attached("image/png", strings.Repeat("x", 5000)),
		"an empty attachment": attached("application/pdf", ""),
		"short parts":         multipart + strings.Repeat("--b\r\n\r\nSent from my phone\r\n", 9) + "--b--",
		"a bad header":        "no colon here\r\nSubject: " + sentence + "\r\nOK",
	} {
		if got, ok := Of([]byte(message)); ok || got != nil {
			t.Errorf("%s: %x", name, got)
		}
	}
}

func TestTheseDifferencesAreKept(t *testing.T) {
	for name, message := range map[string]string{
		"a link's host":        "\r\n" + sentence + "https://$.example/sale",
		"a link's path":        "Content-Type: text/html\r\n\r\n" + sentence + `<a href="https://shop.example/$">here</a>`,
		"an attachment":        attached("application/pdf", strings.Repeat("x", minAttachmentBytes)+"$"),
		"a bounced message":    attached("message/rfc822", "Subject: $\r\n\r\n"+sentence),
		"after bad base64":     "Content-Transfer-Encoding: base64\r\n\r\n" + strings.Repeat("YWJj", 50) + "!$",
		"an unknown encoding":  "Content-Transfer-Encoding: rot13\r\n\r\n" + sentence + "$",
		"an unknown charset":   "Content-Type: text/plain; charset=x\r\n\r\n" + sentence + "$",
		"a forbidden charset":  "Content-Type: text/plain; charset=iso-2022-kr\r\n\r\n" + sentence + "$",
		"undeclared Latin-1":   "\r\n" + sentence + "\xe9$",
		"no last boundary":     multipart + "--b\r\n\r\n" + sentence + "--b\r\n\r\n$",
		"no boundary at all":   multipart + sentence + "$",
		"too many parts":       multipart + strings.Repeat("--b\r\n\r\n"+sentence, maxParts) + "--b\r\n\r\n$\r\n--b--",
		"beyond the text read": "\r\n" + strings.Repeat(sentence, maxTextBytes/len(sentence)+1) + "$",
	} {
		one, _ := Of([]byte(strings.Replace(message, "$", "one", 1)))
		two, _ := Of([]byte(strings.Replace(message, "$", "two", 1)))
		if bytes.Equal(one, two) {
			t.Errorf("%s: both are %x", name, one)
		}
	}
}

func TestHostileShapesCostLittleMemory(t *testing.T) {
	const size, most = 8 << 20, 100 << 20
	fill := func(s string) string { return strings.Repeat(s, size/len(s)) }
	for name, message := range map[string]string{
		"one word":     "\r\n" + fill("a"),
		"tiny words":   "\r\n" + fill("A "),
		"links":        "\r\n" + fill("http://a/b "),
		"marks":        "\r\na" + fill("\u0301"),
		"ligatures":    "\r\n" + fill("\ufdfa"),
		"open tags":    "Content-Type: text/html\r\n\r\n" + fill("<a "),
		"nesting":      multipart + fill("--b\r\n"+multipart),
		"parts":        multipart + fill("--b\r\n\r\n"),
		"headers":      fill("a:\r\n"),
		"part headers": multipart + "--b\r\n" + fill("a:\r\n"),
	} {
		raw := []byte(message)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Of(raw)
		runtime.ReadMemStats(&after)
		allocated := after.TotalAlloc - before.TotalAlloc
		t.Logf("%s: %d MiB", name, allocated>>20)
		if allocated > most {
			t.Errorf("%s: allocated %d MiB", name, allocated>>20)
		}
	}
}

func FuzzOf(f *testing.F) {
	for _, m := range readTemplates(f, "mailings.txt") {
		f.Add(mailing(m, func(d *draft) {
			greet(d)
			reencode(d)
			d.nameInTo()
			d.charset, d.alternative, d.attachment = d.legacyCharset, true, []byte("%PDF")
		})(rand.New(rand.NewPCG(1, uint64(len(m.text))))))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, ok := Of(raw); ok != (len(got) == Size) || !ok && got != nil {
			t.Errorf("got %x, %v", got, ok)
		}
	})
}

func BenchmarkOf(b *testing.B) {
	d := newDraft(rand.New(rand.NewPCG(1, 2)), strings.Repeat(sentence+"https://shop.example/c/1f2e\n\n", 100))
	d.alternative, d.encoding = true, "quoted-printable"
	raw := d.message()
	b.SetBytes(int64(len(raw)))
	for b.Loop() {
		Of(raw)
	}
}
