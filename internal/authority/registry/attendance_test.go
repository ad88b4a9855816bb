package registry_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Of 300 peers 100 lie. For three days the authorities are cut off from all honest peers but one. The liars can still reach them.
func TestACutDoesNotHandTheRosterToTheLiars(t *testing.T) {
	if knownbug.Open(t, "R16", `with no operator asked, the next version has`) {
		return
	}
	const peers, liars, absence = 300, 100, 72 * time.Hour
	w := authoritytest.New(t, 4, peers)
	var a registry.Attendance
	a.Follow(w.Roster)
	for range 73 {
		a.Advance(time.Hour, absence)
		for id := range roster.ID(liars + 1) {
			a.Hear(id)
		}
	}
	var ballots []change.Ballot
	for _, key := range w.Authorities {
		ballots = append(ballots, w.Sign(key, change.Ballot{Absent: a.Silent(absence)}))
	}
	if outcome, err := w.Count(change.Bundle(ballots)); err == nil && 2*liars > outcome.Draft.Len() {
		t.Errorf("with no operator asked, the next version has %d peers, of which %d lie", outcome.Draft.Len(), liars)
	}
}
