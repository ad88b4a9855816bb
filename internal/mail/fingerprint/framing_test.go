package fingerprint

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
)

const preamble = "This message is in MIME format. Since your mail reader does not understand\r\nthis format, some or all of this message may not be legible.\r\n\r\n"

func inBase64Part(text string) string {
	return "MIME-Version: 1.0\r\nContent-Type: text/plain\r\nContent-Transfer-Encoding: base64\r\n\r\n" + base64.StdEncoding.EncodeToString([]byte(text))
}

// withFile is a body of a letter and an attachment.
func withFile(text string, fileLines int) string {
	return preamble + "--=_b\r\n" + inBase64Part(text) + "\r\n--=_b\r\nMIME-Version: 1.0\r\nContent-Type: application/pdf\r\nContent-Disposition: attachment\r\n\r\n" +
		strings.Repeat("AAAA\r\n", fileLines) + "--=_b--\r\n"
}

var sloppyHeaders = []string{
	"Content-Type: multipart/mixed; boundary='=_b'\r\n", "Content-Type: multipart/mixed; boundary=\"=_b\r\n", "Content-Type: multipart/mixed\r\n",
	"no colon here\r\nContent-Type: multipart/mixed;\r\n boundary=\"=_b\"\r\n", "no colon here\r\n", "", "Content-Type: text/plain\r\n", "Content-Type: text/html\r\n",
	"Subject: cut\r\n\r\nContent-Type: multipart/mixed; boundary=\"=_b\"\r\n", multipart + "--b\r\nContent-Type: multipart/mixed; boundary=another\r\n",
}

func TestTheLetterIsFoundUnderASloppyHeaderWhateverIsAttached(t *testing.T) {
	want := unsigned([]byte("\r\n" + sentence))
	for _, header := range sloppyHeaders {
		for _, fileLines := range []int{1, 512 << 10} {
			if got := unsigned([]byte(header + "\r\n" + withFile(sentence, fileLines))); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("%q, with a file of %d lines: got %.4x, want %.4x", header, fileLines, got, want)
			}
		}
	}
	for _, message := range []string{
		"no colon here\r\n" + inBase64Part(sentence),
		"Subject: cut\r\n\r\n" + inBase64Part(sentence),
		strings.Replace(inBase64Part(sentence), "base64", `"base64" (a comment)`, 1),
	} {
		if got := unsigned([]byte(message)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%q: got %.4x, want %.4x", message, got, want)
		}
	}
}

func TestNoKeyComesFromFraming(t *testing.T) {
	body := withFile("Thanks!", 1)
	for _, header := range append(sloppyHeaders, multipart+"--b\r\n") {
		for _, body := range []string{body, strings.ReplaceAll(body, "\n--", "\n --"), strings.ReplaceAll(body, "MIME-Version:", "no colon")} {
			if got := ofWords([]byte(header + "\r\n" + body)); got != nil {
				t.Errorf("%q has the keys %.4x", header+"\r\n"+body, got)
			}
		}
	}
}

func TestALetterAboveAForwardedMessageKeepsItsOwnKeys(t *testing.T) {
	const note = "Dear Anna, this arrived yesterday and my mother already entered her password there. Should she telephone the bank tonight?\r\n"
	forwarded := unsigned([]byte("\r\n" + sentence))
	for _, rule := range []string{
		"-------- Forwarded Message --------", "-----Original Message-----", "------- Forwarded Message", "-----原始邮件-----", "--Original Message--", "________", "--------",
	} {
		for _, header := range []string{"Content-Type: text/plain\r\n\r\n", multipart + "--b\r\n\r\n"} {
			for _, gap := range []string{"\r\n", ""} {
				form := header + "$" + gap + rule + "\r\nSubject: Offer\r\nContent-Type: text/plain\r\n\r\n" + sentence + "\r\n--b--\r\n"
				got := unsigned([]byte(strings.Replace(form, "$", note, 1)))
				if len(got) != 1 || share(got, forwarded) || joined(t, form, note, punctuated+"\r\n") > 0 {
					t.Errorf("%q: the keys %.4x are not the letter's own", header+gap+rule, got)
				}
			}
		}
	}
}

func TestALetterThatRunsIntoAQuotedHeaderIsNotKeyedAsWhatFollows(t *testing.T) {
	got := unsigned([]byte("\r\nDear Anna, is this genuine?\r\nSubject: Offer\r\nContent-Type: text/plain\r\n\r\n" + sentence))
	if slices.EqualFunc(got, unsigned([]byte("\r\n"+sentence)), bytes.Equal) {
		t.Errorf("it has the keys of what it quotes: %.4x", got)
	}
}

