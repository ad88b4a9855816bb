package fingerprint

// With -v, these tests print the tables of journal/fingerprints.md.

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"
)

const copies = 100

// commonest returns how many of the messages share the commonest fingerprint.
func commonest(messages func(*rand.Rand) []byte) (most int) {
	random, seen := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range copies {
		if name, ok := Of(messages(random)); ok {
			seen[string(name)]++
			most = max(most, seen[string(name)])
		}
	}
	return most
}

func pick(d *draft, options ...string) string { return options[d.IntN(len(options))] }

func link(d *draft, target string) { d.text = strings.ReplaceAll(d.text, "$LINK", target) }

func reencode(d *draft) { d.encoding = pick(d, "8bit", "base64", "quoted-printable") }

func greet(d *draft) {
	d.text = fmt.Sprintf("%s %s,\n\n%s", d.greeting, pick(d, d.first, d.first+" "+d.last, "Mr. "+d.last, d.address), d.text)
}

func sentTo(d *draft) {
	d.text += fmt.Sprintf("\nThis was sent to %s. To stop: https://shop.example/unsubscribe?e=%[1]s", d.address)
}

func track(d *draft) { link(d, "https://shop.example/c/"+d.opaque()+"/sale?u="+d.digits(8)) }

// changes are ways in which the copies of a mailing differ. A mailing survives
// one if nine copies in ten have one fingerprint. `lost` names those that do not.
var changes = []struct {
	name   string
	change func(*draft)
	lost   string
}{
	{"headers", func(d *draft) { d.header = "Subject: " + d.opaque() + "\r\nMessage-ID: <" + d.opaque() + ">\r\n" }, ""},
	{"transfer encoding", reencode, ""},
	{"character set", func(d *draft) { d.charset = pick(d, "utf-8", d.legacyCharset) }, ""},
	{"Unicode form, unseen characters", func(d *draft) {
		d.text = pick(d, d.text, norm.NFD.String(d.text), strings.ReplaceAll(d.text, "e", "e\u200b"))
	}, ""},
	{"wrapping", func(d *draft) { d.wrap(40 + d.IntN(40)) }, ""},
	{"markup, tracking pixel", func(d *draft) { d.html = true }, ""},
	{"boundaries, file names", func(d *draft) { d.alternative, d.attachment = true, bytes.Repeat([]byte("%PDF"), 500) }, ""},
	{"greeting", greet, ""},
	{"recipient's address", sentTo, ""},
	{"name in the text and in To", func(d *draft) { d.nameInTo(); d.text += " See you soon, " + d.first + "!" }, ""},
	{"tracked links", track, "phishing"},
	{"all of these", func(d *draft) {
		for _, change := range []func(*draft){reencode, greet, sentTo, track, (*draft).nameInTo} {
			change(d)
		}
		d.alternative = true
	}, "phishing"},
	{"name in the text only", func(d *draft) { d.text += " See you soon, " + d.first + "!" }, "all"},
	{"a number of its own", func(d *draft) { d.text += "\nRef. " + d.digits(6) }, "all"},
	{"random words", func(d *draft) { d.text += "\n" + d.opaque() }, "all"},
}

func mailing(m template, change func(*draft)) func(*rand.Rand) []byte {
	return func(random *rand.Rand) []byte {
		d, about := newDraft(random, m.text), strings.Fields(m.title)
		d.legacyCharset, d.greeting = about[1], about[2]
		if change(d); strings.Contains(d.text, "LINK") {
			link(d, "https://shop.example/sale")
		}
		return d.message()
	}
}

func TestWhatAMailingSurvives(t *testing.T) {
	mailings := readTemplates(t, "mailings.txt")
	for _, c := range changes {
		var lost []string
		together := 0
		for _, m := range mailings {
			most := commonest(mailing(m, c.change))
			if together += most; most < copies*9/10 {
				lost = append(lost, strings.Fields(m.title)[0])
			}
		}
		if len(lost) == len(mailings) {
			lost = []string{"all"}
		}
		t.Logf("%-32s %4d of %d copies", c.name, together, copies*len(mailings))
		if got := strings.Join(lost, " "); got != c.lost {
			t.Errorf("%s: lost %q, want %q", c.name, got, c.lost)
		}
	}
}

func personal(m template, header string) func(*rand.Rand) []byte {
	return func(random *rand.Rand) []byte {
		d := newDraft(random, m.text)
		d.text = strings.NewReplacer(
			"$NAME", d.first, "$ADDRESS", d.address, "$DIGITS", d.digits(8), "$CODE", d.token(6, "ABCDEFGHJKLMNPQRSTUVWXYZ23456789"),
			"$TOKEN", d.opaque(), "$LINK", "https://shop.example", "$WRAPPED", "https://click.service.example/ls/click?upn="+d.opaque(),
		).Replace(d.text)
		d.nameInTo()
		d.header, d.html = header, d.IntN(2) == 0
		return d.message()
	}
}

func TestWhichPersonalMailMerges(t *testing.T) {
	const nothingOfItsOwn = "a notice with nothing of its own"
	for header, want := range map[string][]string{
		"":                                   {"a password in Polish, wrapped", "an appointment", nothingOfItsOwn},
		"Auto-Submitted: auto-generated\r\n": {nothingOfItsOwn},
	} {
		var merged []string
		for _, m := range readTemplates(t, "personal.txt") {
			if commonest(personal(m, header)) > 1 {
				merged = append(merged, m.title)
			}
		}
		t.Logf("with the header %q, these merge: %q", header, merged)
		if !slices.Equal(merged, want) {
			t.Errorf("want %q", want)
		}
	}
}

func TestOneWordMakesAnotherMessage(t *testing.T) {
	seen := map[string]string{}
	for _, m := range readTemplates(t, "mailings.txt") {
		words := strings.Fields(m.text)
		for i := range words {
			text := strings.Join(slices.Replace(slices.Clone(words), i, i+1, "zebra"), " ")
			name, ok := Of(mailing(template{m.title, text}, greet)(rand.New(rand.NewPCG(1, 2))))
			if other, merged := seen[string(name)]; merged && ok {
				t.Errorf("one fingerprint for\n%s\n%s", text, other)
			}
			seen[string(name)] = text
		}
	}
	t.Logf("%d texts", len(seen))
}
