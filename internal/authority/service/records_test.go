package service

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// growToFour has the only authority add three more, in one version.
func growToFour(h *hall, stop func()) {
	stop() // So that the three votes are in one ballot, as they are within the default gap of an hour.
	for i := 1; i < 4; i++ {
		check(h.t, Vote(h.folder(0), change.Change{Kind: change.AddAuthority, Key: h.keys[i].Public()}))
	}
	for i := range 4 {
		h.start(i)
	}
	h.await("all four to know each other", func() bool {
		for i := range 4 {
			if len(h.status(i).Authorities) != 4 || len(h.hello(i, h.peers[0], remote.Hello{}).Contacts) != 4 {
				return false
			}
		}
		return true
	})
	time.Sleep(h.genesis.Epoch) // They poll each other 64 times in that.
}

// Nobody lies or crashes here.
func TestAnInvitationStaysSpentWhenOneAuthorityBecomesFour(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h, first, second := newHall(t, 1, 4, 2*time.Second), authoritytest.Key("first"), authoritytest.Key("second")
		stop, invitation := h.start(0), h.invitation(0, "the only one")
		check(t, h.ask(first, h.application(first, invitation), has(first)))
		growToFour(h, stop)
		if err := h.ask(second, h.application(second, invitation), has(second)); err == nil {
			t.Errorf("one invitation has admitted two peers; the authorities count %d, %d, %d and %d on it",
				h.status(0).Authorities[0].Admitted, h.status(1).Authorities[0].Admitted, h.status(2).Authorities[0].Admitted, h.status(3).Authorities[0].Admitted)
		}
	})
}

func TestADroppedPeerReturnsWhenOneAuthorityBecomesFour(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 1, 4, 2*time.Second)
		h.adjust = func(c *Config) { c.Absence.Duration = minAbsenceEpochs * h.genesis.Epoch }
		stop, sleeper := h.start(0), h.peers[5]
		h.checkIn(4, h.peers[:5]...)
		h.await("the drop", func() bool { return !has(sleeper)(h.latest(0)) })
		growToFour(h, stop)
		own := h.card(sleeper, "peer.invalid:7400")
		if err := h.ask(sleeper, &change.Change{Kind: change.Return, Key: own.Key, Card: &own}, has(sleeper)); err != nil {
			t.Errorf("a peer that was dropped for absence cannot return: %v", err)
		}
	})
}

// Authority 3 is down. The others sign a version. Authority 0 has all three signatures first, and 1 and 2
// fetch the roster from it. They are restarted before their next step, up to 4.7 s later with epochs of five minutes.
func TestAnInvitationStaysSpentAfterARestart(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h, first, second := newHall(t, 4, 4, 2*time.Second), authoritytest.Key("first"), authoritytest.Key("second")
		invitation := h.invitation(0, "the only one")
		request := h.application(first, invitation)
		var services []*service
		for i := range 3 {
			h.configure(i)
			s, err := open(h.folder(i), slog.New(slog.DiscardHandler))
			check(t, err)
			_, err = s.consider(contextOf(t), first.Public(), *request)
			check(t, err)
			services = append(services, s)
		}
		var made *roster.Roster
		now := time.Now() // They take turns here, so the wall clock would charge each for the others' writes.
		h.await("the version", func() bool {
			now = now.Add(min(services[0].poll, time.Since(now)))
			for _, s := range services {
				for _, other := range services {
					if other != s {
						s.session.hear(other.key.Public(), other.session.State())
					}
				}
			}
			for _, s := range services {
				check(t, s.step(now))
				if made = s.Roster(2); made != nil {
					return true
				}
			}
			return false
		})
		for _, s := range services {
			if s.Roster(2) == nil {
				check(t, s.AddRoster(made)) // As Greet does.
			}
		}
		for i := range 4 {
			h.start(i)
		}
		h.await("all to have the version", func() bool { return h.status(3).Version == 2 })
		time.Sleep(h.genesis.Epoch)
		if err := h.ask(second, h.application(second, invitation), has(second)); err == nil {
			t.Errorf("one invitation has admitted two peers; the authorities count %d, %d, %d and %d on it",
				h.status(0).Authorities[0].Admitted, h.status(1).Authorities[0].Admitted, h.status(2).Authorities[0].Admitted, h.status(3).Authorities[0].Admitted)
		}
	})
}