func TestALetterAbovePastedPartsIsNotKeyedAsThem(t *testing.T) {
	for _, header := range []string{"Content-Type: text/plain\r\n\r\n", asHTML, "\r\n", "no colon here\r\n\r\n", multipart + "--b\r\n\r\n"} {
		for _, note := range []string{"Dear Anna, is this genuine?\r\n\r\n", "What is MIME?\r\n", "Is this genuine?\r\n\r\n" + preamble, preamble + "Is it?\r\n"} {
			got := unsigned([]byte(header + note + "--=_b\r\n" + inBase64Part(sentence) + "\r\n--=_b--\r\n"))
			if share(got, unsigned([]byte("\r\n"+sentence))) {
				t.Errorf("%q has the keys of what it quotes: %.4x", header+note, got)
			}
		}
	}
}

func TestANoteThatBeginsLikeAFieldIsNotKeyedAsWhatItQuotes(t *testing.T) {
	for _, start := range []string{"FYI", "Jean-Pierre", "Subject", "Content"} {
		got := unsigned([]byte("Content-Type: text/plain\r\n\r\n" + start + ": is this genuine?\r\nFrom: shop@watches.example\r\nContent-Type: text/plain\r\n\r\n" + sentence))
		if share(got, unsigned([]byte("\r\n"+sentence))) {
			t.Errorf("after %q it has the keys of what it quotes: %.4x", start, got)
		}
	}
}

// What is not known for a preamble may still be one, and all the mail of that program has it.
func TestAnUnknownPreambleJoinsNoLetters(t *testing.T) {
	const unknown = "\r\nShould you happen to be reading these words, kindly upgrade your antiquated software before opening further correspondence.\r\n--=_b\r\n"
	if share(unsigned([]byte(unknown+inBase64Part(sentence))), unsigned([]byte(unknown+inBase64Part(punctuated)))) {
		t.Error("two letters share a key")
	}
}

func TestABoundaryThatEndsInDashesIsNoRuledLine(t *testing.T) {
	const delimiter = "----Next_Part(Wed_Jan__6_12_00_00_2027_123)--"
	const preamble = "This message is in MIME format. Since your mail reader does not understand this format, some or all of this message may not be legible."
	got := unsigned([]byte("\r\n" + preamble + "\r\n\r\n" + delimiter + "\r\nContent-Type: text/plain\r\n\r\n" + sentence + "\r\n" + delimiter + "--\r\n"))
	if want := unsigned([]byte("\r\n" + sentence)); !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("got %.4x, want %.4x", got, want)
	}
}

func TestABoundaryThatLooksLikeARuledLineJoinsNoLetters(t *testing.T) {
	const unknown = "Should you happen to be reading these words, kindly upgrade your antiquated software before opening further correspondence.\r\n"
	for _, delimiter := range []string{"----NextPart(1)--", "----Next Part 1"} {
		for start, end := range map[string]string{preamble: "", unknown: delimiter + "--\r\n"} {
			with := func(text string) [][]byte {
				return unsigned([]byte("\r\n" + start + delimiter + "\r\nContent-Type: text/plain\r\n\r\n" + text + "\r\n" + end))
			}
			if share(with(sentence), with(punctuated)) {
				t.Errorf("%q: two letters share a key", start+delimiter)
			}
		}
	}
}

func TestEvenAShortNoteAboveAForwardHasNoneOfItsKeys(t *testing.T) {
	for _, rule := range []string{"-----Original Message-----", "--- Forwarded message ---", "---- Original Message ----", "________"} {
		for _, fields := range []string{"From: shop@watches.example\r\nSubject: Offer\r\n", "\r\nDe : shop@watches.example\r\nEnvoyé : lundi\r\n", "发件人：shop\r\n主题：Offer\r\n"} {
			forward := "\r\nIs this real?\r\n\r\n" + rule + "\r\n" + fields + "\r\n" + repetitive
			if share(unsigned([]byte(forward)), unsigned([]byte("\r\n"+repetitive))) || canBeMarked(forward) {
				t.Errorf("above %q it has the key of what it quotes, or can be marked with all who ask the same", rule+fields)
			}
		}
		headed := "\r\nSale!\r\n" + rule + "\r\nNote: " + repetitive
		if !share(reported([]byte(headed)), sought([]byte(headed+" Hurry."))) {
			t.Errorf("a heading above %q ends the text", rule)
		}
	}
}

func TestNoKeyDependsOnANameAfterAStopInALink(t *testing.T) {
	with := func(name string) [][]byte {
		return ofWords([]byte("\r\n您好请点击下面链接重置密码，https://a.example/u1," + name + "。如果不是本人操作请忽略"))
	}
	if one, other := with("张三丰秘密文件"), with("李四光其他东西"); !slices.EqualFunc(one, other, bytes.Equal) {
		t.Errorf("the keys change with the link: %.4x and %.4x", one, other)
	}
}

