package fingerprint

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"tallyfold.org/tallyfold/internal/knownbug"
)

const copies = 30

func pick(d *draft, options ...string) string { return options[d.IntN(len(options))] }

// mailing returns a copy of a text, with a change made to it.
func mailing(m template, random *rand.Rand, change func(*draft)) []byte {
	d := newDraft(random, m.text)
	d.legacyCharset = strings.Fields(m.title)[1]
	change(d)
	d.text = strings.ReplaceAll(d.text, "$LINK", "https://shop.example/sale")
	return d.message()
}

func TestTheseChangesLeaveEveryKeyAsItWas(t *testing.T) {
	for name, change := range map[string]func(*draft){
		"headers":           func(d *draft) { d.header = "Subject: " + d.opaque() + "\r\n" },
		"transfer encoding": func(d *draft) { d.encoding = pick(d, "8bit", "base64", "quoted-printable") },
		"character set":     func(d *draft) { d.charset = pick(d, "utf-8", d.legacyCharset) },
		"Unicode form": func(d *draft) {
			d.text = pick(d, d.text, norm.NFD.String(d.text), strings.NewReplacer("e", "e\u200b", "o", "ｏ", "a", "𝐚").Replace(d.text))
		},
		"wrapping":    func(d *draft) { d.wrap(40 + d.IntN(40)) },
		"markup":      func(d *draft) { d.alternative = d.IntN(2) == 0 },
		"attachments": func(d *draft) { d.attachment = []byte(d.opaque()) },
		"gibberish":   func(d *draft) { d.text = d.token(6, "bcdfghjklmnpqrstvwxz") + " " + d.text },
		"addresses":   func(d *draft) { d.text = d.address + " " + d.text },
		"filler":      func(d *draft) { d.text = strings.Repeat(pick(d, "apple ", "river "), d.IntN(2)*100) + ". " + d.text },
		"filler of several words, at either end": func(d *draft) {
			filler := func() string {
				return strings.Repeat(pick(d, "apple, river. ", "lemon tiger meadow velvet pebble harbour "), d.IntN(3)*300)
			}
			d.text = filler() + d.text + " " + filler()
		},
		"links": func(d *draft) {
			letters := d.token(6, "abcdefghijklmnopqrstuvwxyz")
			link := pick(d, "https://shop.example/?u="+d.opaque(), "www."+letters+".example", "go.example/"+letters, "(http://"+letters+")")
			d.text = strings.ReplaceAll(d.text, "$LINK", link)
		},
		"one-time codes": func(d *draft) {
			code := pick(d, d.digits(6), d.digits(3)+" "+d.digits(3), "G-"+d.digits(6), d.token(6, "ABCDEFGHJKLMNPQRSTUVWXYZ23"), "４９３８")
			d.text = "Your code is " + code + ". " + d.text
		},
	} {
		for _, m := range readTemplates(t, "mailings.txt") {
			random := rand.New(rand.NewPCG(1, 2))
			want := ofWords(mailing(m, random, change))
			for range copies {
				raw := mailing(m, random, change)
				if got := ofWords(raw); unsigned(raw) == nil || !slices.EqualFunc(got, want, bytes.Equal) {
					t.Errorf("%s: the keys change, or there are none, in\n%s", name, raw)
					break
				}
			}
		}
	}
}

func TestMostNearCopiesShareAKey(t *testing.T) {
	random, shared, all := rand.New(rand.NewPCG(1, 2)), 0, 0
	for _, m := range readTemplates(t, "mailings.txt") {
		original := reported(mailing(m, random, func(*draft) {}))
		for range copies {
			near := mailing(m, random, func(d *draft) { d.text += d.token(6, "abcdefghijklmnopqrstuvwxyz") })
			if all++; share(original, sought(near)) {
				shared++
			}
		}
	}
	if shared < all*8/10 {
		t.Errorf("%d of %d copies of short texts, with a word added, share a key with the original", shared, all)
	}
}

func TestDifferentTextsShareNone(t *testing.T) {
	owners := map[string]string{}
	for _, m := range readTemplates(t, "mailings.txt") {
		// They all have the plain markup of mail that is typed by hand.
		for _, key := range sought(mailing(m, rand.New(rand.NewPCG(1, 2)), func(d *draft) { d.html = true })) {
			if other, ok := owners[string(key)]; ok {
				t.Errorf("%s shares a key with %s", m.title, other)
			}
			owners[string(key)] = m.title
		}
	}
}