// enact has the authorities of a hall, which are not running, make some changes in a version. It gives them the roster, and not the records.
func (h *hall) enact(ballot change.Ballot) (records [][]byte) {
	base := change.NewBase(h.genesis, h.net, h.latest(0))
	var ballots []change.Ballot
	for _, key := range h.keys {
		ballots = append(ballots, base.Sign(key, ballot))
	}
	outcome, err := base.Count(change.Bundle(ballots))
	check(h.t, err)
	h.signOffline(outcome.Draft)
	return outcome.Records
}

func (h *hall) signOffline(r *roster.Roster) {
	r, err := founding.SignWith(r, &h.genesis.Policy, h.net, h.keys)
	check(h.t, err)
	check(h.t, home.WriteRoster(h.folder(0), r))
}

// reopen returns the first authority's service, which does not run, once it has been given some records.
func (h *hall) reopen(records ...[]byte) *service {
	h.configure(0)
	s, err := open(h.folder(0), slog.New(slog.DiscardHandler))
	check(h.t, err)
	for _, record := range records {
		check(h.t, s.takeRecord(sha256.Sum256(record), record))
	}
	return s
}

func TestNobodyCanMakeUpARecord(t *testing.T) {
	h, madeUp := newHall(t, 4, 4, time.Minute), authoritytest.Key("made up").Public()
	record, s := h.enact(change.Ballot{Absent: []roster.ID{5}})[0], h.reopen()
	forged := encode(change.Record{Version: 2, Events: []change.Event{{Peer: madeUp, Dropped: "mx.example.org:7400"}}})
	for _, digest := range [][32]byte{s.history.missing, sha256.Sum256(forged)} {
		if _ = s.takeRecord(digest, forged); s.history.whole() || s.registry.Dropped(madeUp) {
			t.Fatal("it believed a record that no roster names")
		}
	}
	check(t, s.takeRecord(s.history.missing, record))
	if !s.history.whole() || !s.registry.Dropped(h.peers[5].Public()) || s.registry.Dropped(madeUp) {
		t.Error("it should have the true record, and only that")
	}
}

// An applicant waits. Then a version comes whose record the authority lacks, and which may have spent that invitation.
func TestNobodyIsAdmittedWhileARecordIsMissing(t *testing.T) {
	h, key := newHall(t, 4, 4, time.Minute), authoritytest.Key("applicant")
	s := h.reopen(h.enact(change.Ballot{Absent: []roster.ID{5}})...)
	_, err := s.consider(contextOf(t), key.Public(), *h.application(key, h.invitation(0, "invitation")))
	check(t, err)
	h.enact(change.Ballot{Absent: []roster.ID{4}})
	check(t, s.AddRoster(h.latest(0)))
	votes := func() int {
		check(t, s.step(time.Now()))
		s.config.Gap.Duration = -time.Hour // The vote is due.
		ballot, err := s.ballot(time.Now())
		check(t, err)
		return len(ballot.Changes)
	}
	if votes() != 0 || !s.status(time.Now()).LacksRecords {
		t.Error("it votes without the record, or does not say that it lacks it")
	}
	check(t, Resume(h.folder(0)))
	if votes() != 0 || h.reopen().registry.Screen(*h.application(key, h.invitation(0, "invitation").After(h.net, h.keys[0], 2)), time.Now()) == nil {
		t.Error("it takes an invitation that the lost version may have spent")
	}
	_, err = s.consider(contextOf(t), key.Public(), *h.application(key, h.invitation(0, "another").After(h.net, h.keys[0], 3)))
	check(t, err)
	if votes() != 1 || !h.reopen().registry.Dropped(h.peers[5].Public()) {
		t.Error("once its operator gives the record up, it should vote, and still have the older ones")
	}
}

func TestADraftCannotNameOtherRecords(t *testing.T) {
	h := newHall(t, 4, 4, time.Minute)
	h.enact(change.Ballot{Absent: []roster.ID{5}})
	chain := h.reopen().Chain()
	for _, records := range [][32]byte{chain.Latest().Records, {}, {1}} {
		draft := chain.Latest().Next(10)
		draft.Records = records
		r, err := draft.Roster()
		check(t, err)
		if err := change.ReviewOffline(chain, r, 1); (err == nil) != (records == chain.Latest().Records) {
			t.Errorf("the review of a draft that names %.4x gave %v", records, err)
		}
	}
}
