//go:build mail

package mail

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// Each client reports messages of its own, and withdraws some, while the node is killed. An answer that was lost leaves that message unjudged.
func TestAloneNoKillLosesAConfirmedReportOrWithdrawal(t *testing.T) {
	t.Parallel()
	const clients, kills = 8, 6
	site := setUpAlone(t)
	node, operator := client.New(site.api, nil), client.Reporter{By: client.ByOperator}
	message := func(name string) client.Message { return client.Message{Whole: []byte(name)} }
	var (
		working   sync.WaitGroup
		stop      atomic.Bool
		confirmed atomic.Int64
		wanted    sync.Map // The status of each message that is judged.
		begun     atomic.Int64
	)
	for range clients {
		working.Go(func() {
			for !stop.Load() {
				name, status := fmt.Sprint("message ", begun.Add(1)), client.Spam
				_, err := node.ReportSpam(t.Context(), client.SpamReport{Reporter: operator, Message: message(name)})
				if err == nil && rand.IntN(2) == 0 {
					_, err = node.Withdraw(t.Context(), client.Withdrawal{Reporter: operator, Message: new(message(name))})
					status = client.Uncounted // It has no key of a delivery.
				}
				if err == nil {
					wanted.Store(name, status)
					confirmed.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	defer working.Wait()
	defer stop.Store(true)
	for kill := range int64(kills) {
		eventually(t, func() error {
			if confirmed.Load() < 100*(kill+1) {
				return fmt.Errorf("only %d are confirmed", confirmed.Load())
			}
			return nil
		})
		stop.Store(kill == kills-1)
		site.program.stop()
		site.start()
	}
	working.Wait()
	for name, status := range wanted.Range {
		if got, err := node.Forecast(t.Context(), message(name.(string))); err != nil || got.Status != status {
			t.Errorf("%s is %s (%v), want %s", name, got.Status, err, status)
		}
	}
	t.Logf("%d were judged. %d more were sent to a node that was down, or killed before its answer", confirmed.Load(), begun.Load()-confirmed.Load())
}
