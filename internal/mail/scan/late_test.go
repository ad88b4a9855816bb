package scan

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
)

// absentNode loses every message until it is back.
type absentNode struct {
	fakeNode
	backAt time.Time
	late   atomic.Int32
}

func (n *absentNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	if time.Now().Before(n.backAt) {
		return client.Judgement{}, syscall.ECONNRESET
	} else if m.Unanswered {
		n.late.Add(1)
	}
	return client.Judgement{}, nil
}

func TestMailThatGotNoAnswerIsSentAgainOrLoggedAsGivenUp(t *testing.T) {
	for away, sent := range map[time.Duration]bool{time.Minute: true, 5 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			var logged strings.Builder
			node := &absentNode{backAt: time.Now().Add(away)}
			s := New(configFor(node))
			s.ask(quiet, client.Message{}, time.Now())
			time.Sleep(time.Minute - time.Second)
			s.Finish(slog.New(slog.NewTextHandler(&logged, nil)))
			if (node.late.Load() == 1) != sent || strings.Contains(logged.String(), "messages=1") == sent {
				t.Errorf("away for %v: %d were sent, and the log has %q", away, node.late.Load(), &logged)
			}
			time.Sleep(latePatience)
		})
	}
}

func TestMailThatGotNoAnswerOutlastsARestartOfTheMilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := configFor(&absentNode{backAt: time.Now().Add(24 * time.Hour)})
		c.StateDir = t.TempDir() + "/milter"
		New(c).ask(quiet, client.Message{}, time.Now())
		node := &absentNode{backAt: time.Now()}
		c.Node = node
		for range 2 {
			New(c).Resume(quiet)
			if time.Sleep(time.Minute); node.late.Load() != 1 {
				t.Errorf("the node got the message %d times", node.late.Load())
			}
		}
		time.Sleep(latePatience)
	})
}

// fullNode has no room on its disk until it is back.
type fullNode struct{ absentNode }

func (n *fullNode) Judge(context.Context, client.Message) (client.Judgement, error) {
	if time.Now().Before(n.backAt) {
		return client.Judgement{Unreported: peer.ErrDisk.Error()}, nil
	}
	n.late.Add(1)
	return client.Judgement{}, nil
}

func TestMailThatAFullDiskRefusedIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fullNode{absentNode{backAt: time.Now().Add(time.Minute)}}
		New(configFor(node)).ask(quiet, client.Message{}, time.Now())
		if time.Sleep(latePatience); node.late.Load() != 1 {
			t.Errorf("it was taken %d times", node.late.Load())
		}
	})
}

func (n *absentNode) ReportSpam(context.Context, client.SpamReport) (client.SpamReceipt, error) {
	if time.Now().Before(n.backAt) {
		return client.SpamReceipt{}, syscall.ECONNREFUSED
	}
	return client.SpamReceipt{Status: client.Taken, Keys: []client.Hex{nil}}, nil
}

func TestAFiltersReportOutlastsARestartOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(configFor(&absentNode{backAt: time.Now().Add(10 * time.Second)}))
		if _, err := s.prepareReport(strings.NewReader(plain), client.Reporter{}, http.Header{"Client-Ip": {"192.0.2.7"}})(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// undatedNode refuses all mail for its wrong clock until it is back. It counts what it is then to put on disk.
type undatedNode struct{ absentNode }

func (n *undatedNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	if time.Now().Before(n.backAt) {
		return client.Judgement{Unreported: peer.ErrHeld.Error()}, nil
	} else if m.Kept {
		n.late.Add(1)
	}
	return client.Judgement{}, nil
}

func TestMailThatAWrongClockRefusedForAnHourIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &undatedNode{absentNode{backAt: time.Now().Add(time.Hour)}}
		New(configFor(node)).ask(quiet, client.Message{}, time.Now())
		if time.Sleep(2 * time.Hour); node.late.Load() != 1 {
			t.Errorf("it was taken %d times", node.late.Load())
		}
	})
}

// sortingNode is an absentNode that also counts the messages that have waited only briefly.
type sortingNode struct {
	absentNode
	fresh atomic.Int32
}

func (n *sortingNode) Judge(ctx context.Context, m client.Message) (client.Judgement, error) {
	judgement, err := n.absentNode.Judge(ctx, m)
	if err == nil && time.Since(time.UnixMilli(m.AskedMS)) < stampLife {
		n.fresh.Add(1)
	}
	return judgement, err
}

// takenAfterAnHour returns how many messages reach a node that is away for an hour, of some that come at its start and some near its end.
func takenAfterAnHour(t *testing.T, stateDir string, early, recent int) (taken, ofRecent int) {
	synctest.Test(t, func(t *testing.T) {
		node := &sortingNode{absentNode: absentNode{backAt: time.Now().Add(time.Hour)}}
		c := configFor(node)
		c.StateDir = stateDir
		s := New(c)
		for _, messages := range []int{early, recent} {
			for range messages {
				s.ask(quiet, client.Message{}, time.Now())
			}
			time.Sleep(59 * time.Minute)
		}
		taken, ofRecent = int(node.late.Load()), int(node.fresh.Load())
	})
	return taken, ofRecent
}

