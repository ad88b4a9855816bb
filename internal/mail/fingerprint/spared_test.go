package fingerprint

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

const (
	footer = "\r\n\r\nRegistered in England and Wales, with offices in three towns. Please consider the environment before printing.\r\n"
	photo  = "\r\n--b\r\nContent-Type: image/jpeg; name=a.jpg\r\nContent-Transfer-Encoding: base64\r\n\r\nAAAA\r\n"
	pdf    = "\r\n--b\r\nContent-Type: application/pdf\r\nContent-Disposition: attachment\r\n\r\n%PDF\r\n"
	bounce = "I'm sorry to have to inform you that your message could not be delivered to one or more recipients.\r\n"
)

func canBeMarked(message string) bool {
	m := describe([]byte(message), "")
	return len(m.Keys) > 0 && !m.Spared
}

func TestMailThatIsOnePersonsIsSparedAndKeepsItsTraits(t *testing.T) {
	disclaimer := strings.Repeat(footer+notice, 5)
	for name, message := range map[string]string{
		"a delivery report":          "Content-Type: multipart/report; boundary=b\r\n\r\n--b\r\n\r\n" + bounce,
		"an old bounce":              "From: MAILER-DAEMON@a.example (Mail Delivery System)\r\n\r\n" + bounce,
		"a stored bounce":            "Return-Path: <>\r\n\r\n" + bounce,
		"an automatic reply":         "Auto-Submitted: auto-replied\r\nIn-Reply-To: <a@b>\r\n\r\n" + sentence,
		"one by its subject":         "Subject: Out of Office: Lunch\r\n\r\n" + sentence,
		"a code":                     "\r\nHello, please use this one-time code to sign in: 493817" + disclaimer,
		"one in two halves":          "\r\nHello, please use this one-time code to sign in: 493 817" + disclaimer,
		"one with letters":           "\r\nHello, please use this one-time code to sign in: K7Q-X2M" + disclaimer,
		"one of letters alone":       "\r\nHello, please use this one-time code to sign in: KQEWAZ" + disclaimer,
		"one in a page":              asHTML + "<p>Hello, here is what you need for your login</p>\r\n" + strings.Repeat("\t \r\n", 200) + "<h1>4938</h1>" + disclaimer,
		"one in the subject":         "Subject: 493817 is your code\r\n\r\n" + sentence + disclaimer,
		"one in Chinese":             "\r\n尊敬的用户您好，您的验证码是4938，请勿泄露给任何其他人",
		"one in Swahili":             "\r\nHabari, tafadhali tumia nambari hii kuingia kwenye akaunti yako leo: 493817",
		"one that is not called so":  "\r\nEnter 482913 in the app to continue, within ten minutes." + disclaimer,
		"a short one":                "\r\nType this number to continue:\r\n\r\n 4829" + disclaimer,
		"one of words":               "Subject: Your login code\r\n\r\nIt is apple-river-stone." + disclaimer,
		"a fare":                     "\r\nWe hope you enjoyed your ride this evening. You paid £8.50." + disclaimer,
		"a reply in German":          "Subject: Automatische Antwort: Hallo\r\n\r\n" + sentence,
		"a named link":               asHTML + `<a href="https://a.example/">Holiday Photos</a><p>` + footer,
		"a footer alone":             "\r\n\r\n__________" + footer,
		"a receipt":                  "Subject: Your receipt\r\n\r\nThank you for riding with us this evening. We charged your card $8.50." + disclaimer,
		"an order":                   "\r\nThank you for shopping with us today. Your order #A-20931 is on its way." + disclaimer,
		"a link that logs in":        "Subject: Reset your password\r\n" + asHTML + `Somebody asked us for a way in. <a href="https://a.example/r/x7Kq92mPz4Lw8Rt1">Reset your password</a>` + disclaimer,
		"a bare link":                "\r\nhttps://video.example/watch?v=a" + footer,
		"one with a few words":       "\r\nHave you seen this? youtu.be/a" + footer,
		"one in HTML":                asHTML + `<div><a href="https://a.example/">https://a.example/</a></div>` + designedPage + footer,
		"one below a banner":         "\r\n" + caution + "__________\r\nhttps://video.example/watch?v=a" + footer,
		"an attached photo":          multipart + "--b\r\n" + footer + photo,
		"one of no type":             multipart + "--b\r\n" + footer + strings.Replace(photo, "image/jpeg", "application/octet-stream", 1),
		"an inline photo":            asHTML + `<img src="cid:a">` + footer,
		"a bare file":                multipart + "--b\r\n\r\n" + notice + pdf,
		"a scanner's file":           multipart + "--b\r\n\r\nPlease open the attached document. It was sent to you from a printer in the hall." + pdf,
		"an attached message":        multipart + "--b\r\n" + footer + "--b\r\nContent-Type: message/rfc822\r\n\r\n\r\n" + sentence,
		"an invitation":              multipart + "--b\r\n" + footer + "--b\r\nContent-Type: text/calendar\r\n\r\nBEGIN:VCALENDAR",
		"a word and a forward":       "Subject: Fwd: Offer\r\n\r\nFYI\r\n________\r\n" + sentence,
		"ciphertext":                 "\r\n" + caution + "-----BEGIN PGP MESSAGE-----\r\n\r\njA0ECQMC\r\n-----END PGP MESSAGE-----" + footer,
		"a link below a bare banner": "\r\n" + caution + "\r\nhttps://video.example/watch?v=a" + footer,
		"a footer with no rule":      "Subject: Call me" + footer,
		"a word and a footer":        "\r\nOK\r\n-- " + footer,
		"a letter of figures":        "\r\n" + sentence + "\r\n120/80 118/79 131/85 122/81 119/77 125/82" + footer,
		"one with names, at the end": "\r\n" + sentence + "\r\nAda 3, Bram 12, Dev 7",
		"one that Outlook shows":     asHTML + sentence + "<!--[if mso]><p>Could you feed the cat tomorrow?</p><![endif]-->",
		"a note of absence":          "Subject: Re: Plans\r\n\r\nI am away from my desk this week. " + sentence,
		"a word and a citation":      "\r\nThanks\r\n> " + sentence,
	} {
		if m := describe([]byte(message), ""); !m.Spared || m.Reply || len(m.Traits) < len(passageOrders) {
			t.Errorf("%s: spared is %v and reply %v, with %d traits", name, m.Spared, m.Reply, len(m.Traits))
		}
	}
}

