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
	"tallyfold.org/tallyfold/internal/wire"
)

// Lying jurors have one true entry certified over and over, with honest votes, and keep the updates. When the entry has expired they
// let them all out. An expired entry is never on the list, so each update could seem to add to it, and be passed on by every peer.
func TestHoardedUpdatesMakeNoPeerStale(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	a := newArena(t, 34, 5*time.Minute)
	item := a.item(evidence.Stamp)
	a.deliver(item, a.honest[:4]...) // one real item, in the whole run
	entry := rules.Entry{Item: item, Count: 4, CountedIn: 1}
	proof := rules.Proof{Item: item, CountedIn: 1}
	for _, holder := range a.honest[:4] {
		proof.Reports = append(proof.Reports, a.ReportAt(item, holder, a.wall()))
	}

	type ballot struct {
		rules.Proposal
		votes map[int][]byte
	}
	var jury *rules.Jury
	var hoard []wire.Message
	var shown uint64
	open := map[[8]byte]*ballot{}
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		if !scene.Votes.Has(m) || !a.lies(to) {
			return true
		}
		if b := open[[8]byte(m.Body)]; b != nil && b.Period == jury.Period {
			rank, _ := jury.Rank(from)
			if b.votes[rank] = m.Body[8:]; len(b.votes) == jury.Majority() {
				certificate, _ := a.Certify(jury, b.votes)
				hoard = append(hoard, rules.Update{Proposal: b.Proposal, Certificate: certificate}.Message())
				delete(open, [8]byte(m.Body))
				if shown != jury.Epoch { // Once they have seen it certified, jurors ask for no proof of it.
					a.say(to, hoard[len(hoard)-1], a.honest...)
					shown = jury.Epoch
				}
			}
		}
		return true
	})
	for turn := 0; a.epoch() <= 1+rules.Window; turn++ {
		if jury == nil || jury.Epoch != a.epoch() {
			jury = a.Juries(a.epoch())[0]
		}
		for rank, liar := range jury.Jurors[:params.Proposers] {
			// It asks as often as voters allow its rank.
			if every := int(float64(4+rank)/params.VotesPerWait) + 1; !a.lies(liar) || turn%every != 0 {
				continue
			}
			b := &ballot{a.Proposal(a.wall().Add(time.Duration(rank)*time.Millisecond), entry), map[int][]byte{}}
			for _, other := range a.liars {
				rank, _ := jury.Rank(other)
				b.votes[rank] = a.Vote(other, b.Proposal)
			}
			digest := b.Digest()
			open[[8]byte(digest[:])] = b
			a.say(liar, wire.Message{Kind: wire.Proposal, Period: b.Period, Body: b.Pack()}, a.honest...)
			if shown != jury.Epoch {
				a.say(liar, a.Message(proof, jury.Epoch), a.honest...)
			}
		}
		a.tick()
	}
	a.LiftAll()
	a.within(2*a.Genesis.Epoch, func() bool { return a.epoch() > 1+rules.Retain })
	a.run(10 * time.Second)
	hoard = slices.DeleteFunc(hoard, func(m wire.Message) bool { return m.Epoch+rules.Retain < a.epoch() })

	// Each honest peer is given a part of the hoard, and fetches the rest from the others.
	for i, m := range hoard {
		a.say(a.liars[i%len(a.liars)], m, a.honest[i%len(a.honest)])
	}
	var stale time.Duration
	a.within(time.Minute, func() bool {
		if 2*a.countStale(a.honest...) > len(a.honest) {
			stale += params.Tick
		}
		return false
	})
	if t.Logf("%d updates were hoarded", len(hoard)); stale > 5*time.Second {
		t.Errorf("most honest peers were stale for %v of a minute", stale)
	}
}