func TestAKeyOutlastsWordsPutInFront(t *testing.T) {
	d := newDraft(rand.New(rand.NewPCG(1, 2)), "")
	salad := ""
	for range 100 {
		salad += d.token(1, "bcdfgklmnprst") + d.token(2, "aeiou") + d.token(2, "bcdfgklmnprst") + pick(d, "a ", "o, ")
	}
	// Above the table, or above a shorter text, the words could be a letter, and the rest its signature.
	long := madeUp(40, latinWord)
	for name, format := range map[string]string{
		"layout": asHTML + strings.Replace(designedPage, "<h1>", "<p>%s</p><h1>", 1), "repeated words": "\r\n%s" + long[0] + repetitive + long[1],
	} {
		if !share(reported(fmt.Appendf(nil, format, "")), sought(fmt.Appendf(nil, format, salad))) {
			t.Errorf("the key of its %s was lost", name)
		}
	}
}

// Every letter in Japanese has these phrases, and often twice.
func TestStockPhrasesDoNotJoinTextsWithoutSpaces(t *testing.T) {
	const stock = "いつもありがとうございます。"
	one := "\r\n" + stock + "来週の会議は火曜日の午後に変更になりました。資料は前日までに共有します。" + stock
	other := "\r\n" + stock + "ご注文の商品を本日発送いたしました。到着まで三日ほどお待ち下さい。" + stock
	if keys := unsigned([]byte(one)); len(keys) != 1 || share(keys, unsigned([]byte(other))) {
		t.Errorf("got %x and %x", keys, unsigned([]byte(other)))
	}
}

// The recipe is public, so whatever rule tells filler from text, a spammer can write filler that passes it.
func TestAKeyOutlastsWordsThatAreAddedTwice(t *testing.T) {
	if knownbug.Open(t, "N69", `texts keep no key`) {
		return
	}
	random, lost := rand.New(rand.NewPCG(1, 2)), 0
	for _, m := range readTemplates(t, "mailings.txt") {
		padded := mailing(m, random, func(d *draft) {
			salad := ""
			for range 50 {
				salad += d.token(1, "bcdfgklmnprst") + d.token(2, "aeiou") + d.token(2, "bcdfgklmnprst") + "a "
			}
			d.text = salad + salad + d.text
		})
		if !share(reported(mailing(m, random, func(*draft) {})), sought(padded)) {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d texts keep no key", lost)
	}
}

// Each is also the form of a banner or a disclaimer, beside notes that differ in one word.
func TestAMailMergesNameApartFromItsTextLeavesAKey(t *testing.T) {
	text := madeUp(150, latinWord)[0]
	for name, form := range map[string]string{
		"above a rule":    asHTML + "<p>Dear $,</p><hr>" + text,
		"below one":       "\r\n" + text + "\r\n----------\r\nThis message was sent to $.",
		"in a plain stub": alternatives("Hello $, your email client cannot display HTML.", text),
	} {
		if joined(t, form, "Anna", "Peter") == 0 {
			t.Errorf("with a name %s, two copies share no key", name)
		}
	}
}

// These are the targets of docs/keys.md. A short text with words around it is also a letter with a signature or a banner.
func TestEditedCopiesMeetTheTargets(t *testing.T) {
	if knownbug.Open(t, "M88", `keep a key, want`) {
		return
	}
	paddings := madeUp(100, latinWord)
	for name, tc := range map[string]struct {
		edit    func(*draft)
		percent int
	}{
		"100 words in front": {func(d *draft) { d.text = pick(d, paddings...) + d.text }, 80},
		"100 words behind":   {func(d *draft) { d.text += pick(d, paddings...) }, 80},
		"5% of words replaced": {func(d *draft) {
			words := strings.Fields(d.text)
			for _, i := range d.Perm(len(words))[:(len(words)+19)/20] {
				words[i] = latinWord(d)
			}
			d.text = strings.Join(words, " ")
		}, 90},
	} {
		random, kept, all := rand.New(rand.NewPCG(1, 2)), 0, 0
		for _, m := range readTemplates(t, "mailings.txt") {
			original := reported(mailing(m, random, func(*draft) {}))
			for range copies {
				if all++; share(original, sought(mailing(m, random, tc.edit))) {
					kept++
				}
			}
		}
		if 100*kept < tc.percent*all {
			t.Errorf("with %s, %d%% of copies keep a key, want %d%%", name, 100*kept/all, tc.percent)
		}
	}
}
