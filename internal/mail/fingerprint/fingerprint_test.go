package fingerprint

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

const (
	sentence   = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price.\r\n"
	punctuated = `Listen! It's true: gold, silver, (and more) for free? Yes; we say "free" - and mean it. Hurry, friend, now!`
	repetitive = sentence + "Genuine watches, genuine prices: order before midnight, because every order after midnight pays warehouse prices."

	designedPage = `<table width="600"><tr><td align="center"><img src="a.png"><h1>Sale</h1><a href="b"><b>Buy</b></a></td></tr></table>`

	asHTML    = "Content-Type: text/html\r\n\r\n"
	multipart = "Content-Type: multipart/mixed; boundary=b\r\n\r\n"
)

func describe(raw []byte, signer string) client.Message {
	m := client.Message{From: "ada@" + signer, Aligned: signer != ""}
	Read(raw).Describe(&m)
	return m
}

func fingerprints(keys []client.Key) (all [][]byte) {
	for _, key := range keys {
		all = append(all, key.Fingerprint)
	}
	return all
}

// unsigned returns the copy key, even if the message is spared.
func unsigned(raw []byte) [][]byte { return fingerprints(describe(raw, "").Keys) }

// reported returns the keys that a relay with no stock reports, and sought those that it looks up.
func reported(raw []byte) (keys [][]byte) {
	m := describe(raw, "")
	if !m.Spared {
		keys = fingerprints(m.Keys)
	}
	for _, t := range m.Traits {
		if t.Report {
			keys = append(keys, ScopeOf(m).Reported(t))
		}
	}
	return keys
}

// sought leaves out those of links, which never score by themselves.
func sought(raw []byte) [][]byte {
	m := describe(raw, "")
	keys := fingerprints(m.Keys)
	for _, t := range m.Traits {
		if t.Kind != client.Link {
			keys = append(keys, ScopeOf(m).Sought(t)...)
		}
	}
	return keys
}

// ofWords returns the copy key, and every key of the passages.
func ofWords(raw []byte) [][]byte {
	m := describe(raw, "")
	keys := fingerprints(m.Keys)
	for _, t := range m.Traits {
		if t.Kind == client.Passage {
			keys = append(keys, ScopeOf(m).Sought(t)...)
		}
	}
	return keys
}

func share(a, b [][]byte) bool {
	return slices.ContainsFunc(a, func(key []byte) bool {
		return slices.ContainsFunc(b, func(other []byte) bool { return bytes.Equal(key, other) })
	})
}

func attached(kind, contents string) string {
	return multipart + "--b\r\nContent-Type: " + kind + "\r\n\r\n" + contents + "\r\n--b--\r\n"
}

func TestScopes(t *testing.T) {
	copyOf := func(link, signer string, familiar bool) [][]byte {
		page := asHTML + strings.Repeat(sentence, 100) + `<a href="https://` + link + `/">`
		m := describe([]byte(page), signer)
		if familiar {
			return fingerprints(m.FamiliarKeys)
		}
		return fingerprints(m.Keys)
	}
	newsletter, familiar := copyOf("WWW.Club.example", "news.club.example", false), copyOf("club.example", "news.club.example", true)
	for name, tc := range map[string]struct {
		one, other [][]byte
		together   bool
	}{
		"an unsigned clone":               {newsletter, copyOf("club.example", "", false), false},
		"a signed clone":                  {newsletter, copyOf("club.example", "new.example", false), false},
		"a relinked clone, of a stranger": {newsletter, copyOf("new.example", "new.example", false), true},
		"a relinked clone, of a familiar": {familiar, copyOf("new.example", "new.example", false), false},
		"a familiar cloner":               {familiar, copyOf("new.example", "new.example", true), false},
		"one text from many domains":      {copyOf("shop.example", "a.example", false), copyOf("shop.example", "b.example", false), true},
		"each linking to itself":          {copyOf("a.example", "a.example", false), copyOf("b.example", "b.example", false), true},
		"many familiar subdomains":        {copyOf("shop.example", "a.new.example", true), copyOf("shop.example", "b.new.example", true), true},
	} {
		if share(tc.one, tc.other) != tc.together {
			t.Errorf("%s: want counted together to be %v", name, tc.together)
		}
	}
}

