package fingerprint

// This file finds codes, receipts and links that are for one person.

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxNumbers of a message are looked at, and cueWords on either side of each.
const maxNumbers, cueWords = 64, 12

// openingWords are a subject, a greeting and a sentence.
const openingWords = 30

var (
	year   = regexp.MustCompile(`\b20[0-4]\d\b`)
	amount = regexp.MustCompile(`\d[.,]\d{2,3}\b|\p{Sc}\d`)
	serial = regexp.MustCompile(`(\p{Nd}-?){4}|#\d\d|\b[A-Z\d][A-Z\d-]{4,}\b|\d[a-zA-Z]+\d|[a-zA-Z]\d+[a-zA-Z]`)

	// A number is one person's if it is a longCode, or comes early and is a reference that is not advertised.
	longCode   = regexp.MustCompile(`^\p{Nd}{6,8}$`)
	reference  = regexp.MustCompile(`^[A-Z\p{Nd}][A-Z\p{Nd}.,:-]{3,23}$`)
	advertised = regexp.MustCompile(`(\d00([.,]00)?|[.,]9[59]|^20[0-4]\d)$`)
	// loginCode is no part of a longer word, a sum or a telephone number.
	loginCode = regexp.MustCompile(`(^|[^!-~]|[:(])\d{4,8}[.,!)]?($|[^!-~])`)
	// label is as in "code:4938".
	label = regexp.MustCompile(`^\pL+:`)
	// secretRun is long enough to hold what nobody could guess.
	secretRun = regexp.MustCompile(`[\w-]{20,}`)
)

// isPersonal looks for a number that has the form of a code, a reference or a sum paid, or that the words around it call so,
// and for a link that is for one person. If the subject says so, any number or link will do.
func (b *body) isPersonal(written string) bool {
	title := folded(subject(b.header))
	written = title + " " + written
	varies := hasDigit(written) || strings.Contains(written, "://") ||
		slices.ContainsFunc(b.pages, func(p *page) bool { return p.linked })
	if hasCue(title, codeCues) || varies && hasCue(title, subjectCues) {
		return true
	}
	fields := withNumbersJoined(strings.Fields(written))
	numbers := numbersAmong(fields)
	return slices.ContainsFunc(numbers, func(at int) bool { return hasOwnNumber(fields[at], at < briefWords) }) ||
		isCued(fields, numbers, serial, serialCues) || isCued(fields, numbers, amount, sumCues) ||
		b.hasOwnLink()
}

// opensWithCode says that a message is there to bring a code: its subject or its first words have one, and call it so.
func (b *body) opensWithCode(written string) bool {
	fields := strings.Fields(folded(subject(b.header)) + " " + opening(written, sentencesBytes))
	fields = withNumbersJoined(fields[:min(len(fields), openingWords)])
	return isCued(fields, numbersAmong(fields), loginCode, codeCues)
}

// hasOwnNumber needs no language.
func hasOwnNumber(field string, early bool) bool {
	parts := func(r rune) bool { return !unicode.IsDigit(r) && (r > 'z' || strings.ContainsRune(`"#$*!()[]`, r)) }
	for number := range strings.FieldsFuncSeq(label.ReplaceAllString(field, ""), parts) {
		number = strings.Trim(number, ".,:;")
		if !hasDigit(number) {
			continue
		}
		if longCode.MatchString(number) || early && reference.MatchString(number) && !advertised.MatchString(number) {
			return true
		}
	}
	return false
}

// hasOwnLink looks for one with a secret, or with a number and a cue. All bulk mail has a link by which to leave.
func (b *body) hasOwnLink() bool {
	for link := range links(b.sources[:min(len(b.sources), 2)]) { // The letter, in both its alternatives.
		_, path, _ := strings.Cut(string(link), "/")
		if !hasDigit(path) || hasCue(path, leaveCues) || photoName.MatchString(path) {
			continue
		}
		if hasCue(path, pathCues) || slices.ContainsFunc(secretRun.FindAllString(path, -1), hasDigit) {
			return true
		}
	}
	return false
}

func hasDigit(text string) bool {
	for _, r := range text {
		if '0' <= r && r <= '9' || r > unicode.MaxASCII && unicode.IsDigit(r) {
			return true
		}
	}
	return false
}

// withNumbersJoined makes one field of a code that is written in groups. It works in place.
func withNumbersJoined(fields []string) (joined []string) {
	const groupDigits, codeDigits = 3, 8
	isNumber := func(field string, digits int) bool {
		return len(field) <= digits && (field == "" || isDigit(field[0]) && strings.Trim(field, "0123456789") == "")
	}
	joined = fields[:0]
	for _, field := range fields {
		if last := len(joined) - 1; last >= 0 && isNumber(joined[last], codeDigits) && isNumber(strings.TrimRight(field, ".,"), groupDigits) {
			joined[last] += field
		} else {
			joined = append(joined, field)
		}
	}
	return joined
}

// numbersAmong returns the places of the first fields that may be numbers or codes.
func numbersAmong(fields []string) (places []int) {
	for i := 0; i < len(fields) && len(places) < maxNumbers; i++ {
		if hasDigit(fields[i]) && !strings.Contains(fields[i], "://") || isLoneShout(fields, i) {
			places = append(places, i)
		}
	}
	return places
}

// isCued says whether one of the numbers has the form, and one of the cues near it.
func isCued(fields []string, numbers []int, form *regexp.Regexp, cues []string) bool {
	searched := 0
	for _, at := range numbers {
		if !form.MatchString(year.ReplaceAllString(fields[at], "")) {
			continue
		}
		start, end := max(searched, at-cueWords), min(len(fields), at+cueWords)
		if hasCue(strings.Join(fields[start:end], " "), cues) {
			return true
		}
		searched = end
	}
	return false
}

// isLoneShout says that a field is in capitals and follows a colon or "is", as a code with no digit does.
func isLoneShout(fields []string, i int) bool {
	return i > 0 && (fields[i-1] == "is" || strings.HasSuffix(fields[i-1], ":")) && !strings.ContainsFunc(fields[i], unicode.IsLower)
}
