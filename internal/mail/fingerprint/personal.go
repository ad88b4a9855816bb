package fingerprint

// This file finds codes and receipts.

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxNumbers of a message are looked at, and cueWords on either side of each.
const maxNumbers, cueWords = 64, 12

var (
	year   = regexp.MustCompile(`\b20[0-4]\d\b`)
	amount = regexp.MustCompile(`\d[.,]\d\d\b|\p{Sc}\d`)
	serial = regexp.MustCompile(`(\p{Nd}-?){4}|#\d\d|\b[A-Z\d][A-Z\d-]{4,}\b|\d[a-zA-Z]+\d|[a-zA-Z]\d+[a-zA-Z]`)
	// bareNumber is no part of a link, a price, a date or a telephone number.
	bareNumber = regexp.MustCompile(`(?:^[("*]*|[:\P{ASCII}])(\d{4,8})(?:[.,!)"*]*$|,?\P{ASCII})`)
)

// isPersonal looks for a number that has the form of a code, or that the words around it call a code, an order or a sum paid.
// If the subject says so, any number or link will do.
func (b *body) isPersonal(written string) bool {
	title := folded(subject(b.header))
	written = title + " " + written
	varies := strings.ContainsFunc(written, unicode.IsDigit) || strings.Contains(written, "://") ||
		slices.ContainsFunc(b.pages, func(p *page) bool { return p.linked })
	if hasCue(title, codeCues) || varies && hasCue(title, subjectCues) {
		return true
	}
	fields := withNumbersJoined(strings.Fields(written))
	numbers := numbersAmong(fields)
	return slices.ContainsFunc(numbers, func(at int) bool { return isLikeACode(fields[at], at) }) ||
		isCued(fields, numbers, serial, serialCues) || isCued(fields, numbers, amount, sumCues)
}

// isLikeACode needs no language. A short number must come early, and be neither round nor a year.
func isLikeACode(field string, at int) bool {
	const longDigits = 6
	found := bareNumber.FindStringSubmatch(field)
	if found == nil {
		return false
	}
	digits := found[1]
	return len(digits) >= longDigits || at < briefWords && !strings.HasSuffix(digits, "00") && !year.MatchString(digits)
}

// withNumbersJoined makes one field of a code that is written in groups.
func withNumbersJoined(fields []string) (joined []string) {
	const groupDigits, codeDigits = 3, 8
	isNumber := func(field string, digits int) bool {
		return len(field) <= digits && strings.Trim(field, "0123456789") == ""
	}
	for _, field := range fields {
		if last := len(joined) - 1; last >= 0 && isNumber(strings.TrimRight(field, ".,"), groupDigits) && isNumber(joined[last], codeDigits) {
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
		if strings.ContainsFunc(fields[i], unicode.IsDigit) && !strings.Contains(fields[i], "://") || isLoneShout(fields, i) {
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
