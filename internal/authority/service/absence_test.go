package service

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Every peer of 9,000 checks in exactly as it is told to, and the third that lie do so every ten minutes.
// After a day the operators lower `absence` from 72h to 1h, and restart.
func TestLoweringAbsenceDropsNoPeerThatChecksIn(t *testing.T) {
	const peers, liars = 9000, 3000
	w, random := authoritytest.New(t, 4, peers), rand.New(rand.NewPCG(1, 2))
	config := DefaultConfig()
	config.Address, config.Listen = "a.example.org:7500", ":7500"
	told := registry.CheckInEvery(peers, w.Genesis.Epoch, config.Absence.Duration)
	var ballots []change.Ballot
	for _, key := range w.Authorities {
		dir := t.TempDir()
		check(t, home.WriteKey(dir, key))
		check(t, home.WriteGenesis(dir, w.Genesis))
		check(t, home.WriteRoster(dir, w.Roster))
		restart := func(absence time.Duration) *service {
			config.Absence.Duration = absence
			check(t, WriteConfig(dir, config))
			s, err := open(dir, slog.New(slog.DiscardHandler))
			check(t, err)
			return s
		}
		s, due, now := restart(72*time.Hour), make([]time.Time, peers), w.Genesis.Start
		for s.steppedAt = now; now.Before(w.Genesis.Start.Add(23 * time.Hour)); now = now.Add(time.Minute) {
			s.session = nil // Only the attendance matters.
			check(t, s.step(now))
			for id := range roster.ID(peers) {
				if now.Before(due[id]) {
					continue
				}
				member, _ := w.Roster.Key(id)
				next := s.checkIn(member, remote.Hello{Searched: true}).Next
				if due[id] = now.Add(next - time.Duration(random.Int64N(int64(next/2)))); id < liars { // The first is as in remote.Attend.
					due[id] = now.Add(10 * time.Minute)
				}
			}
		}
		check(t, save(filepath.Join(dir, attendanceFile), s.attendance))
		ballot, err := restart(time.Hour).ballot(now)
		check(t, err)
		ballots = append(ballots, w.Sign(key, ballot))
	}
	if outcome, err := w.Count(change.Bundle(ballots)); err == nil && outcome.Draft.Len() < peers {
		t.Errorf("honest peers were told to check in every %v, and none missed one; the next version drops %d of the %d, so %d%% of the roster lie",
			told, peers-outcome.Draft.Len(), peers-liars, 100*liars/outcome.Draft.Len())
	}
}