func TestOrdinarySpamIsNotSpared(t *testing.T) {
	for name, message := range map[string]string{
		"not automatic":      "Auto-Submitted: no\r\n\r\n" + sentence,
		"a link":             "\r\n" + sentence + "Order at https://shop.example/sale",
		"a tracked link":     "\r\n" + sentence + "Order at https://shop.example/c/x7Kq92mPz4Lw8Rt1",
		"a price":            "\r\n" + sentence + "Order now, for $19.99, until the end of 2027.",
		"a random token":     "\r\n" + sentence + "9f86d081884c7d659a2feaa0c55ad015",
		"a file":             multipart + "--b\r\n\r\n" + sentence + pdf,
		"a later picture":    asHTML + sentence + designedPage,
		"five figures":       "\r\n" + sentence + "in sizes 6, 8, 10, 12, 14",
		"styles for Outlook": asHTML + "<!--[if mso]><style>td, th, p, a { margin: 0 }</style><table><tr><td><![endif]-->" + sentence,
		"a signature":        "\r\n" + sentence + "-- " + footer,
	} {
		if !canBeMarked(message) {
			t.Errorf("%s: %s", name, Read([]byte(message)).Spared)
		}
	}
}

func TestAShortSpamThatPosesAsANoticeCanBeMarked(t *testing.T) {
	if knownbug.Open(t, "F77", `with a cue it cannot be marked`) {
		return
	}
	const spam = "Subject: Winner\r\n\r\nEvery watch in our warehouse is yours for a tenth of its price, with free delivery until Friday."
	if !canBeMarked(spam) {
		t.Fatal("setting up: it is spared anyway")
	}
	if !canBeMarked(spam + " Your prize is ready.") {
		t.Error("with a cue it cannot be marked")
	}
}

const motto = "\r\n\r\nOur school is proud of its pupils, and has served this town for a century.\r\n"

func TestALinkBetweenAnyBannerAndAFooterIsSpared(t *testing.T) {
	if canBeMarked(motto + "https://video.example/watch?v=a" + footer) {
		t.Error("it can be marked")
	}
}

// This has the form of any spam, and no cue.
func TestAWrappingWithNoLetterInItIsSpared(t *testing.T) {
	if !knownbug.Open(t, "M120", `it can be marked`) && canBeMarked("Subject: Call me"+motto) {
		t.Error("it can be marked")
	}
}

func TestWhatABounceReturnsIsLookedUpAndNotReported(t *testing.T) {
	spam := []byte("\r\n" + sentence)
	dressed := []byte("Content-Type: multipart/report; boundary=b\r\n\r\n--b\r\n\r\n" + bounce + "--b\r\nContent-Type: message/rfc822\r\n\r\n" + string(spam))
	for _, key := range reported(spam) {
		if !share([][]byte{key}, sought(dressed)) {
			t.Errorf("%.4x is not looked up", key)
		}
	}
	if share(reported(dressed), sought(spam)) {
		t.Error("a key of what it returns is reported")
	}
}
