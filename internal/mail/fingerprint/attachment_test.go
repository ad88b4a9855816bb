package fingerprint

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func TestNoKeyDependsOnAnAttachment(t *testing.T) {
	const terms = "Goods remain our property until payment arrives, and complaints must reach us within fourteen working days."
	with := func(letter, kind, file string) [][]byte {
		return ofWords([]byte(multipart + "--b\r\n\r\n" + letter + "\r\n--b\r\nContent-Type: " + kind +
			"\r\nContent-Disposition: attachment; filename=terms\r\n\r\n" + file + "\r\n--b--\r\n"))
	}
	want := ofWords([]byte("\r\n" + sentence))
	for _, kind := range []string{"application/pdf", "text/plain", "text/html"} {
		if got := with(sentence, kind, terms); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("an attachment of %s changes the keys from %.4x to %.4x", kind, want, got)
		}
		if share(with(sentence, kind, terms), with(punctuated, kind, terms)) {
			t.Errorf("two unrelated letters share a key, since both have one attachment of %s", kind)
		}
	}
}

func TestWhatIsAnAttachment(t *testing.T) {
	const letter, named = "--b\r\n\r\n" + sentence, "--b\r\nContent-Type: text/html; name=terms.html\r\n\r\n"
	for name, tc := range map[string]struct{ message, text string }{
		"a named file":          {multipart + letter + named + punctuated, sentence},
		"an inline file":        {multipart + letter + "--b\r\nContent-Disposition: inline; filename*0=terms\r\n\r\n" + punctuated, sentence},
		"a malformed name":      {multipart + letter + "--b\r\nContent-Disposition: Attachment; filename=a b\r\n\r\n" + punctuated, sentence},
		"an attached archive":   {multipart + letter + "--b\r\nContent-Disposition: attachment\r\nContent-Type: multipart/related; boundary=c\r\n\r\n--c\r\n\r\n" + punctuated, sentence},
		"a file in a wrapper":   {multipart + letter + "--b\r\nContent-Type: multipart/mixed; boundary=c\r\n\r\n--c\r\nContent-Type: text/html; name=terms.html\r\n\r\n" + punctuated, sentence},
		"nothing but a file":    {"Content-Disposition: attachment\r\n\r\n" + punctuated, ""},
		"a whole message":       {"Content-Disposition: attachment\r\n" + multipart + letter, sentence},
		"a letter after a logo": {multipart + "--b\r\nContent-Type: image/png\r\n\r\nAAAA\r\n" + named + sentence, sentence},
		"a letter with a name":  {multipart + named + sentence, sentence},
		"a named alternative":   {"Content-Type: multipart/alternative; boundary=b\r\n\r\n" + "--b\r\n\r\nListen, Friend!\r\n" + named + punctuated, punctuated},
	} {
		if got, want := unsigned([]byte(tc.message)), unsigned([]byte("\r\n"+tc.text)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %.4x, want %.4x", name, got, want)
		}
	}
}

func TestASloppyContentTypeHidesNoLetter(t *testing.T) {
	const parts = "\r\n\r\nThis is a multi-part message in MIME format.\r\n--=_b\r\nContent-Type: text/plain\r\n\r\n" + sentence +
		"\r\n--=_b\r\nContent-Type: application/pdf\r\nContent-Disposition: attachment\r\n\r\n" + punctuated + "\r\n--=_b--\r\n"
	want := unsigned([]byte("\r\n" + sentence))
	for _, field := range []string{`mixed; boundary="=_b" (a comment)`, `related; type=text/plain; boundary="=_b"`, `mixed; boundary==_b`, `mixed; boundary=another`, `mixed`} {
		if got := unsigned([]byte("Content-Type: multipart/" + field + parts)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %.4x, want %.4x", field, got, want)
		}
	}
	const russian = "Уважаемые коллеги, завтра утром состоится общее собрание сотрудников нашего отдела, приходите вовремя"
	encoded, _ := charmap.KOI8R.NewEncoder().String(russian)
	got, want := unsigned([]byte("Content-Type: text/plain; charset=koi8-r (Russian)\r\n\r\n"+encoded)), unsigned([]byte("\r\n"+russian))
	if len(want) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("a comment after the character set: got %.4x, want %.4x", got, want)
	}
}

func TestNoKeyDependsOnAThaiCodeOrAChineseLink(t *testing.T) {
	for _, pair := range [][2]string{
		{"๑๒๓๔๕๖๗๘๙๐๑๒", "๙๘๗๖๕๔๓๒๑๐๙๘"},
		{"https://shop.example/重置密码/alpha/apple", "https://shop.example/确认订单/omega/melon"},
	} {
		one, other := ofWords([]byte("\r\n"+pair[0]+" "+sentence)), ofWords([]byte("\r\n"+pair[1]+" "+sentence))
		if len(one) == 0 || !slices.EqualFunc(one, other, bytes.Equal) {
			t.Errorf("%q give %.4x and %.4x", pair, one, other)
		}
	}
}
