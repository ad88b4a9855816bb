package registry_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
)

// Authority 3 lies. Each of its applicants asks only two of the three honest authorities, and its own ballot makes the quorum.
func TestALyingAuthorityAdmitsNoMoreThanTheQuota(t *testing.T) {
	const quota, liar = 10, 3
	w := authoritytest.New(t, 4, 100)
	now := w.Genesis.Start
	var honest []*registry.Registry
	for range liar {
		r := registry.New(quota)
		r.Follow(w.Base, now)
		honest = append(honest, r)
	}
	var all []change.Change
	for i := range 3 * quota {
		request := w.Invite(liar, "invitation", i).Apply(w.Network, authoritytest.Card("sybil", i))
		all = append(all, request)
		for _, r := range []*registry.Registry{honest[i%3], honest[(i+1)%3]} {
			if r.Screen(request, now) == nil {
				r.Hold(request, now)
			}
		}
	}
	var ballots []change.Ballot
	for i, r := range honest {
		ballots = append(ballots, w.Sign(w.Authorities[i], change.Ballot{Changes: r.Waiting(now)}))
	}
	ballots = append(ballots, w.Sign(w.Authorities[liar], change.Ballot{Changes: all}))
	if outcome, err := w.Count(change.Bundle(ballots)); err == nil && outcome.Draft.Len()-w.Roster.Len() > quota {
		t.Errorf("with a quota of %d, one version admits %d on one authority's invitations", quota, outcome.Draft.Len()-w.Roster.Len())
	}
}

// Requests that were within the quota when they came are not counted again once a version has admitted others.
func TestWaitingRequestsStayWithinTheQuota(t *testing.T) {
	const quota, liar = 10, 3
	w := authoritytest.New(t, 4, 100)
	now, r := w.Genesis.Start, registry.New(quota)
	r.Follow(w.Base, now)
	var admitted []change.Change // on ballots that this authority cast earlier, or on the others'
	for i := range quota {
		request := w.Invite(liar, "later", i).Apply(w.Network, authoritytest.Card("later", i))
		authoritytest.Check(t, r.Screen(request, now))
		r.Hold(request, now)
		admitted = append(admitted, w.Invite(liar, "earlier", i).Apply(w.Network, authoritytest.Card("earlier", i)))
	}
	r.Record(2, change.Events(admitted[:quota-1]))
	if have, more := r.Admitted(w.Authorities[liar].Public()), len(r.Waiting(now)); have+more > quota {
		t.Errorf("with a quota of %d and %d admitted, it votes for %d more", quota, have, more)
	}
}
