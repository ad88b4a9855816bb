package jury_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestAnEditorStandsInForThoseBeforeIt(t *testing.T) {
	const ms, never = time.Millisecond, -1
	w := counttest.New(t, 42, func(g *genesis.Genesis) { g.CommitteeSize, g.JurySize = 21, 42 })
	j := jury.Draw(w.View(0))
	proved := func(item int) []byte {
		return proof.Proof{Item: counttest.Item(item), CountedIn: epoch, Reports: w.Reports(counttest.Item(item), epoch, 1, 2, 3, 4)}.Pack(nil)
	}
	for _, tc := range []struct {
		name             string
		slot             uint32
		news             []byte
		waited, crowding time.Duration // when the epoch begins
		another, propose time.Duration // when slot 1's editor proposes something else, and when this one should
	}{
		{"its slot is next", 2, proved(1), 0, 0, never, 500 * ms},
		{"five are wasted", 6, proved(1), 0, 0, never, 650 * ms},
		{"the next waits longer", 7, proved(1), 0, 0, never, 700 * ms},
		{"never over two seconds early", 14, proved(1), 0, 0, never, 1500 * ms},
		{"a proposal starts the wait again", 6, proved(1), 0, 0, 400 * ms, 1000 * ms},
		{"the last jury left it waiting", 6, proved(1), time.Second, 0, never, 350 * ms},
		{"a crowded editor keeps to its slot", 6, proved(1), 0, 20 * ms, never, 1500 * ms},
		{"so does one with no news", 6, nil, 0, 0, never, 1500 * ms},
	} {
		e := seat(w, j.EditorOf(tc.slot), nil)
		e.Crowding = tc.crowding
		e.Now = e.Now.Add(-tc.waited)
		e.Editor.TakeProofs(post.Flow{}, &wire.Proofs{Urgent: true, Proofs: tc.news})
		e.Now = e.Now.Add(tc.waited)
		e.Edited()
		first := time.Duration(never)
		for at := 50 * ms; at <= 4*time.Second; at += 50 * ms {
			if counttest.Pass(e.Kit, 50*ms); at == tc.another {
				n := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: 1, Author: uint32(j.EditorOf(1)), Body: proved(2)}
				digest := gossip.Digest(n)
				n.Signatures = w.Net.Sign(w.Keys[n.Author], jury.ProposalDomain, digest[:])
				e.Proposals.Take(j.EditorOf(1), n)
			}
			if e.Tick(); first == never && e.Counters["proposals_made"] > 0 {
				first = at
			}
		}
		if made := e.Counters["proposals_made"]; first != tc.propose || made != 1 {
			t.Errorf("%s: %d proposals, the first at %v; want one at %v", tc.name, made, first, tc.propose)
		}
	}
}
