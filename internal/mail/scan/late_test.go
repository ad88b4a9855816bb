package scan

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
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
	if knownbug.Open(t, "C6", `the node never got the message`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		first := New(configFor(&absentNode{backAt: time.Now().Add(24 * time.Hour)}))
		first.ask(quiet, client.Message{}, time.Now())
		first.Finish(quiet)
		node := &absentNode{backAt: time.Now()}
		second := New(configFor(node))
		time.Sleep(2 * latePatience)
		if second.Finish(quiet); node.late.Load() == 0 {
			t.Error("the node never got the message")
		}
	})
}
