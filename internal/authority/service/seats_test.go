package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// admit makes a version in which a key joins on an authority's invitation.
func (h *hall) admit(giver int, key *sig.PrivateKey) (records [][]byte) {
	join := h.invitation(giver, key.Public()).Apply(h.net, h.card(key, "guest.invalid:7400"))
	return h.enact(change.Ballot{Changes: []change.Change{join}})
}

// Authority 0 has its share of two guests. One is dropped, and it invites a third.
func TestADroppedPeerWhoseSeatIsTakenJoinsOnAnotherInvitation(t *testing.T) {
	h, key := newHall(t, 4, 4, time.Minute), authoritytest.Key("guest")
	records := h.admit(0, key)
	records = append(records, h.admit(0, authoritytest.Key("second"))...)
	records = append(records, h.enact(change.Ballot{Absent: []roster.ID{6}})...)
	s := h.reopen(append(records, h.admit(0, authoritytest.Key("third"))...)...)
	if answer := s.checkIn(key.Public(), remote.Hello{}); answer.Refusal == "" {
		t.Error("it is not told that it cannot return")
	}
	_, err := s.consider(contextOf(t), key.Public(), *h.application(key, h.invitation(1, "another")))
	check(t, err)
}

func TestAnApprovalDoesNotOutlastAnExpulsion(t *testing.T) {
	h, key := newHall(t, 1, 1, time.Minute), authoritytest.Key("guest")
	h.adjust = func(c *Config) { c.Approve = true }
	check(t, Approve(h.folder(0), key.Public()))
	h.reopen(h.admit(0, key)...)
	s := h.reopen(h.enact(change.Ballot{Changes: []change.Change{{Kind: change.Expel, Key: key.Public()}}})...)
	if !s.needsApproval(*h.application(key, h.invitation(0, "another"))) {
		t.Error("it would be admitted again unasked")
	}
}

func TestACrashDoesNotForgetThatAMemberCameBack(t *testing.T) {
	m := newMeeting(t, 1)
	s := m.open(0)
	s.attendance.Clock = 70 * time.Hour
	m.poll(s)
	m.say(1, []int{3}, s)
	m.poll(s)
	if silence := m.open(0).attendance.Silence(3); silence > time.Minute {
		t.Errorf("it has just checked in, and is taken to have been silent for %v", silence)
	}
}