func TestNearlyEmptyMailHasNoKey(t *testing.T) {
	for name, message := range map[string]string{
		"nothing":            "",
		"only a header":      "Subject: " + sentence,
		"blank lines":        "\r\n" + strings.Repeat(" \r\n", 500),
		"thanks":             "\r\nThanks, see you tomorrow!\r\n\r\nSent from my phone",
		"a signature":        "\r\nOK\r\n-- \r\n" + sentence,
		"a quotation":        "\r\nOK\r\n> " + sentence,
		"only a link":        "\r\nhttps://video.example/" + strings.Repeat("watch/", 30),
		"only markup":        asHTML + "<style>" + sentence + "</style><div>" + strings.Repeat("<br>&nbsp;", 100) + "</div>",
		"only an attachment": attached("application/pdf", sentence),
		"short parts":        multipart + strings.Repeat("--b\r\n\r\nSent from my phone\r\n", 9) + "--b--",
		"a bad header":       "no colon here\r\nSubject: " + sentence + "\r\nOK",
	} {
		if canBeMarked(message) {
			t.Errorf("%s: %x", name, unsigned([]byte(message)))
		}
	}
}

func TestTheTextIsFound(t *testing.T) {
	want := unsigned([]byte("\r\n" + sentence))
	for name, message := range map[string]string{
		"an unknown encoding":   "Content-Transfer-Encoding: rot13\r\n\r\n" + sentence,
		"stray bytes in base64": "Content-Transfer-Encoding: base64\r\n\r\n!" + base64.StdEncoding.EncodeToString([]byte(sentence)),
		"an unknown charset":    "Content-Type: text/plain; charset=x\r\n\r\n" + sentence,
		"a forbidden charset":   "Content-Type: text/plain; charset=iso-2022-kr\r\n\r\n" + sentence,
		"a bad header":          "no colon here\r\n\r\n" + sentence,
		"no last boundary":      multipart + "--b\r\n\r\n" + sentence,
		"no boundary at all":    multipart + sentence,
		"a plain alternative":   alternatives("Dear Anna, "+sentence, sentence),
		"after a large picture": multipart + "--b\r\nContent-Type: image/png\r\n\r\n" + strings.Repeat("AAAA\r\n", maxFramingBytes) + "--b\r\n\r\n" + sentence,
		"hidden words":          asHTML + `<div style="DISPLAY: none !important"><div>a</div>` + punctuated + "</div>" + sentence,
		"a hidden picture":      asHTML + `<img style="display:none">` + sentence,
		"markup inside a word":  asHTML + strings.ReplaceAll(sentence, "a", "<!-- b --><xyz>&#97;"),
	} {
		if got := unsigned([]byte(message)); len(got) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %x, want %x", name, got, want)
		}
	}
}

// The words that are added could be a letter under a banner.
func TestASignatureOrAQuotationLeavesALongLetterItsHints(t *testing.T) {
	letter := "\r\n" + madeUp(100, latinWord)[0] + "\r\n"
	for _, start := range []string{"-- \r\n", "> "} {
		longer := []byte(letter + start + punctuated)
		if share(unsigned(longer), unsigned([]byte(letter))) || !share(sought(longer), reported([]byte(letter))) {
			t.Errorf("after %q it has the letter's copy key, or none of its traits", start)
		}
	}
}

