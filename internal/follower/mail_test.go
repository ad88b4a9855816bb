package follower

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A member that was dropped runs as a follower while it applies again.
func TestOnlyAnApplicantKeepsTheMailThatItTookAsAMember(t *testing.T) {
	for _, applies := range []bool{true, false} {
		w := newWorld(t, 7)
		mail := wire.Message{Kind: wire.Observation, Period: w.network.Period(1), Body: w.network.Report(rulestest.Item(1), 0, 1).Pack(nil)}
		at := rulestest.Must(w.log.Append(1, mail.AppendEncoded(nil)))
		w.log.Sync()
		if w.restart(); applies {
			w.cfg.Keys = w.network.Founded.Keys[:1]
		}
		w.within(time.Minute, "a list", w.current)
		w.pass(5 * time.Second)
		if kept := w.log.Read(1, at, make([]byte, 1)) == nil; kept != applies {
			t.Errorf("it applies: %v; it has kept the mail: %v", applies, kept)
		}
	}
}
