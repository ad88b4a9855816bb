package service

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/wires"
)

// This is the attack of the same test in package council, on three real services. On a busy machine the liar may miss its moments.
// The liar uses only its key and the services' ports. It keeps each one's poll waiting until it has something to say.
func TestOneLiarOfFourCannotStopEveryVersion(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it waits for several rounds of eight seconds")
	}
	inVirtualTime(t, func(t *testing.T) {
		const liar, rounds = 3, 32
		h := newHall(t, 4, 4, 32*time.Second)
		length, base, previous := council.Round(h.genesis), change.NewBase(h.genesis, h.net, h.first), h.first.Digest()
		question := sha256.Sum256(append([]byte("members"), previous[:]...))
		leader := func(round uint64) int { return int((uint64(binary.BigEndian.Uint32(question[:])) + round) % 4) }
		now := func() uint64 { return uint64(time.Now().UnixNano() / int64(length)) }

		say, mux := map[sig.PublicKey]chan council.State{}, http.NewServeMux()
		for _, key := range h.keys[:liar] {
			say[key.Public()] = make(chan council.State, 1)
			say[key.Public()] <- council.State{} // So that they do not wait to hear it.
		}
		mux.HandleFunc(remote.HelloPath, func(w http.ResponseWriter, _ *http.Request) { w.Write(encode(remote.Answer{Latest: 1})) })
		mux.HandleFunc(councilPath, func(w http.ResponseWriter, r *http.Request) {
			for start := time.Now(); ; {
				select {
				case state := <-say[caller(r)]:
					w.Write(encode(state))
					return
				case <-time.After(10 * time.Millisecond):
				}
				// It lets a poll go only in the middle of a round, so that the next is waiting when the next round begins.
				if part := time.Duration(time.Now().UnixNano()) % length; time.Since(start) > length/2 && part > length/2 && part < length*3/4 {
					http.NotFound(w, r)
					return
				}
			}
		})
		listener, err := wires.Listen(contextOf(t), h.contacts[liar].Address)
		check(t, err)
		server := &http.Server{Handler: mux}
		defer server.Close()
		go server.Serve(tls.NewListener(listener, remote.TLS(h.keys[liar])))

		var mu sync.Mutex
		var states [liar]council.State
		for i := range liar {
			h.start(i)
			time.Sleep(length / pollsPerRound / 3)
			go func() {
				for c := remote.Dial(h.keys[liar], h.contacts[i]); remote.Sleep(contextOf(t), 2*time.Millisecond); {
					var s council.State
					if c.GetJSON(contextOf(t), councilPath+"2", 1<<20, &s) == nil {
						mu.Lock()
						states[i] = s
						mu.Unlock()
					}
				}
			}()
		}
		seen := func() [liar]council.State {
			mu.Lock()
			defer mu.Unlock()
			return states
		}
		prepared := func(round uint64) (who []int) {
			for i, s := range seen() {
				if s.Votes.Members.Round == round && s.Votes.Members.Prepare != nil {
					who = append(who, i)
				}
			}
			return who
		}

		// A lying member asks two honest authorities to move it. Only with the liar's ballot does that call for a version.
		move := change.Change{Kind: change.Move, Key: h.peers[0].Public(), Address: "elsewhere.invalid:7400"}
		h.hello(0, h.peers[0], remote.Hello{Request: &move})
		h.hello(1, h.peers[0], remote.Hello{Request: &move})
		h.await("their ballots", func() bool { return seen()[0].Ballot != nil && seen()[1].Ballot != nil })
		first := now() + 2
		for leader(first) != liar {
			first++
		}
		var hidden *agree.Certificate
		for round := first; round < first+rounds; round++ {
			time.Sleep(time.Until(time.Unix(0, int64(round)*int64(length))))
			if h.latest(0).Version > 1 {
				return
			}
			if round == first {
				own := base.Sign(h.keys[liar], change.Ballot{Epoch: h.genesis.EpochAt(time.Now()), Changes: []change.Change{move}})
				value, _, err := base.Propose(change.Bundle([]change.Ballot{*seen()[0].Ballot, *seen()[1].Ballot, own}))
				check(t, err)
				proposal := council.State{Votes: council.Votes{Members: agree.State{Round: round, Value: value}}}
				say[h.keys[0].Public()] <- proposal
				say[h.keys[1].Public()] <- proposal
				for i := range liar {
					check(t, Vote(h.folder(i), change.Change{Kind: change.RemoveAuthority, Key: h.keys[liar].Public()}))
				}
			}
			if !within(length*3/4, func() bool { return len(prepared(round)) >= 2 }) {
				continue
			}
			who, lock := prepared(round), &agree.Certificate{Round: round, Votes: make([][]byte, 4)}
			for i := range liar {
				if s := seen()[i].Votes.Members; slices.Contains(who, i) {
					lock.Value, lock.Votes[i] = s.Value, s.Prepare
				} else if hidden != nil {
					select {
					case say[h.keys[i].Public()] <- council.State{Votes: council.Votes{Members: agree.State{Lock: hidden}}}:
					default: // It has yet to ask for the last.
					}
				}
			}
			digest := sha256.Sum256(lock.Value)
			lock.Votes[liar] = h.net.Sign(h.keys[liar], "agree-prepare", slices.Concat(question[:], binary.BigEndian.AppendUint64(nil, round), digest[:]))
			hidden = lock
			t.Logf("round %d, led by %d: %v prepared %.4x", round-first, leader(round), who, digest)
		}
		if h.latest(0).Version == 1 {
			t.Errorf("no version in %d rounds, though three honest authorities voted to remove the fourth", rounds)
		}
	})
}
