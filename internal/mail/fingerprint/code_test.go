package fingerprint

import (
	"math/rand/v2"
	"testing"
)

func TestOneTimeCodesAreFound(t *testing.T) {
	for text, want := range map[string]bool{
		"Your one-time code is 493817.":              true,
		"493 817 is your verification\r\ncode":       true,
		"Enter the PIN\r\n\r\n    4938":              true,
		"Ihr Bestätigungscode: G-493817":             true,
		"您的验证码是493817，请勿泄露":                          true,
		"Use the code SAVE20 before May 2027":        false,
		"Free shipping on 5000 watches":              false,
		"Your code: https://shop.example/493817/buy": false,
		"With this code it costs $1299":              false,
	} {
		if got := Read([]byte("\r\n" + sentence + text)).HasCode; got != want {
			t.Errorf("%q: got %v", text, got)
		}
	}
}

func TestMailingsHaveNoCode(t *testing.T) {
	for _, m := range readTemplates(t, "mailings.txt") {
		if Read(mailing(m, greet)(rand.New(rand.NewPCG(1, 2)))).HasCode {
			t.Errorf("%s would not be counted", m.title)
		}
	}
}