// hostile returns messages of the greatest size that the milter takes.
func hostile() map[string]func() []byte {
	fill := func(start, repeated string) func() []byte {
		return func() []byte { return []byte(start + strings.Repeat(repeated, 32<<20/len(repeated))) }
	}
	return map[string]func() []byte{
		"one word":         fill("\r\n", "a"),
		"tiny words":       fill("\r\n", "A "),
		"links":            fill("\r\n", "http://a/b "),
		"accents":          fill("\r\na", "\u0301"),
		"ligatures":        fill("\r\n", "\ufdfa"),
		"open tags":        fill(asHTML, "<a "),
		"elements":         fill(asHTML, "<b style=A:b>"),
		"styles":           fill(asHTML, "<b style="+strings.Repeat(":;", 1000)+">"),
		"nesting":          fill(multipart, "--b\r\n"+multipart),
		"false boundaries": fill(nesting(""), "\r\n--"),
		"near boundaries":  fill(nesting(""), "\r\n--0x"),
		"soft breaks":      fill(quotedPrintable, "=\n"),
		"unspaced filler":  fill("\r\n", "㌔"),
		"parts":            fill(multipart, "--b\r\n"+asHTML),
		"headers":          fill("", "a:\r\n"),
		"no boundary":      fill(multipart, "--"+strings.Repeat("a", 70)+"\r\n"),
		"unspaced links":   fill("\r\n", "a.b文/"),
		"part headers":     fill(multipart+"--b\r\n", "a:\r\n"),
		"long boundaries":  fill(nesting(strings.Repeat("a", 68)), "\r\n-x"),
		"a long type":      fill("Content-Type: multipart/a;"+strings.Repeat("b ", 120<<10)+"\r\n\r\n", "a"),
		"angle brackets":   fill(asHTML, "<"),
		"long types":       fill(multipart, "--b\r\nContent-Type: a/b"+strings.Repeat(";a=\"", 250)+"\r\n\r\n"),
		"stray lines":      fill(multipart+"--b\r\n", "a\r\n"),
		"raw bytes":        fill(quotedPrintable, "\xff"),
		"padding":          fill("Content-Transfer-Encoding: base64\r\n\r\n", "YQ=!"),
		"UTF-7":            fill(labelled("utf-7", "+"), "BDwEOARA"),
		"numbers": func() []byte {
			return []byte(multipart + strings.Repeat("--b\r\n\r\n"+strings.Repeat(strings.Repeat("文.", 60)+"1234 ", 64)+"\r\n", 8))
		},
		"cues": func() []byte {
			return []byte("Subject: " + strings.Repeat("文 ", 250) + "\r\n\r\n" + strings.Repeat("1234 ", 80_000))
		},
		"files":    fill(multipart, "--b\r\nContent-Type: a/b\r\n\r\n"+strings.Repeat("a\n", 500_000)),
		"stops":    fill("\r\n", "/,文"),
		"Cyrillic": fill("\r\n", "й"),
		"a mixture": fill(strings.Repeat("a:\r\n", 20_000)+multipart+"--b\r\n"+quotedPrintable+strings.Repeat("=\n", 200_000)+
			"\r\n--b\r\n\r\n"+strings.Repeat("й", 100_000)+"\r\n--b\r\n"+asHTML, "\u0301"),
	}
}

const quotedPrintable = "Content-Transfer-Encoding: quoted-printable\r\n\r\n"

// nesting begins a picture that is as deep in parts as can be.
func nesting(boundary string) (start string) {
	for depth := range maxDepth {
		start += fmt.Sprintf("Content-Type: multipart/mixed; boundary=%s%d\r\n\r\n--%[1]s%[2]d\r\n", boundary, depth)
	}
	return start + "Content-Type: image/png\r\n\r\n"
}

