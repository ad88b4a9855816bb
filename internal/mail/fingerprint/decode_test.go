package fingerprint

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
)

const (
	inRussian  = "Уважаемые коллеги, завтра утром состоится общее собрание сотрудников нашего отдела, приходите вовремя"
	inJapanese = "来週の会議は火曜日の午後に変更になりました。資料は前日までに共有します。"
	inChinese  = "上周寄出的样品已经收到，质量基本符合要求，但是颜色比图片略深。"
	inKorean   = "다음 주 회의는 화요일 오후로 변경되었습니다 자료는 전날까지 미리 공유해 드리겠습니다"
)

func inCharset(name, text string) string {
	encoding, _ := htmlindex.Get(name)
	encoded, _ := encoding.NewEncoder().String(text)
	return encoded
}

func labelled(label, text string) string {
	return "Content-Type: text/plain; charset=" + label + "\r\n\r\n" + text
}

func toBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestOrdinaryFlawsLeaveTheKeyOfTheCleanText(t *testing.T) {
	const (
		asBase64 = "Content-Transfer-Encoding: base64\r\n\r\n"
		inner    = "Content-Type: multipart/alternative; boundary=$\r\n\r\n--$\r\n\r\n" + sentence + "--$--\r\n"
	)
	long := strings.Join(madeUp(15, latinWord), "")
	for name, tc := range map[string]struct{ message, text string }{
		"a row of equals signs":      {quotedPrintable + caution + "====================\r\n\r\n" + sentence, caution + sentence},
		"a bare equals sign":         {quotedPrintable + caution + "1 = 1 =\t\r\n" + sentence + "=", caution + sentence},
		"a padded soft break":        {quotedPrintable + strings.Replace(sentence, "ware", "ware= \r\n", 1), sentence},
		"a control character":        {quotedPrintable + caution + "\x0c\x01\x7f " + sentence, caution + sentence},
		"a long line":                {quotedPrintable + long, long},
		"raw bytes":                  {quotedPrintable + inRussian, inRussian},
		"base64 in pieces":           {asBase64 + toBase64("a ") + toBase64("the ") + "\r\n" + toBase64(sentence), "a the " + sentence},
		"base64 with no padding":     {asBase64 + strings.TrimRight(toBase64(sentence+"end"), "="), sentence + "end"},
		"UTF-7":                      {labelled("utf-7", "+BB8EQAQ4BDIENQRC- +BDwEOARA- "+sentence), "Привет мир " + sentence},
		"its other name":             {labelled("unicode-1-1-utf-7", "+BDwEOARA- "+sentence), "мир " + sentence},
		"unlabelled JIS":             {"\r\n" + inCharset("iso-2022-jp", inJapanese) + footer, inJapanese + footer},
		"JIS labelled ASCII":         {labelled("us-ascii", inCharset("iso-2022-jp", inJapanese)), inJapanese},
		"JIS labelled Latin":         {labelled("iso-8859-1", inCharset("iso-2022-jp", inJapanese)), inJapanese},
		"unlabelled Latin":           {"\r\n" + inCharset("latin1", "café crème "+sentence), "café crème " + sentence},
		"Latin labelled UTF-8":       {labelled("utf-8", inCharset("latin1", "café crème "+sentence)), "caf crme " + sentence},
		"cp932":                      {labelled("cp932", inCharset("shift_jis", inJapanese)), inJapanese},
		"cp936":                      {labelled("CP936", inCharset("gbk", inChinese)), inChinese},
		"cp949":                      {labelled(`"cp949"`, inCharset("euc-kr", inKorean)), inKorean},
		"UTF-8 labelled ASCII":       {labelled("ascii", inRussian), inRussian},
		"UTF-8 labelled Latin":       {labelled("iso-8859-1", inRussian), inRussian},
		"UTF-16 with its order":      {labelled("utf-16", "\xfe\xff"+inCharset("utf-16be", inRussian)), inRussian},
		"a set in <meta>":            {asHTML + `<meta charset="windows-1251">` + inCharset("cp1251", inRussian), inRussian},
		"one in http-equiv":          {asHTML + `<meta http-equiv=Content-Type content="text/html; charset=koi8-r">` + inCharset("koi8-r", inRussian), inRussian},
		"a longer inner boundary":    {multipart + "--b\r\n" + strings.ReplaceAll(inner, "$", "b-1") + "--b--", sentence},
		"one with two dashes":        {multipart + "--b\r\n" + strings.ReplaceAll(inner, "$", "b--1") + "--b--", sentence},
		"spaces after a boundary":    {multipart + "--b \t\r\n\r\n" + sentence + "--b-- \r\n" + punctuated, sentence},
		"an unindented parameter":    {multipart + "--b\r\nContent-Type: text/plain;\r\ncharset=koi8-r\r\n\r\n" + inCharset("koi8-r", inRussian), inRussian},
		"an unindented boundary":     {"Content-Type: multipart/mixed;\r\nboundary=\"b\"\r\n\r\n--b\r\n\r\n" + sentence, sentence},
		"a part with no header":      {multipart + "--b\r\n" + sentence + footer, sentence + footer},
		"no subtype":                 {"Content-Type: text\r\n\r\n" + sentence, sentence},
		"no subtype, and a set":      {"Content-Type: text; charset=koi8-r\r\n\r\n" + inCharset("koi8-r", inRussian), inRussian},
		"no semicolon":               {"Content-Type: text/plain charset=koi8-r\r\n\r\n" + inCharset("koi8-r", inRussian), inRussian},
		"a repeated parameter":       {labelled("koi8-r; charset=koi8-r;", inCharset("koi8-r", inRussian)), inRussian},
		"a byte order mark":          {"\ufeff" + asBase64 + toBase64(sentence), sentence},
		"one at the start of a text": {"\r\n\ufeff" + sentence, sentence},
	} {
		got, want := unsigned([]byte(tc.message)), unsigned([]byte("\r\n"+tc.text))
		if !canBeMarked(tc.message) || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: got %.4x, want %.4x; %s", name, got, want, Read([]byte(tc.message)).Spared)
		}
	}
}

