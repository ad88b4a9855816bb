//go:build mail

package browser

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/node/home"
)

// One node's page is open while its network lists things, falls silent, and comes back.
func TestTheStatusPage(t *testing.T) {
	sideBySide(t)
	const peers, spam, claimed, rare = 7, 1, 2, 3
	n := start(t, peers, 5)
	b := open(t, n.API(0))
	b.see("#state", "Current")
	b.see("#identity", "Peer 0 in a network of 7")
	b.see("#epoch", `^\d+$`)
	b.see("#freshness", `^[\d.]+ s$`)
	b.see("#heard", "6 of 6")
	b.see("#no-items", "Nothing is listed. That takes 4 holders")

	for node := range peers {
		n.deliver(node, "stamp", spam, spam)
	}
	for node := range 4 {
		n.deliver(node, "claim", claimed, claimed)
	}
	n.deliver(0, "stamp", rare, rare)
	b.see("#items", fingerprint(spam)+`\s+[5-7]\s+Stamped by.*\s+`+fingerprint(claimed)+`\s+4\s+Claimed by more than can be lying.*\s*$`)
	b.see("#saved", "^[1-9]")
	b.count("#charts figure", 4)
	b.await(`document.querySelector("#charts figure").ariaLabel`, `^Observations: .* (0\.[1-9]|[1-9]).* at the peak`)
	b.look("status")

	searchByKeyboard(b, fingerprint(claimed))
	b.search(fingerprint(rare))
	b.see("#no-items", "No listed item matches")
	b.search("<b>pills")
	b.see("#no-items", "only the digits")

	must(t, os.WriteFile(filepath.Join(home.NodeDir(n.Dir(), 0), allow.FileName), []byte("fingerprint "+fingerprint(spam)+"\n"), 0o644))
	b.await(fmt.Sprintf("fetch('v1/items/%s').then((r) => r.text())", fingerprint(spam)), `"allowed":true`)
	b.search("stamp:" + fingerprint(spam))
	b.see("#items", "^"+fingerprint(spam))
	b.click("#items button")
	b.see("#why-trouble", "allow list overrides")
	b.click("#why-close")

	for node := 3; node < peers; node++ {
		must(t, n.Pause(node))
	}
	b.see("#notices", "stale: most neighbours are silent")
	b.see("#state", "Stale")
	b.see("#matches", "may be out of date")
	b.count("#neighbours .silent", 4)
	b.look("stale")

	must(t, n.Kill(0))
	b.see("#state", "Down")
	b.see("#notices", "not answering.*dates from")
	b.look("down")

	must(t, n.Restart(0))
	b.see("#state", "Starting")
	for node := 3; node < peers; node++ {
		must(t, n.Resume(node))
	}
	b.see("#state", "Current")
	b.count("#notices p", 0)
}

// A spammer writes the senders and subjects that the page shows.
func TestTheStatusPageShowsMarksAndAllowsASender(t *testing.T) {
	sideBySide(t)
	const spam, wanted, subject = 1, 2, `<img src=x onerror="document.title='taken'"> & more`
	n := start(t, 5, 2)
	b := open(t, n.API(0))
	b.see("#no-marks", "No mail has come")
	n.deliver(1, "claim", spam, spam)
	n.deliver(2, "claim", spam, spam)
	b.see("#matches", "^1 listed")

	receive := func(item int, m client.Message, want string) {
		t.Helper()
		key, _ := hex.DecodeString(fingerprint(item))
		m.Keys = []client.Key{{Fingerprint: key}}
		if got, err := client.New(n.API(0), nil).Judge(t.Context(), m); err != nil || got.Status != want {
			t.Fatalf("from %s: %+v, %v; want %s", m.From, got, err, want)
		}
	}
	news := client.Message{From: "news@club.example", Subject: "The January programme"}
	receive(wanted, client.Message{From: "ada@home.example"}, client.NotPopular)
	receive(spam, client.Message{From: "*@bank.example", Subject: subject}, client.Popular)
	receive(spam, client.Message{From: "sales@watches.example", Subject: strings.Repeat("Watches", 40)}, client.Popular)
	receive(spam, news, client.Popular)
	b.see("#mail-checked", "^4$")
	b.see("#marks", `(?s)news@club.example.*January.*Listed: 2 relays.*unsigned.*`+regexp.QuoteMeta(subject))
	b.count("#marks img", 0)
	b.count("#marks button:not([hidden])", 2) // The address with a wildcard gets none.

	b.click("#marks button")
	b.see("#allow-result", "Added “spoofable-sender news@club.example”")
	b.see("#marks button", "Allowed")
	receive(spam, news, client.Allowed)
	b.see("#mail-exempt", "^1$")
	b.see("#mail-marked", "^3$")
	b.look("mail")
}

