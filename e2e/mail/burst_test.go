//go:build mail

package mail

// This file tests what mail gets between a jury's certificate and the end of the lease.

import (
	"fmt"
	"net/smtp"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

func TestNineTenthsOfABurstAreScored(t *testing.T) { // Not in parallel: the burst must keep its pace.
	const copies, lasts = 150, 15 * time.Second
	h := header("claim")
	h.Epoch = genesis.Defaults().Epoch.Seconds()
	n := startWith(t, cluster.Options{Header: h})
	relays := n.relays(peers)
	for _, r := range relays {
		r.await("reader", letter("choir.example", 0, ""), "delivered [uncounted")
	}

	var sending sync.WaitGroup
	pace := time.NewTicker(lasts / copies)
	defer pace.Stop()
	for i := range copies {
		r := relays[i%peers]
		sending.Go(func() {
			if err := smtp.SendMail(r.smtp, nil, "bounces@sender.example", []string{"reader@" + r.domain}, []byte(personalised(i%peers))); err != nil {
				t.Errorf("copy %d: %v", i, err)
			}
		})
		<-pace.C
	}
	sending.Wait()

	scored, counted := 0, 0
	for i, r := range relays {
		for _, message := range r.collect((copies - i + peers - 1) / peers) {
			if said := ourHeader.FindString(message); strings.HasPrefix(said, "X-Tallyfold: popular; score=3;") {
				scored++
				counted += strings.Count(said, " count=")
			}
		}
	}
	t.Logf("%d of %d copies were scored, %d of them before the lease ended", scored, copies, scored-counted)
	if scored*10 < copies*9 {
		t.Errorf("only %d of %d copies were scored", scored, copies)
	}
}

func TestCertifiedSpamIsScoredAndRefusedOnlyOnceItIsListed(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	r, spam := n.relay(6, relayOptions{flags: []string{"--claim-action", "reject"}}), letter("watches.example", 0, pitch)
	r.await("reader", spam, "delivered [not_popular")
	key := n.denounce([]int{0, 1, 2, 3}, spam)
	held := 0
	eventually(t, func() error {
		fate := r.fate("reader", spam)
		if strings.HasPrefix(fate, "delivered [spam; score=4;") && !strings.Contains(fate, " count=") {
			held++
		}
		if !strings.HasPrefix(fate, "550 ") {
			return fmt.Errorf("the message's fate is %q", fate)
		}
		return nil
	})
	if v, err := n.client(6).Lookup(t.Context(), key, "claim"); err != nil || v.Certified() || held == 0 {
		t.Errorf("%d copies were scored and delivered, and the next refused while the node says %+v, %v", held, v.Verdict, err)
	}
}

func TestThePortsScoreWhatIsCertified(t *testing.T) {
	t.Parallel()
	n, mail := startWithPorts(t), bulkMail("certified")
	digest := pyzorDigest(t, mail)
	for i := range threshold {
		n.claim(i, []string{digest})
	}
	n.dig(6, "certified scheme=claim", digest+".claim", "TXT")
	n.dig(6, "127.0.0.2", digest+".claim", "A")
	n.pyzor(6, "Certified", mail, "info")
}
