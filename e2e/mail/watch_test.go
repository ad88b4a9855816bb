//go:build mail

package mail

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/watch"
)

// clearKey has enough members ask that a key be marked no more, or take that back.
func (n network) clearKey(key string, undo bool) {
	for i := range threshold {
		eventually(n.t, func() error {
			_, err := n.client(i).Clear(n.t.Context(), client.ClearRequest{Fingerprints: []string{key}, Undo: undo})
			return err
		})
	}
}

// furtherHost starts another Postfix of a relay's site, which uses the same milter.
func (r *relay) furtherHost(t *testing.T, domain string) *relay {
	host := &relay{t: t, domain: domain, smtp: freeAddress(t), dir: openDir(t), milterAddress: r.milterAddress}
	host.startPostfix(byTheGuide(t))
	return host
}

// deliver returns the server, the queue id that it told the sender, and the Message-ID.
func (r *relay) deliver(name, message string) string {
	reply := r.send("reader", "Message-ID:\n <"+name+"@sender.example>\n"+message)
	_, id, _ := strings.Cut(strings.TrimSpace(reply), "queued as ")
	r.collect(1)
	return fmt.Sprintf("mx.%s %s <%s@sender.example>", r.domain, id, name)
}

// awaitEvents waits until a watch has printed so many about a key, and compares them.
func awaitEvents(t *testing.T, watcher *daemon, key string, want ...string) {
	t.Helper()
	var got []string
	eventually(t, func() error {
		got = nil
		for line := range strings.Lines(watcher.output()) {
			if e := (watch.Event{}); json.Unmarshal([]byte(line), &e) == nil && e.Fingerprint == key {
				text := strings.TrimSpace(e.Kind + " " + e.Status)
				for _, c := range e.Copies {
					text += fmt.Sprintf(", %s %s %s", c.Server, c.QueueID, c.MessageID)
				}
				got = append(got, text)
			}
		}
		if len(got) < len(want) {
			return fmt.Errorf("it has printed only %q", got)
		}
		return nil
	})
	if !slices.Equal(got, want) {
		t.Fatalf("it has printed %q, want %q", got, want)
	}
}

func TestASiteWithFourHostsCountsOnceAndIsToldOfEachCopy(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), personalised(0)
	first, key := n.relay(0, byTheGuide(t)), keysOf(t, spam, "")[0]
	watcher := startDaemon(t, "tallyfold", "watch", "--json", "--dir", n.nodeDir(0))
	listed := "listed popular, " + first.deliver("0", spam)
	first.deliver("wanted", letter("choir.example", 0, news))
	for i := 1; i < threshold; i++ {
		listed += ", " + first.furtherHost(t, fmt.Sprint("host", i, ".example")).deliver(fmt.Sprint(i), spam)
	}
	for i := 1; i < threshold; i++ {
		eventually(t, func() error {
			tally, err := n.client(peers-1).Tally(t.Context(), key, "claim", 0)
			if err == nil && (tally.Count == nil || *tally.Count != i) {
				err = fmt.Errorf("%d sites have it, and the tally is %+v", i, tally)
			}
			return err
		})
		awaitEvents(t, watcher, key)
		n.claim(i, []string{key})
	}
	awaitEvents(t, watcher, key, listed)

	cleared := "cleared, " + first.deliver("marked", spam)
	n.clearKey(key, false)
	awaitEvents(t, watcher, key, listed, cleared)
	n.clearKey(key, true)
	awaitEvents(t, watcher, key, listed, cleared, "uncleared", listed)
}

func TestWatchTellsOfAListingThatCameAndWentWhileItsNodeWasDown(t *testing.T) {
	withEitherWindow(t, 8, testWatchOfALapsedListing)
}

func testWatchOfALapsedListing(t *testing.T, h trace.Header) {
	t.Parallel()
	const own = peers - 1
	n, spam, port := startWithPortsAnd(t, h), personalised(own), freeAddress(t)
	r, key, other := n.relay(own, byTheGuide(t, "--scan", port)), keysOf(t, spam, "")[0], strings.Repeat("ab", 20)
	want := "listed remembered, " + r.deliver("postfix", spam) + ",  Q7 <rspamd@sender.example>"
	awaitOutput(t, "Action:", "Message-ID: <rspamd@sender.example>\n"+spam, "rspamc", "--connect", rspamdBefore(t, port, rspamdKeysSite), "--timeout", "60", "--header", "Queue-Id=Q7")
	watcher := startDaemon(t, "tallyfold", "watch", "--json", "--dir", n.nodeDir(own))
	n.list(other)
	awaitEvents(t, watcher, other, "listed popular")

	must(t, n.Kill(own))
	n.list(key)
	n.awaitStatus(0, "claim", key, client.NotPopular)
	must(t, n.Restart(own))
	awaitEvents(t, watcher, key, want)
	awaitEvents(t, startDaemon(t, "tallyfold", "watch", "--json", "--since", "1h", "--dir", n.nodeDir(own)), key, want)
}

func TestEximsQueueIDIsKept(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	reply := eximBefore(t, port).send("reader", personalised(0))
	copies, err := n.client(0).Copies(t.Context())
	if len(copies) != 1 || strings.TrimSpace(reply) != "250 OK id="+copies[0].QueueID || copies[0].Server == "" {
		t.Errorf("Exim said %q, and the node has %+v (%v)", reply, copies, err)
	}
}
