package council_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// One authority of four is down. Another's clock is a year ahead for a single poll, while nothing waits for a vote.
// The clock is put right, and that authority is restarted too.
func TestAClockThatWasPutRightStopsNothing(t *testing.T) {
	w := authoritytest.New(t, 4, 10)
	var seats []*seat
	for _, key := range w.Authorities[:3] {
		s := &seat{config: council.Config{Genesis: w.Genesis, Network: w.Network, Key: key, Base: w.Base}}
		s.restart()
		seats = append(seats, s)
	}
	now := w.Genesis.Start
	authoritytest.Check(t, seats[0].Step(now.AddDate(1, 0, 0)))
	for _, s := range seats {
		s.ballot = change.Ballot{Absent: []roster.ID{9}}
		s.restart()
	}
	const wait = 6 * time.Hour
	for end := now.Add(wait); now.Before(end); now = now.Add(council.Round(w.Genesis) / 16) {
		for _, to := range seats {
			for _, from := range seats {
				to.Hear(from.config.Key.Public(), from.State())
			}
			authoritytest.Check(t, to.Step(now))
			if to.Signed() != nil {
				return
			}
		}
	}
	t.Errorf("a quorum with right clocks made no version in %v; one is still in round %d, and the others in round %d",
		wait, seats[0].State().Votes.Members.Round, seats[1].State().Votes.Members.Round)
}
