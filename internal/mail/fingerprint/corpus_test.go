package fingerprint

// This file makes messages from the texts in testdata.

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"html"
	"math/rand/v2"
	"mime/quotedprintable"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

type template struct{ title, text string }

func readTemplates(t testing.TB, file string) (templates []template) {
	text, err := os.ReadFile("testdata/" + file)
	if err != nil {
		t.Fatal(err)
	}
	for _, section := range strings.Split(string(text), "\n== ")[1:] {
		title, text, _ := strings.Cut(section, "\n")
		templates = append(templates, template{title, text})
	}
	return templates
}

// draft is a message before it is encoded.
type draft struct {
	*rand.Rand
	address string

	header, text      string
	charset, encoding string
	// legacyCharset is another that can carry the text.
	legacyCharset     string
	html, alternative bool
	attachment        []byte
}

func newDraft(random *rand.Rand, text string) *draft {
	d := &draft{Rand: random, text: text, charset: "utf-8", encoding: "8bit"}
	d.address = d.token(6, "abcdefghijklmnopqrstuvwxyz") + "@relay.example"
	return d
}

func (d *draft) token(length int, alphabet string) string {
	token := make([]byte, length)
	for i := range token {
		token[i] = alphabet[d.IntN(len(alphabet))]
	}
	return string(token)
}

func (d *draft) opaque() string {
	return d.token(24, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-")
}

func (d *draft) digits(n int) string { return d.token(n, "0123456789") }

func (d *draft) wrap(width int) {
	var out strings.Builder
	for line := range strings.Lines(d.text) {
		column := 0
		for word := range strings.FieldsSeq(line) {
			if column += 1 + len(word); column > width {
				out.WriteString("\n")
				column = len(word)
			}
			out.WriteString(word + " ")
		}
		out.WriteString("\n")
	}
	d.text = out.String()
}

// page has markup of its own each time: a class, a comment and a tracking pixel.
func (d *draft) page() string {
	text := html.EscapeString(d.text)
	return fmt.Sprintf(`<html><head><style>.c%[1]s{color:red}</style></head><body><!-- %[2]s --><p class=c%[1]s>%[3]s</p><img src="https://t.example/%[2]s.gif"></body></html>`,
		d.digits(4), d.opaque(), strings.ReplaceAll(text, "\n\n", "</p><p>"))
}

func (d *draft) part(kind, text string) string {
	charset, _ := htmlindex.Get(d.charset)
	text, _ = encoding.HTMLEscapeUnsupported(charset.NewEncoder()).String(strings.ReplaceAll(text, "\n", "\r\n"))
	var body bytes.Buffer
	switch d.encoding {
	case "base64":
		body.WriteString(inLines([]byte(text), 4*(15+d.IntN(5))))
	case "quoted-printable":
		w := quotedprintable.NewWriter(&body)
		w.Write([]byte(text))
		w.Close()
	default:
		body.WriteString(text)
	}
	return fmt.Sprintf("Content-Type: %s; charset=%s\r\nContent-Transfer-Encoding: %s\r\n\r\n%s", kind, d.charset, d.encoding, &body)
}

func inLines(data []byte, width int) string {
	return string(bytes.Join(slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, data), width)), []byte("\r\n")))
}

func (d *draft) multipart(kind string, parts ...string) string {
	boundary := d.opaque()
	return fmt.Sprintf("Content-Type: multipart/%s; boundary=\"%[2]s\"\r\n\r\nA preamble.\r\n--%[2]s\r\n%s\r\n--%[2]s--\r\n",
		kind, boundary, strings.Join(parts, "\r\n--"+boundary+"\r\n"))
}

func (d *draft) message() []byte {
	body := d.part("text/plain", d.text)
	if d.alternative {
		body = d.multipart("alternative", body, d.part("text/html", d.page()))
	} else if d.html {
		body = d.part("text/html", d.page())
	}
	if d.attachment != nil {
		body = d.multipart("mixed", body, fmt.Sprintf("Content-Type: application/pdf; name=%s.pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n%s",
			d.digits(6), inLines(d.attachment, 4*(15+d.IntN(5)))))
	}
	return fmt.Appendf(nil, "From: sender@shop.example\r\nTo: %s\r\n%s%s", d.address, d.header, body)
}
