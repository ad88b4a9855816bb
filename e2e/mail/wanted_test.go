//go:build mail

package mail

// This file sends wanted mail through Postfix, to enough relays that it could be listed.
//
// Each message in testdata/wanted stands for several people's. What differs among them is in braces: a {name},
// a {letter}, a {token}, so many digits as in {6}, or a choice as in {a|b|c|d|e}.

import (
	"fmt"
	"math/rand/v2"
	"net/smtp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
	"golang.org/x/net/html/charset"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// copiesOfEach are enough to list a message, and one more to be marked.
const copiesOfEach = threshold + 1

var (
	ownWords = []string{
		"Could you feed the cat on Sunday?", "The plumber never came, so I stayed in all day for nothing.",
		"We loved the soup, do send the recipe.", "My train gets in just after seven.", "I think the blue one suits you better.",
	}
	blank        = regexp.MustCompile(`\{(\w+|[^{}]*\|[^{}]*)\}`)
	charsetLabel = regexp.MustCompile(`charset=([\w-]+)`)
)

// wanted is one kind of mail, with a copy for each relay.
type wanted struct {
	name, sender string
	copies       []string
}

func readWanted(t *testing.T, file string) (all []wanted) {
	archive, err := txtar.ParseFile("testdata/wanted/" + file + ".txtar")
	must(t, err)
	for _, f := range archive.Files {
		w := wanted{name: f.Name, sender: "office@wanted.example"}
		text, bounce := strings.CutPrefix(string(f.Data), "Return-Path: <>\n")
		if bounce {
			w.sender = ""
		}
		for i := range copiesOfEach {
			w.copies = append(w.copies, fillIn(t, "From: office@wanted.example\nMIME-Version: 1.0\n"+text, i))
		}
		all = append(all, w)
	}
	return all
}

// fillIn returns the ith person's copy, in the character set that it names.
func fillIn(t *testing.T, text string, i int) string {
	random := rand.New(rand.NewPCG(uint64(i), uint64(len(text))))
	drawn := func(count int, from string) (s string) {
		for range count {
			s += string(from[random.IntN(len(from))])
		}
		return s
	}
	text = blank.ReplaceAllStringFunc(text, func(what string) string {
		what = strings.Trim(what, "{}")
		switch digits, _ := strconv.Atoi(what); {
		case digits > 0:
			return drawn(digits, "123456789")
		case what == "token":
			return drawn(32, "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ")
		case what == "name":
			return []string{"Ada", "Bram Smit", "Dev", "Farid Aziz", "Greta"}[i]
		case what == "letter":
			return ownWords[i]
		}
		return strings.Split(what, "|")[i]
	})
	if label := charsetLabel.FindStringSubmatch(text); label != nil {
		encoding, _ := charset.Lookup(label[1])
		encoded, err := encoding.NewEncoder().String(text)
		must(t, err)
		return encoded
	}
	return text
}

func (w wanted) signedBy(signer opendkimSigner) wanted {
	signed := wanted{name: w.name + ", signed", sender: w.sender}
	for _, message := range w.copies {
		signed.copies = append(signed.copies, signer.signSimply(message))
	}
	return signed
}

// realBounces has a Postfix fail to deliver letters, and returns what it tells their senders.
func realBounces(n network, bodyOf func(i int) string) wanted {
	r := n.relay(peers-1, relayOptions{
		settings: "smtpd_milters =\nsmtpd_reject_unlisted_recipient = no\nvirtual_mailbox_maps = inline:{ada@$DOMAIN=inbox/}",
	})
	for i := range copiesOfEach {
		must(n.t, smtp.SendMail(r.smtp, nil, "ada@"+r.domain, []string{"gone@" + r.domain}, []byte(letter(r.domain, i, bodyOf(i)))))
	}
	return wanted{name: "Postfix's bounce", copies: r.collect(copiesOfEach)}
}

// lastHeaders gives all gateways but the last a copy of each, waits until the network has counted those,
// and returns the headers that the last copies then get.
func (n network) lastHeaders(gateways []*relay, all []wanted) map[string]string {
	for i, r := range gateways[:threshold] {
		r.await("reader", letter("a.example", i, ownWords[i]+ownWords[i+1]+"\n"), "delivered ["+client.NotPopular)
		for _, w := range all {
			must(n.t, smtp.SendMail(r.smtp, nil, w.sender, []string{"reader@" + r.domain}, []byte(w.copies[i])))
		}
		r.collect(len(all))
	}
	n.campaign(gateways, "stamp", "", personalised) // It came last, and is listed everywhere.
	headers := map[string]string{}
	for _, w := range all {
		eventually(n.t, func() error {
			if headers[w.name] = gateways[threshold].headerFor(w.sender, w.copies[threshold]); !judged.MatchString(headers[w.name]) {
				return fmt.Errorf("%s has the header %q", w.name, headers[w.name])
			}
			return nil
		})
	}
	return headers
}

var (
	judged = regexp.MustCompile(`score=|^not_popular|^uncounted; reason=empty`)
	isMark = regexp.MustCompile(`^(popular|remembered|reported)`).MatchString
)

func gatewaysByTheGuide(t *testing.T, n network, signer opendkimSigner) (gateways []*relay) {
	o := byTheGuide(t, "--resolver", serveKeys(t, signer), "--source", ownSource)
	for i := range copiesOfEach {
		gateways = append(gateways, n.relay(i, o))
	}
	return gateways
}

func TestNoWantedMailIsMarkedThroughPostfix(t *testing.T) {
	t.Parallel()
	n, signer := start(t, "stamp"), newOpendkim(t, "wanted.example")
	all := []wanted{realBounces(n, func(i int) string { return ownWords[i] })}
	for _, w := range slices.Concat(readWanted(t, "letters"), readWanted(t, "programs"), readWanted(t, "notices")) {
		all = append(all, w, w.signedBy(signer))
	}
	for _, w := range slices.Concat(readWanted(t, "newsletters"), readWanted(t, "missed")) {
		all = append(all, w.signedBy(signer))
	}
	spam := readWanted(t, "../spam")
	returned := realBounces(n, func(int) string {
		return "Lonely hearts in your own town are waiting to hear from you this very evening.\n"
	})
	returned.name = "related: returned by Postfix"
	spam = append(spam, returned)

	headers := n.lastHeaders(gatewaysByTheGuide(t, n, signer), append(all, spam...))
	hinted := 0
	for _, w := range all {
		got := headers[w.name]
		if isMark(got) {
			t.Errorf("%s is marked: %s", w.name, got)
		} else if strings.Contains(got, "score=") {
			hinted++
		}
		if strings.HasSuffix(w.name, ", signed") && !strings.Contains(got, "signer=") && !strings.HasPrefix(got, client.Uncounted) {
			t.Errorf("the signature of %s did not hold: %s", w.name, got)
		}
	}
	for _, s := range spam {
		if want, _, _ := strings.Cut(s.name, ":"); !strings.HasPrefix(headers[s.name], want) {
			t.Errorf("spam that should be %s has %s", s.name, headers[s.name])
		}
	}
	t.Logf("%d kinds of wanted mail, in %d messages; %d kinds got a hint", len(all), len(all)*copiesOfEach, hinted)
}

func TestOnePersonsMailIsSparedThoughItHasNoSignOfThat(t *testing.T) {
	if knownbug.Open(t, "M160", `can be marked`) {
		return
	}
	for _, w := range readWanted(t, "missed") {
		if fingerprint.Read([]byte(w.copies[0])).Spared == "" {
			t.Errorf("%s can be marked", w.name)
		}
	}
}
