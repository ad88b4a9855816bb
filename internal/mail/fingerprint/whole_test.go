package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const byTheShop = "From: news@shop.example\r\nTo: ada@relay.example\r\n"

func linking(markup string) string {
	var icons string
	for i := range maxLinks {
		icons += fmt.Sprintf(`<a href="https://%c%c.example/shop"></a>`, 'a'+i/26, 'a'+i%26)
	}
	return byTheShop + asHTML + sentence + sentence + `<a href="https://www.shop.example/about"></a>` + icons + markup
}

func attaching(files ...string) string {
	message := byTheShop + multipart + "--b\r\n\r\n" + sentence
	for _, file := range files {
		message += "--b\r\nContent-Type: application/pdf\r\n\r\n" + file + "\r\n"
	}
	return message + "--b--\r\n"
}

func TestNoTwoMessagesWithOtherLinksOrFilesShareTheirWhole(t *testing.T) {
	large := strings.Repeat(strings.Repeat("A", 76)+"\r\n", 20_000)
	messages := []string{
		attaching(), attaching("A"), attaching("B"), attaching(large), attaching(large + "B"),
		attaching("A", "A", "A", "A", "A"), attaching("A", "A", "A", "A", "B"),
		linking(""), linking("www.thief.example"), linking("thief.example/pay"), linking("pay@thief.example"), linking("192.0.2.7/pay"),
		linking(`<form action="//thief.example">`), linking(`<base href="http://thief">`), linking(`<!--[if mso]><a href="http://thief/"><![endif]-->`),
	}
	for _, number := range []string{"$club24", "$thief24", "+1 555 0142", "+1 555 0143", "NL02ABNA0123456789", "NL02ABNA0123456798"} {
		messages = append(messages, linking(strings.Repeat(sentence, 3)+number))
	}
	for _, fields := range []string{"Reply-To: a@thief.example\r\n", "Reply-To: news@shop.example, b@thief.example\r\n", "Cc: c@thief.example\r\nReply-To: c@thief.example\r\n"} {
		messages = append(messages, fields+linking(""))
	}
	for _, link := range []string{"https://shop.example@thief.example/pay", "www.thief.example?to=@shop"} {
		messages = append(messages, "Cc: "+link+"\r\n"+linking(link))
	}
	for _, link := range []string{
		"https://www.shop.example@thief.example/", "https://www.shop.example:1@thief.example/", "https://sh\u043ep.example/", "https://a_b.thief.example/",
		"https://www.shop.example\n.thief.example/", "https&#58;//thief.example/", "https:thief.example", "http://3221225991/", "http://[2001:db8::1]/",
		"https://thief.shop.example/", "https://thiefshop.example/", "https://aa.example/thief", "https://schemas.thief.example/", "mailto:a@thief.example", "tel:+1 555",
		"https://www.shop.example/go?to=https%3A%2F%2Fthief.example",
	} {
		messages = append(messages, linking(`<a href="`+link+`"></a>`))
	}
	seen := map[string]string{}
	for _, message := range messages {
		s, end := Read([]byte(message)), message[len(message)-80:]
		if other, twice := seen[string(s.whole)]; twice || s.whole == nil || s.Spared != "" {
			t.Errorf("%q shares its whole with %q, or cannot be marked (%s)", end, other, s.Spared)
		}
		seen[string(s.whole)] = end
	}
}

func TestCopiesOfOneMessageShareTheirWhole(t *testing.T) {
	nearLimit := attaching(strings.Repeat(strings.Repeat("A", 76)+"\r\n", 13_500))
	sentTo := linking("ada@relay.example.")
	for name, pair := range map[string][2]string{
		"line ends":         {nearLimit, strings.ReplaceAll(nearLimit, "\r", "")},
		"the author's path": {linking(`<a href="https://shop.example/a">`), linking(`<a href="https://shop.example/b">`)},
		"a fold":            {linking(`<a href="https://a.example/bc">`), linking("<a href=\"https://a.example/b\r\n c\">")},
		"the recipient":     {sentTo, strings.ReplaceAll(sentTo, "ada@", "bram@")},
		"a secret":          {"\r\n" + sentence + "https://bank.example/reset/1234", "\r\n" + sentence + "https://bank.example/reset/5678"},
	} {
		if first := Read([]byte(pair[0])).whole; first == nil || !bytes.Equal(first, Read([]byte(pair[1])).whole) {
			t.Errorf("it depends on %s", name)
		}
	}
}

func TestTheWholesRecipeIsThatOfItsVersion(t *testing.T) {
	files, _ := filepath.Glob("testdata/vectors/*.eml")
	digest := sha256.New()
	for _, file := range files {
		raw, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		digest.Write(Read(raw).whole)
		if key, _ := SpamKeys(describe(raw, "")); Outdated(key) {
			t.Errorf("%x is outdated", key)
		}
	}
	digest.Write(Read([]byte(linking("www.a.example"))).whole)
	if want := fmt.Sprintf(".%.4x", digest.Sum(nil)); !strings.HasSuffix(WholeVersion, want) {
		t.Errorf("the recipe has changed; if that was meant, end WholeVersion in %q, and give the step in CHANGELOG.md", want)
	}
}

func TestWhatIsShownDecidesWhetherMailIsSpared(t *testing.T) {
	const note, logo = "can we move the rehearsal to the small hall next week", `<img src="https://shop.example/logo.png">`
	long := strings.Repeat(sentence, 7)
	for message, spared := range map[string]bool{
		asHTML + sentence + `<div style="visibility:hidden"><p>` + note:                                           false,
		asHTML + sentence + `<div style="visibility:hidden"><p style="visibility:visible">` + note:                true,
		asHTML + sentence + `<div style="display:none;display:block">` + note:                                     true,
		asHTML + `<style>p {visibility:visible}</style>` + sentence + `<div style="visibility:hidden"><p>` + note: true,
		"In-Reply-To: <1@a.example>\r\nSubject: 回复：你好\r\n\r\n" + sentence:                                         true,

		asHTML + logo + long: false,
		asHTML + `<a href="https://shop.example/">View online</a>` + long:           false,
		asHTML + `<a href="https://shop.example/">https://shop.example/</a>` + long: true,
		asHTML + logo + sentence:                      true,
		asHTML + logo + long + "Il est confidentiel.": true,
	} {
		if why := Read([]byte(message)).Spared; (why != "") != spared {
			t.Errorf("%q: spared: %q", strings.ReplaceAll(message, sentence, "."), why)
		}
	}
}

func TestMailThatWasNotAllReadIsKnownByItsBytes(t *testing.T) {
	const unread = "Subject: Walks\r\n\r\n" + sentence + "\r\nRef: 0123456789abcdef0123456789abcdef01234567\r\n"
	first := Read([]byte(unread))
	if first.copies != nil || first.whole == nil {
		t.Fatalf("it has the copy digests %x, and the whole %x", first.copies, first.whole)
	}
	for message, same := range map[string]bool{
		"Received: by mx\n" + strings.ReplaceAll(unread, "\r", ""): true,
		strings.Replace(unread, "Walks", "[SPAM] Walks", 1):        true,
		strings.Replace(unread, "Walks", "Talks", 1):               false,
		strings.Replace(unread, "0123", "0124", 1):                 false,
	} {
		if (string(Read([]byte(message)).whole) == string(first.whole)) != same {
			t.Errorf("%q: want %v", message, same)
		}
	}
}