// Each kind of padding here is over half of the work that a message may cause. So after any two, nothing may be read.
func TestEveryKindOfWorkCountsAgainstOneLimit(t *testing.T) {
	deep := "Content-Type: image/png\r\n\r\n" + strings.Repeat("AAAAAAAA", 250<<10)
	for depth := range maxDepth - 1 {
		deep = fmt.Sprintf("Content-Type: multipart/mixed; boundary=%d\r\n\r\n--%[1]d\r\n%s\r\n--%[1]d--", depth, deep)
	}
	paddings := map[string]string{
		"fields":      strings.Repeat("a:\r\n", 55<<10),
		"nesting":     deep,
		"soft breaks": quotedPrintable + strings.Repeat("=\n", 450<<10),
		"plain text":  "\r\n" + strings.Repeat("1 ", 150<<10),
		"HTML":        asHTML + strings.Repeat("<b>", 100<<10),
	}
	isRead := func(parts ...string) bool {
		return unsigned([]byte(multipart+"--b\r\n"+strings.Join(append(parts, "\r\n"+sentence), "\r\n--b\r\n"))) != nil
	}
	for one, first := range paddings {
		if !isRead(first) {
			t.Errorf("%s alone hides a letter", one)
		}
		for other, second := range paddings {
			if isRead(first, second) {
				t.Errorf("it read on after %s and %s", one, other)
			}
		}
	}
	if unsigned([]byte(strings.Repeat("a\n", 3<<20)+"\n"+sentence)) != nil {
		t.Error("it read on after three million lines of header")
	}
}

func TestHostileShapesCostLittleMemory(t *testing.T) {
	const mostBytes = 64 << 20
	for name, build := range hostile() {
		raw := build()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Read(raw)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > mostBytes {
			t.Errorf("%s: allocated %d MiB", name, allocated>>20)
		}
	}
}

// Each took several times as long as any other shape, since all of it was read.
func TestWhatYieldsNoTextIsReadOnlySoFar(t *testing.T) {
	for name, tc := range map[string]struct {
		start, filler, end string
		few, many          int
	}{
		"soft breaks":     {quotedPrintable, "=\n", "", 100_000, 1 << 20},
		"unspaced filler": {"\r\n", "キロ", "\r\n", 10_000, 50_000},
		"near boundaries": {multipart + "--b\r\nContent-Type: image/png\r\n\r\n", "--bx\r\n", "--b\r\n\r\n", 5000, 20_000},
	} {
		for count, isRead := range map[int]bool{tc.few: true, tc.many: false} {
			if got := unsigned([]byte(tc.start + strings.Repeat(tc.filler, count) + tc.end + sentence)); (got != nil) != isRead {
				t.Errorf("after %d %s the keys are %.4x", count, name, got)
			}
		}
	}
}

func BenchmarkHostile(b *testing.B) {
	for name, build := range hostile() {
		b.Run(name, func(b *testing.B) {
			raw := build()
			b.ReportAllocs()
			for b.Loop() {
				Read(raw)
			}
		})
	}
}

func FuzzRead(f *testing.F) {
	for i, m := range readTemplates(f, "mailings.txt") {
		f.Add(mailing(m, rand.New(rand.NewPCG(1, uint64(i))), func(d *draft) {
			d.encoding = pick(d, "8bit", "base64", "quoted-printable")
			d.charset, d.alternative, d.attachment = d.legacyCharset, true, []byte("%PDF")
		}))
	}
	f.Add([]byte(asHTML + `<div style="opacity:0">a</div>` + designedPage + punctuated))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m := describe(raw, "")
		if err := CheckTraits(m.Traits); err != nil || len(m.Keys) > 1 && !m.Spared {
			t.Errorf("got %+v: %v", m, err)
		}
		if keys := sought(raw); slices.ContainsFunc(keys, func(key []byte) bool { return len(key) != Size }) {
			t.Errorf("got %x", keys)
		}
	})
}

// Whatever a text is, its keys must not depend on its digits.
func FuzzDigitsAreHidden(f *testing.F) {
	f.Add(sentence + "Code:$. " + punctuated)
	f.Add("您的验证码是$，请勿泄露给任何其他人")
	f.Fuzz(func(t *testing.T, text string) {
		one, other := strings.ReplaceAll(text, "$", "493817"), strings.ReplaceAll(text, "$", "002655")
		if !slices.EqualFunc(unsigned([]byte("\r\n"+one)), unsigned([]byte("\r\n"+other)), bytes.Equal) {
			t.Error("the keys differ")
		}
	})
}
