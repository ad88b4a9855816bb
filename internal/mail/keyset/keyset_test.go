package keyset

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/pyzor"
)

const (
	news = "From: office@parish.example\n\nThe summer fair will be held on the green behind the church, and we still need people to bake cakes.\n"
	weak = "Authentication-Results: mx.example; dkim=pass header.d=parish.example\nDKIM-Signature: d=parish.example; l=9\n"
)

func copyKey(signer string) string {
	m, _ := Describe([]byte(news), signer)
	return fmt.Sprintf("%x", []byte(m.Keys[0].Fingerprint))
}

func wrapped(message, boundary string) string {
	return fmt.Sprintf("Content-Type: multipart/mixed; boundary=%[1]s\n\n--%[1]s\n\nThe software on this system has found this message to be spam, for these reasons.\n"+
		"--%[1]s\nContent-Type: message/rfc822; x-spam-type=original\n\n%[2]s\n--%[1]s--\n", boundary, message)
}

func TestWhatIsClearedIsWhatWasScored(t *testing.T) {
	unsigned, signed := copyKey(""), copyKey("parish.example")
	for name, tc := range map[string]struct{ saved, want, not string }{
		"wrapped":                      {wrapped(news, "a"), unsigned, signed},
		"wrapped twice":                {wrapped(wrapped(news, "a"), "b"), unsigned, signed},
		"weakly signed":                {"X-Tallyfold: popular; fingerprint=" + unsigned + "\n" + weak + news, unsigned, "none"},
		"weakly signed, and unscanned": {"X-Tallyfold: unavailable\n" + weak + news, unsigned, "none"},
		"signed, by the milter's word": {"X-Tallyfold: related; signer=parish.example;\n fingerprint=" + signed + "\n" + news, signed, unsigned},
		"signed, by nobody's word":     {"DKIM-Signature: d=parish.example\n" + news, signed, "none"},
	} {
		keys, err := Of([]byte(tc.saved), "")
		if got := fmt.Sprintf("%x", keys); err != nil || !strings.Contains(got, tc.want) || strings.Contains(got, tc.not) {
			t.Errorf("%s: got %s, want %s (%v)", name, got, tc.want, err)
		}
	}
}

func TestACopyThatWasChangedAfterItsScanIsNotCleared(t *testing.T) {
	saved := "X-Tallyfold: popular; fingerprint=" + copyKey("") + "\n" + news + "This message was checked by our gateway.\n"
	if keys, err := Of([]byte(saved), ""); err == nil || !strings.Contains(err.Error(), copyKey("")) {
		t.Errorf("got %x, %v", keys, err)
	}
}

func TestAWrappingThatCameFromOutsideStaysOn(t *testing.T) {
	outer := signedBy("", fingerprint.Read([]byte(wrapped(news, "a")))).Keys[0].Fingerprint
	for header, want := range map[string]string{
		fmt.Sprintf("X-Tallyfold: not_popular; fingerprint=%x\nX-Spam-Tallyfold: spam; fingerprint=%s\n", []byte(outer), copyKey("")): "on",
		"X-Tallyfold: uncounted; reason=empty\n":                              "on",
		"X-Spam-Tallyfold: popular; fingerprint=" + copyKey("") + "\n":        "off",
		"X-Tallyfold: popular; fingerprint=00000000" + copyKey("")[8:] + "\n": "unsure",
	} {
		got := "on"
		if s, err := Open([]byte(header + wrapped(news, "a"))); err != nil {
			got = "unsure"
		} else if s.From != "" {
			got = "off"
		}
		if got != want {
			t.Errorf("it is %s under %s", got, header)
		}
	}
}

