package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// maxHello has room for a card and a pass, or for the notes of a search.
const maxHello = 8 << 10

func (s *service) hello(w http.ResponseWriter, r *http.Request) {
	var hello remote.Hello
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxHello)).Decode(&hello); err != nil {
		http.Error(w, "that is not a hello", http.StatusBadRequest)
		return
	}
	if hello.Contact != nil && s.isAuthority(caller(r)) && s.takeTurn(caller(r)) {
		if err := s.Directory.Learn(s.Roster(0), *hello.Contact); err != nil {
			s.log.Error("could not keep an authority's address", "error", err)
		}
	}
	if hello.Withdraw {
		s.withdraw(caller(r))
	}
	var progress string
	var refusal error
	if hello.Request != nil {
		progress, refusal = s.consider(remote.WithCaller(r.Context(), r.RemoteAddr), caller(r), *hello.Request)
	}
	// This comes second, so that a refusal of what has just been granted names the version that did so.
	answer := s.checkIn(caller(r), hello)
	answer.SeenAs, _, _ = net.SplitHostPort(r.RemoteAddr)
	if answer.Progress = progress; refusal != nil {
		answer.Refusal = refusal.Error()
	}
	w.Write(encode(answer))
}

func (s *service) withdraw(key sig.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.registry.Withdraw(key)
}

// takeTurn lets an authority tell of an address once in a poll, since each new one is written to the disk.
func (s *service) takeTurn(authority sig.PublicKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, busy := s.checking[authority]
	if !busy {
		s.checking[authority] = time.Now()
	}
	return !busy
}

func (s *service) checkIn(key sig.PublicKey, hello remote.Hello) remote.Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := remote.Answer{Contacts: s.Directory.Contacts()}
	if s.base == nil {
		return answer
	}
	if err := s.catchUp(); err != nil { // Who was dropped must be as of the version that the answer names.
		s.log.Error("cannot do its part in the next version", "error", err)
	}
	if id, enrolled := s.base.Find(key); enrolled {
		answer.Missing = s.attend(id, hello, time.Now())
	}
	answer.Latest, answer.Dropped = s.base.Roster.Version, s.registry.LastAddress(key)
	answer.Final = !s.unsure() && !s.isBehind() && !home.MayHavePledged(s.Dir, s.Genesis.ID(), answer.Latest+1)
	if err := s.registry.CheckSeat(key); err != nil && answer.Dropped != "" && hello.Request == nil {
		answer.Refusal = err.Error()
	}
	answer.Next = s.checkInEvery()
	return answer
}

// consider takes a request, or says why not. The costly checks are made only for
// somebody with a slot, one at a time, and no more than once in a poll.
func (s *service) consider(ctx context.Context, from sig.PublicKey, c change.Change) (progress string, refusal error) {
	if c.Key != from {
		return "", errors.New("a request must come from the key that it concerns")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.base == nil {
		return "waiting for the first roster to be signed", nil
	}
	if s.needsRecords(c) {
		return "fetching its records from the other authorities", nil
	}
	if c.Kind == change.Join && s.registry.Dropped(c.Key) && s.registry.CheckSeat(c.Key) == nil {
		c.Kind, c.Pass = change.Return, nil
	}
	if err := s.registry.Screen(c, time.Now()); err != nil {
		return "", err
	}
	if slot := registry.Slot(c); !s.registry.Holds(c) {
		if _, busy := s.checking[slot]; busy {
			return "checking", nil
		}
		s.checking[slot] = time.Now().Add(remote.Timeout)
		s.mu.Unlock()
		err := s.examine(ctx, c)
		s.mu.Lock()
		if s.checking[slot] = time.Now().Add(s.poll); err == nil {
			err = s.registry.Screen(c, time.Now()) // Others may have come meanwhile.
		}
		if err != nil {
			return "", err
		}
	}
	s.registry.Hold(c, time.Now())
	return s.progress(c), nil
}

// examine checks a request's card, and that an applicant can be reached.
func (s *service) examine(ctx context.Context, c change.Change) error {
	if c.Card == nil {
		return nil
	}
	if _, err := card.Decode(c.Card.Encode()); err != nil {
		return err
	}
	if c.Kind != change.Join {
		return nil
	}
	// Why it failed stays here, and so does how soon, or an applicant could use the authority to look into its network.
	ctx, cancel := context.WithTimeout(ctx, remote.Timeout/2)
	defer cancel()
	if err := remote.Probe(ctx, s.key, c.Key, c.Card.Address); err != nil {
		<-ctx.Done()
		s.log.Debug("could not reach an applicant", "address", c.Card.Address, "error", err) // A lying authority could fill the log.
		return fmt.Errorf("cannot reach you at %s; open that port, or name another address with --address", c.Card.Address)
	}
	return nil
}

func (s *service) progress(c change.Change) string {
	switch next := s.nextVote(s.applicantWaits || c.Kind == change.Join); {
	case s.needsApproval(c):
		return "accepted, and waiting for its operator's approval"
	case time.Now().Before(next):
		return "accepted, for the vote at " + next.UTC().Format(time.RFC3339)
	case s.stuck != nil, s.isBehind():
		return "accepted, but it cannot vote until its operator has mended it"
	case s.restored():
		return "accepted, but it was restored, and waits for the other authorities or its operator"
	}
	return "accepted, and voting now"
}
