package judge

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
)

// wantTheNextSpared has the network list reports of one reader's signed mail, and judges the next reader's.
func wantTheNextSpared(t *testing.T, text, first, second string) {
	t.Helper()
	junked, next := message(fmt.Sprintf(text, first), "a.example"), message(fmt.Sprintf(text, second), "a.example")
	if f, _ := newJudge(t).Judge(denounced(t, junked, client.Popular), next, time.Now()); f.Status == client.Spam {
		t.Errorf("the next reader's login with %s is spam", second)
	}
}

const loginMail = "Subject: Welcome back\n\nHello,\n\nyour one-time password is %s. Nobody from the bank will ever ask you for it."

func TestReportsOfALoginByDigitsSpareTheNext(t *testing.T) {
	wantTheNextSpared(t, loginMail, "493817", "771204")
}

func TestReportsOfALoginOfAnyKindSpareTheNext(t *testing.T) {
	if knownbug.Open(t, "K319", `^the next reader's login with \S+ is spam`) {
		return
	}
	wantTheNextSpared(t, loginMail, "K7Q4X2M9", "P3W8Z5R6")
	wantTheNextSpared(t, "Subject: Sign in\n\nHello,\n\nfollow this link to sign in to your account. It works only once, and for ten minutes.\n\nhttps://a.example/login?token=%s\n",
		"x7Kq92mPz4Lw8Rt1Vb6N", "c3Hd58sYj1Fu7Ge4Qa9T")
}

// The askers have only the fingerprint in a header. TestClearingOneMessageLeavesItsPhishingCopySpam gives them the file.
func TestClearingAFingerprintLeavesAPhishingCopySpam(t *testing.T) {
	if knownbug.Open(t, "K323", `^the reported copy is cleared`) {
		return
	}
	original, clone := message(campaigned, ""), message(campaigned+"https://thief.example/", "")
	n := clearedKeys{denounced(t, clone, client.Popular), [][]byte{original.Keys[0].Fingerprint}}
	if f, _ := newJudge(t).Judge(n, clone, time.Now()); f.Status != client.Spam {
		t.Errorf("the reported copy is %s", f.Status)
	}
}
