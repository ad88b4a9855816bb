package scan

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
)

// stoppedNode takes reports once it is back.
type stoppedNode struct {
	fakeNode
	backAt time.Time
	taken  atomic.Int32
}

func (n *stoppedNode) ReportSpam(context.Context, client.SpamReport) (client.SpamReceipt, error) {
	if time.Now().Before(n.backAt) {
		return client.SpamReceipt{}, syscall.ECONNREFUSED
	}
	n.taken.Add(1)
	return client.SpamReceipt{Status: client.Taken, Keys: []client.Hex{{1}}}, nil
}

func TestReportsThatWaitForTheNodeLeaveRoomForScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &stoppedNode{backAt: time.Now().Add(spamPatience / 2)}
		s := New(configFor(node))
		var inHand atomic.Int32
		for range maxPortConnections {
			inHand.Add(1)
			go func() {
				defer inHand.Add(-1)
				r := httptest.NewRequest("POST", "/spam", strings.NewReader(plain))
				r.Header.Set("Client-IP", "192.0.2.7")
				s.takeSpam(httptest.NewRecorder(), r, quiet)
			}()
		}
		if time.Sleep(time.Second); inHand.Load() > maxPortConnections/2 {
			t.Errorf("reports hold %d of the port's places", inHand.Load())
		}
		if time.Sleep(spamPatience); node.taken.Load() != maxPortConnections {
			t.Errorf("the node got %d", node.taken.Load())
		}
	})
}

// busyNode is over its rate for reports until it is back, and takes withdrawals at once.
type busyNode struct{ stoppedNode }

func (n *busyNode) ReportSpam(ctx context.Context, r client.SpamReport) (client.SpamReceipt, error) {
	if time.Now().Before(n.backAt) {
		return client.SpamReceipt{}, &client.Error{Code: http.StatusTooManyRequests}
	}
	return n.stoppedNode.ReportSpam(ctx, r)
}

func (n *busyNode) Withdraw(context.Context, client.Withdrawal) (client.Withdrawn, error) {
	n.taken.Store(0)
	return client.Withdrawn{}, nil
}

func TestAWithdrawalWaitsForItsUsersReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &busyNode{stoppedNode{backAt: time.Now().Add(spamPatience * 2 / 3)}}
		s := New(configFor(node))
		request := func() *http.Request {
			r := httptest.NewRequest("POST", "/", strings.NewReader(plain))
			r.Header.Set(ReporterHeader, "user ada")
			return r
		}
		report, withdrawal := httptest.NewRecorder(), httptest.NewRecorder()
		go s.takeSpam(report, request(), quiet)
		time.Sleep(spamPatience / 3)
		s.takeWithdrawal(withdrawal, request(), quiet)
		time.Sleep(spamPatience)
		synctest.Wait()
		if report.Code != http.StatusOK || withdrawal.Code != http.StatusOK || node.taken.Load() != 0 {
			t.Errorf("%d stand, after %q and %q", node.taken.Load(), report.Body, withdrawal.Body)
		}
	})
}
