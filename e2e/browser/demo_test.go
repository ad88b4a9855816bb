//go:build mail

package browser

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/demo"
)

func TestTheLiveView(t *testing.T) {
	sideBySide(t)
	url, stop := startDemo(t, 12)
	b := open(t, url)
	b.count("#peers .peer", 12)
	b.see("#events", "Campaign 1 is flagged")

	// The keyboard reaches the controls first, and in order.
	b.press(kb.Tab + kb.Tab + kb.Tab + kb.Enter)
	b.count("#peers .lying", 4)
	b.click("#newsletter")
	b.see("#centre", `Newsletter 2\s+0 of 8`)
	b.see("#events", "Campaign 1 ends")
	b.click("#campaign")
	b.see("#centre", `Campaign 2\s+8 of 8\s+honest relays flag it`)
	b.see(`[data-key="Newsletter 2"]`, "Only reported")
	b.look("live")

	b.click("#cut")
	b.await(`[...document.querySelectorAll("#peers title")].filter((e) => /stale, cut off/.test(e.textContent)).length`, "^3$")
	b.see("#state", "stale")
	b.see("#cut", "Heal the network")
	b.look("cut")
	b.click("#cut")
	b.see("#state", "All current")

	b.do(chromedp.Navigate(b.eval(`document.querySelector("#peers a:last-child").href.baseVal`)))
	b.see("#identity", "Peer 11 in a network of 12")

	b.do(chromedp.Navigate(otherSite(t)))
	b.eval(fmt.Sprintf(`fetch(%q, {method: "POST", mode: "no-cors"})`, url+"cut"))
	b.do(chromedp.Navigate(url))
	b.see("#events", "The network is healed")
	b.see("#cut", "Cut the network")

	stop()
	b.see("#state", "Stopped")
}

// startDemo returns the link that the demo prints.
func startDemo(t *testing.T, nodes int) (url string, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	links, ended := make(linkFinder, 1), make(chan error, 1)
	options := demo.Options{Nodes: nodes, Bin: clustertest.Bin(t), Out: links, Stay: true}
	go func() { ended <- demo.Run(ctx, options) }()
	select {
	case url = <-links:
	case err := <-ended:
		t.Fatalf("the demo ended without a link: %v", err)
	}
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("the demo ended with %v", err)
		}
	})
	t.Cleanup(stop)
	return url, stop
}

// linkFinder is a terminal that passes on the first link.
type linkFinder chan string

var link = regexp.MustCompile(`http://\S+`)

func (f linkFinder) Write(line []byte) (int, error) {
	if found := link.Find(line); found != nil && len(f) == 0 {
		f <- string(found)
	}
	return len(line), nil
}

func otherSite(t *testing.T) string {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>Win a prize</p>") }))
	t.Cleanup(site.Close)
	return site.URL
}