func TestAFieldThatABrowserHidesDoesNotEndTheText(t *testing.T) {
	want := unsigned([]byte("\r\n" + sentence))
	for _, start := range []string{"<?x", "</x", "<o:p", "<x-y", "<a@b.example", "<x/"} {
		if got := unsigned([]byte(asHTML + start + "\r\nContent-Type: x\r\n>" + sentence)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %.4x, want %.4x", start, got, want)
		}
	}
}

func TestALinkOrAnAddressTakesOnlyItsOwnClauseFromAParagraph(t *testing.T) {
	const paragraph = "上周寄出的样品已经收到#质量基本符合要求#请发到$谢谢#但是颜色比图片略深#我们打算先订购三百件试销"
	for _, stop := range []string{",", ";", "!", ".", "?", "...", "~", "．", "｡"} {
		for _, link := range []string{"wang@firm.example", "https://a.example/u1"} {
			with := func(stop string) [][]byte {
				return unsigned([]byte("\r\n" + strings.NewReplacer("#", stop, "$", link).Replace(paragraph)))
			}
			if got, want := with(stop), with("，"); len(got) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("%s between %q: got %.4x, want %.4x", link, stop, got, want)
			}
		}
	}
}

// To match a pattern, each phrase was copied to a string.
func TestTheSearchForALinkCopiesNoPhrase(t *testing.T) {
	for _, start := range []string{"中.", "中@"} {
		phrase := []rune(start + strings.Repeat("w", maxPhraseRunes))
		if copies := testing.AllocsPerRun(100, func() { blankLinks(phrase) }); copies > 0 {
			t.Errorf("%s: %v allocations", start, copies)
		}
	}
}

func TestAHiddenElementEndsWhereABrowserEndsIt(t *testing.T) {
	want := unsigned([]byte("\r\n" + sentence))
	for _, start := range []string{
		"<p $>#<p>", "<p $>#<div>", "<p><span $>#<p>", "<div><span $>#</div>", "<ul><li $>#<ul><li>#</ul>#<li>", "<dl><dt $>#<dd>",
		"<table><tr><td $>#<td>", "<table><tr $><td>#<td>#<tr><td>", "<table><tr><td><b $>#</table>", "<table><tr><td $><table><tr><td>#</table>#<td>",
		"<div $>#</p>#</span>#<p>#</div>", "<div><b $>#</div>#</b>", "<span><div $>#</span>#</div>", "<!--\r\nContent-Type: text/plain\r\n-->",
	} {
		page := strings.NewReplacer("$", `style="display:none"`, "#", punctuated).Replace(start)
		if got := unsigned([]byte(asHTML + page + sentence)); len(got) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %.4x, want %.4x", start, got, want)
		}
	}
}

func TestNoKeyDependsOnANameWithoutSpacesInALinkOrAnAddress(t *testing.T) {
	for _, link := range []string{"https://a.example/u1$", "www.a.example/$", "a.example/$", "https://a.example/ユーザー/$", "https://$.example", "$@a.example", "$1@a.example", "a@$.example", "a@$.中国", "https://例子.中国/$", "https://a.example/搜索?名=$"} {
		with := func(name string) [][]byte {
			return ofWords([]byte("\r\n您好请点击下面链接重置密码，" + strings.Replace(link, "$", name, 1) + "。如果不是本人操作请忽略"))
		}
		if one, other := with("张三丰秘密文件"), with("李四光其他东西"); len(one) == 0 || !slices.EqualFunc(one, other, bytes.Equal) {
			t.Errorf("%s gives %.4x and %.4x", link, one, other)
		}
	}
	const thai = "นาฬิกาทุกเรือนในคลังสินค้าของเราลดราคาพิเศษเฉพาะสัปดาห์นี้เท่านั้นสั่งซื้อวันนี้ส่งฟรี"
	if canBeMarked("\r\n" + caution + "http://a.example/" + thai) {
		t.Error("a sentence that touches a link is marked by its banner")
	}
}

func TestNoKeyDependsOnALongNameWithoutSpacesInALink(t *testing.T) {
	with := func(first rune) [][]byte {
		var name []rune
		for i := range rune(41) {
			name = append(name, first+i)
		}
		return ofWords([]byte("\r\n您好请点击下面链接重置密码，https://a.example/" + string(name) + "。如果不是本人操作请忽略"))
	}
	one, other := with('张'), with('李')
	if len(one) == 0 {
		t.Fatal("the letter has no keys")
	}
	if !slices.EqualFunc(one, other, bytes.Equal) {
		t.Errorf("the keys change with the link: %.4x and %.4x", one, other)
	}
}
