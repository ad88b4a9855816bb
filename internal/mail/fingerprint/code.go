package fingerprint

// This file finds one-time codes. It has no part in a fingerprint, so relays need not agree on it.

import (
	"slices"
	"strings"
)

const (
	leastCodeDigits, mostCodeDigits = 4, 10
	// codeReachBytes is how far a code may be from the word that announces it: about a sentence.
	codeReachBytes = 100
)

// codeStems announce a code. Those that occur inside everyday words have a space before them.
var codeStems = []string{
	"code", "passw", " pin", " otp", "one-time", "verif", "vérif", "código", "codice", " kod", "код", "验证码", "驗證碼", "コード", "인증",
}

// hasCode says whether a text, in lower case and on one line, has a short number near such a word.
func hasCode(text string) bool {
	for start := 0; start < len(text); start++ {
		if !isDigit(text[start]) {
			continue
		}
		end, digits := number(text, start)
		if isCode(text, start, end, digits) {
			near := text[max(0, start-codeReachBytes):min(len(text), end+codeReachBytes)]
			if slices.ContainsFunc(codeStems, func(stem string) bool { return strings.Contains(near, stem) }) {
				return true
			}
		}
		start = end
	}
	return false
}

// number reads on from a digit, over single spaces and hyphens too, as in 493 817.
func number(text string, start int) (end, digits int) {
	for end = start; end < len(text); end++ {
		if isDigit(text[end]) {
			digits++
		} else if text[end] != ' ' && text[end] != '-' || end+1 == len(text) || !isDigit(text[end+1]) {
			break
		}
	}
	return end, digits
}

// isCode leaves out years, prices, and the pieces of links and of longer words.
func isCode(text string, start, end, digits int) bool {
	const joined = "abcdefghijklmnopqrstuvwxyz/_%$"
	year := digits == 4 && strings.HasPrefix(text[start:], "20")
	return digits >= leastCodeDigits && digits <= mostCodeDigits && !year &&
		!strings.ContainsAny(text[max(0, start-1):start], joined) && !strings.ContainsAny(text[end:min(len(text), end+1)], joined)
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