func TestOldMailLeavesRoomForNew(t *testing.T) {
	if _, taken := takenAfterAnHour(t, "", maxLate, 500); taken != 500 {
		t.Errorf("%d of the last 500 were taken", taken)
	}
}

func TestAllOfABusyRelaysMailOutlastsALongOutage(t *testing.T) {
	if taken, _ := takenAfterAnHour(t, t.TempDir(), 2500, 2500); taken != 5000 {
		t.Errorf("%d of 5000 were taken", taken)
	}
}

func TestWaitingMailLeavesHalfOfTheFreeDisk(t *testing.T) {
	var s stash
	s.count(newStashed("", 700), 100)
	for free, fits := range map[syscall.Statfs_t]bool{
		{Bsize: 1024, Bavail: 404, Files: 999, Ffree: 101}: true,
		{Bsize: 1024, Bavail: 400, Files: 999, Ffree: 101}: false,
		{Bsize: 1024, Bavail: 404, Files: 999, Ffree: 100}: false,
		{Bsize: 1024, Bavail: 404}:                         true,
	} {
		if s.fits(free) != fits {
			t.Errorf("with %d KiB and %d files free, one more fits: %v", free.Bavail, free.Ffree, !fits)
		}
	}
}

func TestMailWhoseFilterHasGivenUpIsNotedAsUnanswered(t *testing.T) {
	for waited, want := range map[time.Duration]int32{5 * time.Second: 0, 7 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			node := &absentNode{}
			message, sender := io.Pipe()
			time.AfterFunc(waited, func() { io.WriteString(sender, plain); sender.Close() })
			New(configFor(node)).answer(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/scan", message), quiet)
			if time.Sleep(time.Minute); node.late.Load() != want {
				t.Errorf("after %v, %d are noted as unanswered", waited, node.late.Load())
			}
		})
	}
}

// lockedNode has another token until it is back.
type lockedNode struct{ absentNode }

func (n *lockedNode) Judge(ctx context.Context, m client.Message) (client.Judgement, error) {
	if time.Now().Before(n.backAt) {
		return client.Judgement{}, &client.Error{Code: http.StatusUnauthorized}
	}
	return n.absentNode.Judge(ctx, m)
}

func TestMailOutlastsAWrongToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &lockedNode{absentNode{backAt: time.Now().Add(time.Hour)}}
		New(configFor(node)).ask(quiet, client.Message{}, time.Now())
		if time.Sleep(2 * time.Hour); node.late.Load() != 1 {
			t.Errorf("it was taken %d times", node.late.Load())
		}
	})
}

// distantNode gets its first message after a cut of over an epoch, and refuses that as too old.
type distantNode struct {
	fakeNode
	calls atomic.Int32
}

func (*distantNode) Status(context.Context) (client.Status, error) {
	return client.Status{EpochSeconds: 10}, nil
}

func (n *distantNode) Judge(context.Context, client.Message) (j client.Judgement, err error) {
	if n.calls.Add(1) == 1 {
		time.Sleep(15 * time.Second)
	}
	return client.Judgement{Unreported: "the message is over an epoch older than its wait"}, nil
}

func TestKeptMailThatWasHeldUpOnItsWayIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(distantNode)
		New(configFor(node)).keep(quiet, client.Message{}, time.Now())
		if time.Sleep(time.Hour); node.calls.Load() != 2 { // A refusal that comes at once is for the clocks, and final.
			t.Errorf("the node got it %d times", node.calls.Load())
		}
	})
}

func TestAProxysErrorIsNoAnswer(t *testing.T) {
	for code, again := range map[int]bool{502: true, 503: true, 504: true, 404: true, 413: false} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<h1>No</h1>", code) }))
		_, err := client.New(proxy.URL, nil).Judge(t.Context(), client.Message{})
		if proxy.Close(); unanswered(err) != again || unavailable(err) {
			t.Errorf("%v is taken for no answer: %v, and for a node's: %v", err, unanswered(err), unavailable(err))
		}
	}
}

func TestMailThatSeemsTooOldAtAStartWaitsForTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := configFor(&absentNode{})
		c.StateDir = t.TempDir()
		if _, err := New(c).stash.put(client.Message{}, time.Now().Add(-30*24*time.Hour)); err != nil {
			t.Fatal(err)
		}
		New(c).Resume(quiet)
		for _, want := range []int{1, 0} {
			time.Sleep(clockPatience * 2 / 3)
			if files, _ := New(c).stash.open(); len(files) != want {
				t.Errorf("%d files are left, want %d", len(files), want)
			}
		}
	})
}
