package scan

// This file keeps the reports and withdrawals that wait for the node from taking the places that scans need.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/client"
)

const (
	// maxErrands wait for the node at once. The clients of maxAwaited wait as long as it takes, and the others for briefWait.
	maxErrands, maxAwaited = 4096, maxPortConnections / 5
	briefWait              = 250 * time.Millisecond
)

// An errand is what is left to do of a report or a withdrawal once its message has been read. It returns the line to answer with.
type errand func(context.Context) (string, error)

type outcome struct {
	line string
	err  error
}

// aside runs an errand to its end, since a filter need not wait for the answer, and will not ask again.
func (s *Scanner) aside(w http.ResponseWriter, r *http.Request, log *slog.Logger, what string, prepare func(client.Reporter) errand) {
	by, refused := reporterOf(r)
	run := func(context.Context) (string, error) { return "", refused }
	if refused == nil {
		run = prepare(by)
	}
	if s.errands.Add(1) > maxErrands {
		run = func(context.Context) (string, error) { return "", errors.New("too many are waiting for the node") }
	} else if refused == nil && by.User != "" {
		run = s.inTurn(by, run)
	}
	done := make(chan outcome, 1)
	go func() {
		defer s.errands.Add(-1)
		line, err := run(context.Background())
		if err != nil {
			log.Warn("a "+what+" was not taken", "error", err)
		} else {
			log.Info(what, "outcome", line)
		}
		done <- outcome{line, err}
	}()
	var impatient <-chan time.Time
	if s.awaited.Add(1) > maxAwaited {
		impatient = time.After(briefWait)
	}
	defer s.awaited.Add(-1)
	select {
	case o := <-done:
		o.tell(w)
	case <-impatient:
		http.Error(w, "the node has not taken it yet, and many others are waiting; send it again, to be sure", http.StatusServiceUnavailable)
	}
}

// inTurn has an errand wait for the same user's earlier ones, so that no withdrawal overtakes a report whose client has given up.
// Its patience begins now, so none waits for longer than that.
func (s *Scanner) inTurn(by client.Reporter, run errand) errand {
	ended, deadline := make(chan struct{}), time.Now().Add(spamPatience)
	earlier, waits := s.turns.Swap(by, ended)
	return func(ctx context.Context) (string, error) {
		defer close(ended)
		defer s.turns.CompareAndDelete(by, ended)
		if waits {
			<-earlier.(chan struct{})
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return run(ctx)
	}
}

func (o outcome) tell(w http.ResponseWriter) {
	if refusal, answered := errors.AsType[*client.Error](o.err); answered && !refusal.Foreign {
		http.Error(w, refusal.Message, refusal.Code)
	} else if o.err != nil {
		http.Error(w, o.err.Error(), http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(w, o.line)
	}
}