// searchByKeyboard finds a claimed item, reads why it is listed, and comes back to its row.
func searchByKeyboard(b tab, item string) {
	b.press(kb.Tab + strings.ToUpper(item[21:33]))
	b.see("#matches", "^1 found")
	b.press(kb.Tab + kb.Tab + kb.Enter) // Past the choice of evidence.
	b.see("#why", `(?s)`+item+`.*4 holders in epoch.*over a third of the members.*[4-7] of the 7 members drawn to sign`)
	b.await(`fetch(document.querySelector("#why-download").href).then((r) => r.text())`, item+`.*"voters"`)
	b.look("reason")
	b.press(kb.Escape)
	b.await("document.activeElement.textContent", "^"+item+"$")
}

func (b tab) search(text string) {
	b.t.Helper()
	b.do(chromedp.Focus(chromedp.ID("query")))
	b.eval("document.activeElement.select()")
	b.press(text)
}

func TestSearchAmong50000Items(t *testing.T) {
	sideBySide(t)
	const peers, items, batch = 3, 50_000, 500
	n := start(t, peers, 2)
	for i := range items / batch {
		for holder := range 2 {
			n.deliver((2*i+holder)%peers, "stamp", i*batch, (i+1)*batch-1)
		}
	}
	for node := range peers {
		n.deliver(node, "stamp", 777, 777)
	}
	b := open(t, n.API(0))
	b.see("#matches", "^50,000 listed, the top 12 shown")
	b.see("#items", "^"+fingerprint(777))
	b.t.Logf("a search took %s ms", b.eval(`(async (began) => (await fetch("v1/search?q=abc"), Math.round(performance.now() - began)))(performance.now())`))
	b.click("#more")
	b.count("#items tr", 48)

	withABC := 0
	for i := range items {
		if strings.Contains(fingerprint(i), "abc") {
			withABC++
		}
	}
	b.search("abc")
	b.see("#matches", fmt.Sprintf("^%d found", withABC))
	b.search(fingerprint(items - 1)[40:])
	b.see("#items", "^"+fingerprint(items-1))
	b.count("#items tr", 1)
	b.click("#items button")
	b.see("#why-jury", "of the 3 members drawn to sign")
}

func TestTheStatusPageBehindAToken(t *testing.T) {
	sideBySide(t)
	const token = "a-token-of-more-than-twenty-characters"
	n := start(t, 5, 2)
	dir := home.NodeDir(n.Dir(), 0)
	config, err := home.ReadConfig(dir)
	must(t, err)
	config.APITokenFile = "api.token"
	must(t, os.WriteFile(filepath.Join(dir, config.APITokenFile), []byte(token), 0o600))
	must(t, home.WriteConfig(dir, config))
	must(t, n.Restart(0))
	awaitCode(t, n.API(0), http.StatusUnauthorized)

	// A headless browser shows no prompt, but answers the node's challenge from the address.
	b := open(t, strings.Replace(n.API(0), "//", "//anyone:"+token+"@", 1))
	b.see("#state", "Current")
	n.deliver(1, "stamp", 1, 1)
	n.deliver(2, "stamp", 1, 1)
	b.see("#matches", "^1 listed")
	b.click("#items button")
	b.see("#why-jury", "of the 5 members drawn to sign")
}