func TestClearingABounceClearsNothingOfTheMessageThatItReturns(t *testing.T) {
	inner, _ := Of([]byte(news), "")
	bounce := "Auto-Submitted: auto-replied\n" + strings.Replace(wrapped(news, "a"), "; x-spam-type=original", "", 1)
	keys, err := Of([]byte(bounce), "")
	for _, key := range inner {
		if err != nil || strings.Contains(fmt.Sprintf("%x", keys), fmt.Sprintf("%x", key)) {
			t.Errorf("it asks for %x (%v)", key, err)
		}
	}
	if keys, err := Of([]byte(strings.Replace(bounce, "on this system has found this message to be spam", "", 1)), ""); err == nil {
		t.Errorf("for a short one it asks for %x", keys)
	}
}

func TestOnlyACopyThatIsIntactIsClearedNarrowly(t *testing.T) {
	m, _ := Describe([]byte(news+"https://a.example/"), "")
	whole, _ := fingerprint.SpamKeys(m)
	header := fmt.Sprintf("X-Tallyfold: popular; whole=%.4x; fingerprint=%s\n", whole, copyKey(""))
	for link, narrow := range map[string]bool{"https://a.example/": true, "https://checked.example/?a": false} {
		keys, err := Of([]byte(header+news+link), "")
		if err != nil || strings.Contains(fmt.Sprintf("%x", keys), fmt.Sprintf("%x", fingerprint.NarrowKey(keys[0]))) != narrow {
			t.Errorf("with %s: %x, %v", link, keys, err)
		}
	}
}

func TestAWrappingThatWasSentComesOffOnlyByTheMiltersWord(t *testing.T) {
	const sent = "Received: from a.example (unknown [192.0.2.7])\n\tby mx (Postfix) with ESMTPS id A1\n"
	for header, off := range map[string]bool{
		sent:                                false,
		"X-Tallyfold: unavailable\n" + sent: false,
		sent + "X-Spam-Tallyfold: popular; fingerprint=" + copyKey("") + "\n":                                           false,
		"X-Tallyfold: popular; fingerprint=" + copyKey("") + "\n" + sent:                                                true,
		"Received: from mx by mx with LMTP id 1\nReceived: from localhost by mx\n\twith SpamAssassin (version 4.0.1)\n": true,
	} {
		if s, err := Open([]byte(header + wrapped(news, "a"))); (err == nil) != off || (s.From != "") != off {
			t.Errorf("under %s it is from %q (%v)", header, s.From, err)
		}
	}
}

func TestAFileNamesItsOutlineAndBothDigestsThatAnMboxAllows(t *testing.T) {
	const quoting = news + ">From what I hear it will be dry.\n"
	m, _ := Describe([]byte(quoting+"https://a.example/b"), "")
	outline, _ := fingerprint.OutlineKeys(m)
	keys, err := ofFile([]byte("From a@b.example Mon Jan  4 21:00:00 2027\n"+quoting+"https://a.example/b"), "")
	for i, want := range [][]byte{outline, pyzor.Digest([]byte(quoting)), pyzor.Digest([]byte(strings.Replace(quoting, ">", "", 1)))} {
		if !strings.Contains(fmt.Sprintf("%x", keys), fmt.Sprintf("%x", want)) {
			t.Errorf("key %d is missing (%v)", i, err)
		}
	}
}

func TestACopyThatCameInAnOutageIsClearedWidely(t *testing.T) {
	for _, header := range []string{"X-Tallyfold: unavailable\n", "Received: from a.example by mx with ESMTP\n"} {
		keys, err := Of([]byte(header+news), "")
		if err != nil || strings.Contains(fmt.Sprintf("%x", keys), fmt.Sprintf("%x", fingerprint.NarrowKey(keys[0]))) {
			t.Errorf("under %s it is not (%v)", header, err)
		}
	}
}

func TestClearingSignedMailLeavesOutItsUnsignedPhishingCopies(t *testing.T) {
	unsigned, _ := Of([]byte(news), "")
	keys, err := Of([]byte(news), "parish.example")
	if err != nil || !strings.Contains(fmt.Sprintf("%x", keys), fmt.Sprintf("%x", fingerprint.NarrowKey(unsigned[0]))) {
		t.Errorf("its outline covers them (%v)", err)
	}
}