func TestAPartThatCannotBeReadWholeYieldsNoCopyKey(t *testing.T) {
	const banner = multipart + "--b\r\n\r\n" + caution + "--b\r\n"
	for name, message := range map[string]string{
		"an unknown set":           labelled("x-unknown", inCharset("koi8-r", "приходите завтра")+strings.Repeat(footer+notice, 9)),
		"a wrong label":            labelled("utf-8", inCharset("koi8-r", inRussian)+footer),
		"a set that is not read":   labelled("iso-2022-kr", "\x1b$)C\x0e>H3g\x0f"+footer),
		"unlabelled HZ":            "\r\n~{<:Ky2;S{#,NpJ)l6HK!#~}" + footer,
		"unlabelled UTF-7":         "\r\n+Zwhm3GXlMGtsNJBTXEswVTCTMExnZTBmU/BiQDBuWMowjDBf-" + footer,
		"unlabelled base64":        "\r\n" + toBase64(sentence) + footer,
		"unlabelled escapes":       "\r\n" + strings.Repeat("=D0=9F=D1=80=D0=B8 ", 6) + footer,
		"question marks":           "\r\n????????? ???????, ?????? ????? ????????? ?????" + footer,
		"base64 that lost a byte":  "Content-Transfer-Encoding: base64\r\n\r\n" + toBase64(caution+"  ") + toBase64(sentence)[1:],
		"a letter in a header":     multipart + "--b\r\nContent-Type: text/plain\r\n" + sentence + footer,
		"parts that are not found": banner + "Content-Type: multipart/mixed; boundary=c\r\n\r\n--d\r\n\r\n" + sentence,
		"too many parts":           banner + strings.Repeat("\r\n--b\r\n", maxParts) + "\r\n" + sentence,
		"too deep a part":          banner + nesting(""),
		"too many words":           "\r\n" + strings.Join(madeUp(maxWords/100, latinWord), "") + sentence,
		"too much markup":          asHTML + caution + strings.Repeat("<b></b>", 1<<17) + sentence,
	} {
		if got := unsigned([]byte(message)); got != nil {
			t.Errorf("%s: it has the key %.4x", name, got)
		}
	}
}
