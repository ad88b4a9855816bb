package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// The first juror lies. It has junk recounted for the last epoch, and keeps the update. It gives the other proposers recounts of
// the same junk for this epoch, which are news until it lets the update out, just after. Their voters must not then refuse
// to verify those, or every proposal of recounts would sink, with the real ones in it.
func TestEntriesThatALiarListsFirstSinkNoRecount(t *testing.T) {
	n := start(t)
	n.run(rulestest.Epoch)
	jury := n.Juries(2)[0]
	liar := jury.Jurors[0]
	// Junk is mailed to each five peers in turn, so that no holder is loud.
	proof := func(junk evidence.Item, holders roster.ID, countedIn uint64) rules.Proof {
		p, first := rules.Proof{Item: junk, CountedIn: countedIn}, roster.ID(rulestest.Number(junk)%6*5)
		for _, holder := range span(first, first+holders) {
			p.Reports = append(p.Reports, n.Report(junk, holder, 1))
		}
		return p
	}
	made := 1000
	newJunk := func() evidence.Item { made++; return rulestest.Item(made) }

	var proposal rules.Proposal
	var votes map[int][]byte
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if digest := proposal.Digest(); to == liar && scene.Votes.Has(m) && slices.Equal(m.Body[:8], digest[:8]) {
			rank, _ := jury.Rank(from)
			votes[rank] = m.Body[8:]
		}
		return from != liar || !scene.Proposals.Has(m)
	})
	propose := func(proofs ...rules.Proof) {
		proposal, votes = n.Proposal(n.wall()), map[int][]byte{}
		for _, p := range proofs {
			proposal.Entries = append(proposal.Entries, n.EntryOf(p))
			n.say(liar, n.Message(p, 2), jury.Jurors...)
		}
		n.say(liar, wire.Message{Kind: wire.Proposal, Period: proposal.Period, Body: proposal.Pack()}, jury.Jurors...)
		n.run(2 * step)
	}
	letOut := func() {
		certificate, _ := n.Certify(jury, votes)
		n.say(liar, rules.Update{Proposal: proposal, Certificate: certificate}.Message(), jury.Jurors...)
	}

	item, honest := n.item(evidence.Stamp, 0), span(flooders, peers)
	n.deliver(item, honest[:4]...)
	n.run(12 * time.Second)

	// A juror verifies only so many proofs that are no news. The liar uses those up.
	var first, again []rules.Proof
	for range 2 * params.Overlap {
		junk := newJunk()
		first, again = append(first, proof(junk, 4, 1)), append(again, proof(junk, 4, 2))
	}
	propose(first...)
	letOut()
	n.run(step)
	propose(again...)
	for _, p := range again {
		n.say(liar, n.Message(p, 2), jury.Jurors...)
	}

	listed, began := first[0].Item, n.elapsed
	for n.deliver(item, honest[4:]...); n.shownCount(item) < len(honest); {
		if n.elapsed-began > rulestest.Epoch/2 {
			t.Fatalf("after half an epoch the count is %d of %d", n.count(item), len(honest))
		}
		next := newJunk()
		propose(proof(next, 4, 1), proof(listed, 5, 1))
		n.say(liar, n.Message(proof(listed, 5, 2), 2), jury.Jurors[:params.Proposers]...)
		n.run(step)
		letOut()
		listed = next
	}
	t.Logf("it was recounted after %v", n.elapsed-began)
}
