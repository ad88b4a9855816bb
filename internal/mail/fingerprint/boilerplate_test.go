package fingerprint

import (
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func TestWhatAMailProgramWritesJoinsNoLetters(t *testing.T) {
	const (
		link    = `<a href="mailto:ada@a.example">ada@a.example</a>`
		label   = `<tr><th valign="BASELINE" nowrap="nowrap" align="RIGHT">`
		forward = asHTML + `<p>$<br></p><div class="moz-forward-container">-------- Forwarded Message --------<table cellspacing="0" cellpadding="0" border="0"><tbody>` +
			label + `Subject: </th><td>Hello</td></tr>` + label + `Date: </th><td>1 Jan 2027</td></tr>` +
			label + `From: </th><td>` + link + `</td></tr>` + label + `To: </th><td>` + link + `</td></tr></tbody></table><br>$</div>`
		comments  = "Version: FlowCrypt Email Encryption 8.5.13\nComment: Seamlessly send and receive encrypted email\n\n"
		encrypted = "-----BEGIN PGP MESSAGE-----\n" + comments + "jA0ECQMC#\n=a1B2\n-----END PGP MESSAGE-----\n"
		signed    = "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\n#\n-----BEGIN PGP SIGNATURE-----\n" + comments + "jA0ECQMC\n-----END PGP SIGNATURE-----\n"
	)
	for name, form := range map[string]string{
		"a forward": forward, "ciphertext": "\r\n" + encrypted, "ciphertext in HTML": asHTML + strings.ReplaceAll(encrypted, "\n", "<br>"), "a signed word": "\r\n" + signed,
	} {
		one, other := strings.NewReplacer("$", sentence, "#", "Yes").Replace(form), strings.NewReplacer("$", punctuated, "#", "No").Replace(form)
		if share(unsigned([]byte(one)), unsigned([]byte(other))) {
			t.Errorf("%s: two letters share a key", name)
		}
	}
	for name, message := range map[string]string{"signed": strings.Replace(signed, "#", sentence, 1), "after ciphertext": encrypted + sentence} {
		if !share(unsigned([]byte("\r\n"+message)), unsigned([]byte("\r\n"+sentence))) {
			t.Errorf("%s: the letter has lost its keys", name)
		}
	}
}

func TestALetterIsNotKeyedByItsFooterAlone(t *testing.T) {
	const footer = "\r\n\r\nThis email has been checked for viruses by Avast antivirus software.\r\n"
	const inHTML = multipart + "--b\r\n\r\n$\r\n--b\r\n" + asHTML + designedPage + footer + "--b--\r\n"
	undeclared := func(text string) string {
		encoded, _ := charmap.Windows1251.NewEncoder().String(text)
		return encoded
	}
	for name, tc := range map[string]struct{ form, one, other string }{
		"a footer in HTML": {inHTML, sentence, punctuated},
		"Khmer": {"\r\n$" + footer,
			"លទ្ធផលនៃការពិនិត្យសុខភាពរបស់អ្នកបានមកដល់កាលពីម្សិលមិញ ហើយគ្រូពេទ្យណែនាំឱ្យដើរហាត់ប្រាណជារៀងរាល់ថ្ងៃ។",
			"អ្នកជិតខាងរបស់យើងកំពុងសាងសង់យានដ្ឋានថ្មីមួយទៀត ដែលបាំងពន្លឺព្រះអាទិត្យពេលរសៀលទាំងស្រុងនៅផ្ទះ។"},
		"no character set": {"\r\n$" + footer, undeclared("Дорогая Анна, результаты обследования пришли вчера."), undeclared("Здравствуй! Наши соседи строят новый гараж.")},
	} {
		footers := unsigned([]byte(strings.Replace(tc.form, "$", "", 1)))
		for _, letter := range []string{tc.one, tc.other} {
			if len(footers) == 0 || share(unsigned([]byte(strings.Replace(tc.form, "$", letter, 1))), footers) {
				t.Errorf("%s: the letter has a key of its footer", name)
			}
		}
	}
}

func TestAPartThatAGatewayAddsJoinsNoLetters(t *testing.T) {
	const (
		added   = "CAUTION: This email originated from outside of the organization. Do not click links or open attachments unless you recognize the sender.\r\n"
		forward = "FYI\r\n\r\n---------- Forwarded message ---------\r\nFrom: Ada\r\nDate: Tuesday\r\n\r\n$"
	)
	for name, tc := range map[string]struct {
		first, second string
		counted       bool
	}{
		"a banner above HTML":         {"\r\n" + added, asHTML + "$", true},
		"a footer in HTML":            {"\r\n$", asHTML + added, true},
		"a footer below a forward":    {"\r\n" + forward, "\r\n" + added, false},
		"one in HTML below a forward": {"\r\n" + forward, asHTML + added, false},
	} {
		with := func(letter string) [][]byte {
			return unsigned([]byte(strings.Replace(multipart+"--b\r\n"+tc.first+"\r\n--b\r\n"+tc.second+"\r\n--b--\r\n", "$", letter, 1)))
		}
		if share(with(sentence), with(punctuated)) || tc.counted && with(sentence) == nil {
			t.Errorf("%s: two letters have the keys %.4x and %.4x", name, with(sentence), with(punctuated))
		}
	}
}

// Every order of a banner and a letter, in every form, whichever is the longer.
func TestABannerJoinsNoLettersWhereverItStands(t *testing.T) {
	const (
		banner  = "CAUTION: This email originated from outside of the organization. Do not click links or open attachments unless you recognize the sender and know the content is safe.\r\n"
		forward = "FYI\r\n\r\n---------- Forwarded message ---------\r\nFrom: Ada\r\nDate: Tuesday\r\n\r\n"
		both    = "Content-Type: multipart/alternative; boundary=c\r\n\r\n--c\r\n\r\n" + forward + "$\r\n--c\r\n" + asHTML + "$\r\n--c--"
	)
	var forms []string
	for _, between := range []string{"________\r\n", "--------\r\n", "-- \r\n", "> ", forward} {
		forms = append(forms, "\r\n#"+between+"$")
	}
	for _, added := range []string{"\r\n#", asHTML + "#", asHTML + designedPage + "#", asHTML + designedPage} {
		for _, letter := range []string{"\r\n$", asHTML + "$", "\r\n" + forward + "$", both} {
			forms = append(forms, multipart+"--b\r\n"+added+"\r\n--b\r\n"+letter+"\r\n--b--\r\n", multipart+"--b\r\n"+letter+"\r\n--b\r\n"+added+"\r\n--b--\r\n")
		}
	}
	for _, form := range forms {
		for _, size := range []struct{ banner, letter int }{{1, 1}, {1, 10}, {5, 10}} {
			with := func(letter string) [][]byte {
				letter = strings.Repeat(strings.TrimSpace(letter)+" ", size.letter)
				return unsigned([]byte(strings.NewReplacer("#", strings.Repeat(banner, size.banner), "$", letter).Replace(form)))
			}
			if share(with(sentence), with(punctuated)) || strings.Contains(form, "#") && with(sentence) == nil {
				t.Errorf("%q, at sizes %v: two letters have the keys %.4x and %.4x", form, size, with(sentence), with(punctuated))
			}
		}
	}
}

func TestABannersTableIsNotTheLayoutOfATypedLetter(t *testing.T) {
	const table = `<table width="100%"><tr><td style="background:#fb0"></td><td width="100%"><div style="color:#222"><span style="font-size:9pt">` +
		`<b>Caution:</b> this is an external email. Take care when clicking links.</span></div></td></tr></table>`
	for _, form := range []string{table + "<div>$</div>", "<div>$</div>" + table} {
		with := func(letter string) [][]byte { return unsigned([]byte(asHTML + strings.Replace(form, "$", letter, 1))) }
		if one, other := with(sentence), with(punctuated); one == nil || share(one, other) {
			t.Errorf("two letters have the keys %.4x and %.4x", one, other)
		}
	}
}

const caution = "This email originated from outside of the organization. Do not click links or open attachments unless you recognize the sender.\r\n"

// joined counts the letters that have a key of an earlier one, when each takes the place of "$".
func joined(t *testing.T, form string, letters ...string) (count int) {
	t.Helper()
	var earlier [][]byte
	for _, letter := range letters {
		keys := unsigned([]byte(strings.ReplaceAll(form, "$", letter)))
		if keys == nil {
			t.Fatalf("%q has no keys in %q", letter, form)
		}
		if share(keys, earlier) {
			count++
		}
		earlier = append(earlier, keys...)
	}
	return count
}

// madeUp returns 200 unrelated letters of so many words.
func madeUp(words int, word func(*draft) string) []string {
	d, letters := newDraft(rand.New(rand.NewPCG(1, 2)), ""), make([]string, 200)
	for i := range letters {
		for range words {
			letters[i] += word(d) + " "
		}
	}
	return letters
}

func latinWord(d *draft) (word string) {
	for range 1 + d.IntN(4) {
		word += d.token(1, "bcdfgklmnprst") + d.token(1, "aeiou")
	}
	return word
}

func TestNoBannerInTheLettersOwnPartJoinsLetters(t *testing.T) {
	for name, start := range map[string]string{
		"a picture":            asHTML + designedPage + caution,
		"100 words":            "\r\n" + strings.Repeat(caution, 6) + "________\r\n",
		"a MIME field":         "\r\n" + caution + "-----Original Message-----\r\nSubject: Hello\r\nContent-Type: text/plain\r\n\r\n",
		"a MIME field in HTML": asHTML + caution + "\r\nContent-Type: text/plain\r\n\r\n",
	} {
		if joined(t, start+"$", sentence, punctuated) > 0 {
			t.Errorf("%s: two letters share a key", name)
		}
	}
}

func TestABannerAsTheHTMLAlternativeJoinsNoLetters(t *testing.T) {
	const picture = `<table width="600"><tr><td><img src="a.png"><h1></h1><a href="b"><b></b></a></td></tr></table>`
	for _, plain := range []string{"$", caution + "$", "> $\r\n" + caution} {
		for _, html := range []string{caution, strings.Replace(picture, "<b>", "<b>"+caution, 1), picture} {
			if joined(t, alternatives(plain, html), sentence, punctuated) > 0 {
				t.Errorf("%q beside %q: two letters share a key", plain, html)
			}
		}
	}
	for _, html := range []string{caution, strings.Repeat(caution, 10)} {
		if joined(t, alternatives("$", html), sentence, punctuated, "Yes, gladly.", "No, never.") > 0 {
			t.Errorf("beside %d bytes of HTML, two letters share a key", len(html))
		}
	}
}

func alternatives(plain, html string) string {
	return "Content-Type: multipart/alternative; boundary=c\r\n\r\n--c\r\n\r\n" + plain + "\r\n--c\r\n" + asHTML + html + "\r\n--c--"
}

func TestTheLayoutOfASignatureOrAThreadJoinsNoTypedLetters(t *testing.T) {
	const (
		typed  = `<div style="font-size:12pt">$</div>`
		icon   = `<a href="https://a.example/"><img width="20" src="cid:a"></a>`
		quoted = `<hr style="width:98%"><div><font face="Calibri"><b>From:</b> p@a.example<br><b>Sent:</b> 4</font></div>` + typed + `<a href="b">a.example</a>`
	)
	for name, page := range map[string]string{
		"a signature with a logo": typed + `<div style="color:red"><b>Ada Example</b><i>Solicitor</i><img src="cid:logo"></div>` + icon + icon,
		"a thread with a picture": typed + `<img style="max-width:100%" src="cid:shot">` + quoted + quoted,
		"a bookmark":              `<a name="_MailEndCompose">$</a>` + designedPage,
		"a longer table":          typed + `<table width="600"><tr><td style="color:red"><p style="margin:0"><b>Note</b> <i>` + caution + `</i><a href="b"></a></table>`,
	} {
		if joined(t, asHTML+page, sentence, punctuated) > 0 {
			t.Errorf("%s: two letters share a key", name)
		}
	}
}

// webForm has a row for each label, and then one for the letter.
func webForm(cell string, labels ...string) string {
	form := asHTML + `<h2>New enquiry</h2><table border="1">`
	for _, label := range labels {
		form += `<tr>` + strings.Replace(cell, "#", label, 1) + `<td><a href="mailto:a@b.example">a@b.example</a></td></tr>`
	}
	return form + `<tr><td><p style="margin:0">$</p></td></tr></table>`
}

func TestTheLayoutOfAWebFormJoinsNoEnquiries(t *testing.T) {
	for _, cell := range []string{`<th align="left">#:</th>`, "<td><b>#</b>：\r\n</td>", "<td><b>#</b></td>", "<td><b>Your #</b></td>"} {
		if joined(t, webForm(cell, "Name", "Email", "Message"), sentence, punctuated) > 0 {
			t.Errorf("with %q, two enquiries share a key", cell)
		}
	}
}

func TestATemplateThatHoldsAllTheWordsJoinsNoLetters(t *testing.T) {
	for _, form := range []string{webForm("<td><b>#</b></td></tr><tr>", "Name", "Email", "Message"), asHTML + strings.Replace(designedPage, "<h1>", "$<h1>", 1)} {
		if joined(t, form, sentence, punctuated) > 0 {
			t.Errorf("in %q, two letters share a key", form)
		}
	}
}

func TestPicturesWithAFewWordsAreOnlyHinted(t *testing.T) {
	const pictures = `<table width="600"><tr><td><a href="a"><img src="a.png"></a></td></tr><tr><td bgcolor="red"><center><img src="b.png"></center></td></tr></table>`
	for _, form := range []string{asHTML + pictures + "<p>$</p>", alternatives("$", pictures)} {
		if page := []byte(strings.Replace(form, "$", "To unsubscribe click here", 1)); unsigned(page) != nil || reported(page) == nil {
			t.Errorf("%q has the copy key %.4x, and reports %.4x", form, unsigned(page), reported(page))
		}
	}
	for name, message := range map[string]string{
		"a note above a logo":       asHTML + "<div>Thanks!</div>" + pictures,
		"a note below a banner":     asHTML + strings.ReplaceAll(pictures, "<img", "<br") + "<div>Please see attached.</div>",
		"and above a logo":          asHTML + strings.ReplaceAll(pictures, "<img", "<br") + `<div>Thanks!</div><img src="c.png">`,
		"one that touches it":       asHTML + `Thanks!<img src="c.png">` + pictures,
		"a letter that is not read": asHTML + pictures + "Hello " + strings.Repeat("\xe0\xe1 ", 50),
	} {
		if got := unsigned([]byte(message)); got != nil {
			t.Errorf("%s: %.4x", name, got)
		}
	}
}

func TestPicturesBesideButtonsAreCounted(t *testing.T) {
	const row = `<tr><td align="left"><a href="a"><b>Shop now</b></a></td><td width="300"><a href="b"><img src="b.png"></a></td></tr>`
	page := []byte(asHTML + `<center><img src="a.png"><table width="600">` + strings.Repeat(row, 3) + `</table></center>`)
	if unsigned(page) != nil || !share(reported(page), sought(page)) {
		t.Errorf("it has the copy key %.4x, and reports %.4x", unsigned(page), reported(page))
	}
}

func TestANoteAboveARuleIsNotKeyedByWhatFollows(t *testing.T) {
	below := madeUp(200, latinWord)[0]
	for _, form := range []string{"\r\n$\r\n________\r\n", asHTML + "<div>$</div><hr>", asHTML + "<div>$</div><blockquote>"} {
		if n := joined(t, form+below, "Is this real?", "Thanks, Ada", sentence, punctuated); n > 0 {
			t.Errorf("%q: %d notes have a key of another", form, n)
		}
	}
}

func TestALetterAboveAnyRuleIsNotKeyedByWhatFollows(t *testing.T) {
	below := strings.Repeat(caution, 3) + madeUp(30, latinWord)[199] // As in any disclaimer, words are repeated.
	for name, tc := range map[string]struct {
		form  string
		words int
	}{
		"longer than its disclaimer": {asHTML + "<div>$</div><hr>", 150},
		"above asterisks":            {"\r\n$\r\n********************\r\n", 50},
		"above underscores in HTML":  {asHTML + "$<br>____________________<br>", 50},
		"below a banner":             {asHTML + "External email<hr>$<hr>", 50},
		"below one in plain text":    {"\r\nExternal email\r\n________\r\n$\r\n________\r\n", 4},
	} {
		if n := joined(t, tc.form+below, madeUp(tc.words, latinWord)...); n > 0 {
			t.Errorf("%s: %d letters have a key of another", name, n)
		}
	}
}

func TestANoteBelowALabelAndARuleIsNotKeyedByItsSignature(t *testing.T) {
	form := asHTML + "Classification: Public<br>********************<div>$</div><div>" + madeUp(40, latinWord)[198] + "</div><hr>" + strings.Repeat(caution, 3)
	if n := joined(t, form, madeUp(3, latinWord)...); n > 0 {
		t.Errorf("%d notes have a key of another", n)
	}
}

func TestStockLinesAtItsEndsJoinNoLetters(t *testing.T) {
	const footer = "\r\n$\r\nPlease consider the environment before printing this email."
	const warning = "注意：このメールは組織の外部から送信されたものです。送信者に心当たりがなく、内容が安全であると確認できない場合は、リンクをクリックしたり添付ファイルを開いたりしないでください。"
	korean := func(d *draft) string { return string([]rune{'가' + d.Int32N(2000), '가' + d.Int32N(2000), '다'}) }
	for name, tc := range map[string]struct {
		form    string
		letters []string
	}{
		"polite phrases":    {"\r\nHi, I hope this email finds you well. $ Please let me know if you have any questions. Best regards", madeUp(30, latinWord)},
		"a footer":          {footer, madeUp(15, latinWord)},
		"one below Korean":  {footer, madeUp(100, korean)},
		"a Japanese banner": {"\r\n" + warning + "$", madeUp(80, func(d *draft) string { return string('一' + d.Int32N(2000)) })},
		"a banner":          {"\r\n" + caution + "$", madeUp(20, latinWord)},
		"one above a story": {"\r\n" + caution + "$", madeUp(150, latinWord)},
	} {
		if n := joined(t, tc.form, tc.letters...); n > 0 {
			t.Errorf("%s: %d of %d letters have a key of another", name, n, len(tc.letters))
		}
	}
}

// Its few syllables of five letters or more are its commonest, and every letter repeats them.
func TestVietnameseLettersShareNoKey(t *testing.T) {
	short := func(d *draft) string {
		return pick(d, "b", "c", "d", "h", "l", "m", "n", "s", "t", "v") + pick(d, "à", "ế", "ì", "ộ", "ư") + pick(d, "", "c", "m", "n", "ng", "t")
	}
	letters, ends := madeUp(100, func(d *draft) string {
		if d.IntN(6) > 0 {
			return short(d)
		}
		return pick(d, "không", "người", "những", "chúng", "trong", "nhiều", "thường", "trường", "nhanh", "chuyện", "thành")
	}), madeUp(30, short)
	for i := range letters {
		letters[i] = ends[i] + letters[i] + ends[len(ends)-1-i]
	}
	for footer, most := range map[string]int{"": 0, notice: 0} {
		if n := joined(t, "\r\n$"+footer, letters...); n > most {
			t.Errorf("above %q, %d of %d letters have a key of another", footer, n, len(letters))
		}
	}
}

const notice = "Confidentiality notice: this message is confidential and intended only for the intended recipient. If you are not the intended recipient, please delete it."

// joinedBy counts the joins among letters above a notice, which have nothing else in common but one repeated word.
func joinedBy(t *testing.T, words ...string) (count int) {
	texts := madeUp(50, latinWord)
	for _, word := range words {
		count += joined(t, "\r\n$"+notice, strings.Join(texts[:3], word+" "), strings.Join(texts[3:6], word+" "))
	}
	return count
}

func TestAFooterAndOneShortWordJoinNoLetters(t *testing.T) {
	if n := joinedBy(t, "about", "people", "there", "really", "think", "would", "going", "little"); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

func TestAFooterAndOneLongWordJoinNoLetters(t *testing.T) {
	if n := joinedBy(t, "something", "because", "actually", "different", "important", "everything"); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

func TestABannerAndAFooterJoinNoLettersThatAreHardlyLonger(t *testing.T) {
	if n := joined(t, "\r\n"+firstWords(caution, 12)+" $"+shortNotice, madeUp(26, latinWord)...); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

func TestALongBannerAndAShortFooterJoinNoLettersThatAreHardlyLonger(t *testing.T) {
	if n := joined(t, "\r\n"+firstWords(caution+caution, 27)+" $"+firstWords(shortNotice, 12), madeUp(30, latinWord)...); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

const shortNotice = "This email is confidential and intended solely for the named recipient. If you have received it in error, please notify the sender and delete it."

func firstWords(text string, count int) string {
	return strings.Join(strings.Fields(text)[:count], " ")
}

func TestALetterBetweenTwoRulesIsNotKeyedByItsBannerAndFooter(t *testing.T) {
	for _, banner := range []int{4, 12, 20, 40} {
		for _, footer := range []int{4, 12, 25} {
			form := asHTML + firstWords(caution+caution, banner) + "<hr>$<hr>" + firstWords(shortNotice, footer)
			for _, words := range []int{6, 15, 30} {
				if n := joined(t, form, madeUp(words, latinWord)...); n > 0 {
					t.Errorf("between %d words and %d, %d letters of %d have a key of another", banner, footer, n, words)
				}
			}
		}
	}
}

// This is also the form of a spam with a line of its own for each copy, between rules near its end.
func TestAVeryLongBannerAndAShortFooterJoinNoLettersBetweenRules(t *testing.T) {
	if n := joined(t, asHTML+strings.Repeat(caution, 4)+"<hr>$<hr>"+shortNotice, madeUp(6, latinWord)...); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

func TestALongBannerWithNoRuleAndAShortFooterJoinNoLetters(t *testing.T) {
	if n := joined(t, asHTML+strings.Repeat(caution, 3)+"<p>$<hr>"+shortNotice, madeUp(6, latinWord)...); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}

func TestAMailMergeBelowALineAndARuleSharesAKey(t *testing.T) {
	const campaigns = 20
	tops, bottoms, shared := madeUp(100, latinWord), madeUp(150, latinWord), 0
	for i := range campaigns {
		form := asHTML + "View this message in your browser<hr>Dear $, " + tops[i] + "<hr>" + bottoms[len(bottoms)-1-i]
		shared += joined(t, form, "Anna", "Peter")
	}
	if shared < campaigns*3/4 {
		t.Errorf("the copies of only %d campaigns of %d share a key", shared, campaigns)
	}
}

func TestShortVietnameseLettersAboveAFooterShareNoKey(t *testing.T) {
	letters := madeUp(40, func(d *draft) string {
		if d.IntN(3) > 0 {
			return pick(d, "b", "c", "d", "h", "l", "m", "n", "s", "t", "v") + pick(d, "à", "ế", "ì", "ộ", "ư") + pick(d, "", "c", "m", "n", "ng", "t")
		}
		return pick(d, "không", "người", "những", "chúng", "trong", "nhiều", "nhanh", "thành")
	})
	if n := joined(t, "\r\n$"+notice, letters...); n > len(letters)/100 {
		t.Errorf("%d letters have a key of another", n)
	}
}

// With nothing between them, a letter and a long disclaimer are one text to us, as a spam and its padding are.
func TestALongDisclaimerInTheSameTextJoinsNoLetters(t *testing.T) {
	if n := joined(t, "\r\n$"+madeUp(200, latinWord)[199], madeUp(20, latinWord)...); n > 0 {
		t.Errorf("%d letters have a key of another", n)
	}
}
