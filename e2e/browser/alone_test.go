//go:build mail

package browser

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestALoneSitesPageSearchesItsScoredMailAfterARestart(t *testing.T) {
	sideBySide(t)
	free, err := net.Listen("tcp", "127.251.4.1:0") // No other test takes a port of this address.
	must(t, err)
	must(t, free.Close())
	dir, api := t.TempDir(), "http://"+free.Addr().String()
	must(t, home.WriteConfig(dir, home.Config{Alone: true, API: free.Addr().String()}))
	start := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- node.Run(ctx, dir, node.Options{Log: slog.New(slog.DiscardHandler)}) }()
		awaitCode(t, api, http.StatusOK)
		return func() { cancel(); must(t, <-ended) }
	}
	stop := start()
	key, _ := hex.DecodeString(fingerprint(1))
	for i := range 60 {
		m := client.Message{Keys: []client.Key{{Fingerprint: key}}, From: "sales@watches.example", Subject: "Watches", Recipients: []string{fmt.Sprintf("user%d@example.org", i)}}
		m.Server, m.QueueID = "mx.example.org", fmt.Sprintf("4C1F62A0%02X", i)
		_, err := client.New(api, nil).Judge(t.Context(), m)
		must(t, err)
	}
	stop()
	defer start()()

	b := open(t, api)
	b.see("#state", "Alone")
	b.see("#marks", `(?s)to user59@.*related, score 1. Bulk here: many of this site's recipients.*4C1F62A03B`)
	b.count("#marks tr", 8)
	b.await(`document.querySelector("#neighbours").checkVisibility() + ""`, "false")
	b.look("alone")
	b.click("#more-marks")
	b.count("#marks tr", 40)
	b.do(chromedp.Focus(chromedp.ID("mail-query")))
	b.press("WATCH user12@")
	b.count("#marks tr", 1)
	b.see("#marks", "4C1F62A00C")
	b.press("nowhere")
	b.see("#no-marks", "No scored mail of the last week matches")
}

func TestThePageShowsAColleaguesRequestToClear(t *testing.T) {
	sideBySide(t)
	const reason = `<img src=x> the parish newsletter`
	n := start(t, 5, 2)
	b := open(t, n.API(0))
	b.see("#state", "Current")
	_, err := client.New(n.API(1), nil).Clear(t.Context(), client.ClearRequest{Fingerprints: []string{fingerprint(1)}, Reason: reason})
	must(t, err)
	b.see("#requests", `(?s)1 open.*`+reason+`.*1 of 2 members.*tallyfold clear `+fingerprint(1))
	b.count("#requests img", 0)
	b.click("#requests button")
	b.see("#no-marks", "No scored mail of the last week matches")
	b.look("requests")
	_, err = client.New(n.API(0), nil).Clear(t.Context(), client.ClearRequest{Fingerprints: []string{fingerprint(1)}})
	must(t, err)
	b.await(`document.querySelector("#requests").checkVisibility() + ""`, "false")
}
