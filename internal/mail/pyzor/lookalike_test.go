package pyzor

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// checkBesideAPhish has the network list a phish, and asks about the mail that it imitates.
func checkBesideAPhish(t *testing.T, greeting string) {
	digestOf := func(greeting, site string) string {
		return fmt.Sprintf("%x", Digest(fmt.Appendf(nil, "\n%s somebody has asked for a new password.\nIf it was you, go to https://%s/reset today.\n", greeting, site)))
	}
	d := newInlet()
	d.Verdicts["claim:"+digestOf(greeting, "thief.example")] = d.Verdicts["claim:"+many]
	if reply := string(answer(d, []byte(ask("check", digestOf("Hello,", "bank.example"))))); !strings.Contains(reply, "\nCount: 0\n") {
		t.Errorf("the bank's own mail is a hit:\n%s", reply)
	}
}

func TestAPhishWithOtherWordsMakesNoHitOfItsOriginal(t *testing.T) { checkBesideAPhish(t, "Urgent!") }

func TestAPhishWithAnotherLinkMakesNoHitOfItsOriginal(t *testing.T) {
	if !knownbug.Open(t, "K321", `^the bank's own mail is a hit`) {
		checkBesideAPhish(t, "Hello,")
	}
}
