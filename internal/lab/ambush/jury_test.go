package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/juror"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// propose has a liar put proofs to every juror, in a proposal with a time. It keeps the votes back.
func (n *world) propose(liar roster.ID, at time.Time, proofs ...rules.Proof) rules.Proposal {
	p := rules.Proposal{Period: n.Period(epoch), Time: at}
	for _, proof := range proofs {
		p.Entries = append(p.Entries, n.EntryOf(proof))
		n.say(liar, n.Message(proof, epoch), n.jury.Jurors...)
	}
	n.say(liar, n.message(wire.Proposal, p.Pack()), n.jury.Jurors...)
	return p
}

// publish gives every peer the update that a proposal's votes make.
func (n *world) publish(liar roster.ID, p rules.Proposal) {
	n.say(liar, n.Update(p).Update().Message(), n.Roster.IDs()...)
}

// A false proposal costs its proposer nothing, and a juror a check of each report.
func TestAProposerGetsOneFalseProofChecked(t *testing.T) {
	n := start(t)
	liar, juror := n.jury.Jurors[0], n.peers[n.jury.Jurors[1]]
	juror.signatures.checked = 0
	n.during(10*time.Second, func() {
		forged := n.proof(n.item(evidence.Stamp, 0), span(0, 4))
		forged.Reports[3] = rulestest.Forged(forged.Reports[3])
		n.propose(liar, n.wall(), forged)
	})
	if checked := juror.signatures.checked; checked != 4 {
		t.Errorf("the juror checked %d reports, and a proof has 4", checked)
	}
}

// Each update costs every peer a certificate. One with no news is for showing that the jury is alive.
func TestABusyJuryCertifiesNothingThatIsNoNews(t *testing.T) {
	n := start(t)
	item, liar := n.item(evidence.Stamp, 0), n.jury.Jurors[0] // No other rank gets a vote at once.
	n.deliver(item, span(0, 4)...)
	n.await("the listing", 5*time.Second, func() bool { return n.count(item) > 0 })
	votes := n.Watch(scene.Votes, scene.To(liar))
	n.propose(liar, n.wall())
	n.propose(liar, n.wall(), n.proof(item, span(0, 4)))
	if n.run(step); votes.Count > 0 {
		t.Errorf("proposals of no news got %d votes, hard upon a listing", votes.Count)
	}
	n.propose(liar, n.wall(), n.proof(n.item(evidence.Stamp, 0), span(0, 4)))
	if n.run(step); votes.Count == 0 {
		t.Error("one with news got none")
	}
}

// One update is 5 s ahead, so that no other is the newest for so long. Three more, let out one by one, then keep the jury too busy for an empty one.
func TestHoardedUpdatesMakeNobodyStale(t *testing.T) {
	n := start(t)
	liar, proof := n.jury.Jurors[0], n.proof(n.item(evidence.Stamp, 0), span(0, 4))
	ahead := n.wall().Add(5 * time.Second)
	early, hoard := n.propose(liar, ahead, proof), map[time.Duration]rules.Proposal{}
	for i := range time.Duration(3) {
		hoard[n.elapsed+5*time.Second+i*1400*time.Millisecond] = n.propose(liar, ahead.Add((i-3)*600*time.Millisecond), proof)
	}
	n.publish(liar, early)
	n.during(14*time.Second, func() {
		if p, due := hoard[n.elapsed]; due {
			n.publish(liar, p)
		}
		if victim := n.jury.Jurors[1]; n.stale(victim) {
			t.Fatalf("a peer is stale: %s", n.peers[victim].Standing().Stale(n.now(victim)))
		}
	})
}

// The first third of the proposers let their updates out 4 s late. They propose an item, each in its
// turn, and again whenever the others would stop waiting for it, and never let that out.
func TestProposersThatSitOnTheVotesHoldNothingBackForLong(t *testing.T) {
	n := start(t)
	liars, item, holders := n.jury.Jurors[:4], n.item(evidence.Stamp, 0), span(0, 4)
	n.Drop(scene.Votes, scene.To(liars...))
	delivery, hoard := n.elapsed+7*time.Second, map[time.Duration]rules.Proposal{}
	for turn := 0; n.count(item) == 0; turn++ {
		liar := liars[turn/6%len(liars)]
		if p, due := hoard[n.elapsed]; due {
			n.publish(liar, p)
		}
		if n.elapsed == delivery {
			n.deliver(item, holders...)
		}
		if turn%6 == 0 && n.elapsed >= delivery {
			n.propose(liar, n.wall(), n.proof(item, holders))
		} else if turn%6 == 3 {
			hoard[n.elapsed+4*time.Second] = n.propose(liar, n.wall(), n.proof(n.item(evidence.Claim, 0), span(4, 8)))
		}
		if n.run(step); n.elapsed > delivery+6*time.Second {
			t.Fatal("the item has been held back for 6 s")
		}
	}
	t.Logf("the item was listed after %v", n.elapsed-delivery)
}

const (
	paddedPeers = 1000
	// trueHolders and falseHolders make a count that is 28% too high.
	trueHolders, falseHolders = 200, 56
)

// F12. A vote signs the entries, not the proof, so each juror can be shown its own padding. Lying proposers
// add to it two false holders at a time, and keep those that the juror votes for. They see only the votes.
func TestProposersCannotLearnWhatAJurorChecks(t *testing.T) {
	t.Parallel()
	w := rulestest.New(paddedPeers, func(s *roster.Sizes) { s.JurySize, s.NarrowSize = 180, 0 })
	for seed := range uint64(4) {
		p := newPlot(w, seed)
		if !p.certify(p.liars[1], func(*dupe) []evidence.Report { return nil }) {
			t.Fatalf("seed %d: the true count was not certified", seed)
		}
		for _, d := range p.dupes {
			p.probe(d)
		}
		if p.certify(p.liars[0], func(d *dupe) []evidence.Report { return p.extend(d.overlooked, falseHolders) }) {
			t.Errorf("seed %d: a count of %d was certified for %d holders", seed, trueHolders+falseHolders, trueHolders)
		}
	}
}

// plot is one draw of who lies, and of the jurors' secrets.
type plot struct {
	*rulestest.Network
	jury     *rules.Jury
	truth    rules.Proof
	dupes    []*dupe
	liars    []roster.ID // on the jury, by rank
	nonHolds []roster.ID // the peers whose reports it forges, in turn
	forged   int
	news     int
}

// dupe is an honest juror, and what the liars know of it.
type dupe struct {
	*juror.Juror
	id         roster.ID
	now        role.Moment
	overlooked []evidence.Report
}

func newPlot(w *rulestest.Network, seed uint64) *plot {
	random := rand.New(rand.NewPCG(seed, 1))
	order := slices.Clone(w.Roster.IDs())
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	p := &plot{Network: w, jury: w.Juries(epoch)[0], nonHolds: order[:paddedPeers-trueHolders]}
	p.truth = rules.Proof{Item: rulestest.Item(0), CountedIn: epoch}
	for _, holder := range order[paddedPeers-trueHolders:] {
		p.truth.Reports = append(p.truth.Reports, w.Report(p.truth.Item, holder, epoch))
	}
	for _, id := range p.jury.Jurors {
		if slices.Contains(order[:paddedPeers/3], id) {
			p.liars = append(p.liars, id)
			continue
		}
		seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, id), Self: id, Key: w.Key(id)}
		now := role.Moment{Time: clock.Time{Wall: rulestest.Start}, Epoch: epoch, Connected: true, RoundTrip: step}
		j := juror.New(seat, p.jury, list.New(), roletest.Book{}, rand.New(rand.NewPCG(random.Uint64(), 0)), now)
		p.dupes = append(p.dupes, &dupe{Juror: j, id: id, now: now})
	}
	return p
}

// probe has seven liars in turn add to a juror's padding, each until it is refused. One more keeps its good name.
func (p *plot) probe(d *dupe) {
	for _, liar := range p.liars[1:8] {
		for len(d.overlooked) < falseHolders {
			padding := p.extend(d.overlooked, len(d.overlooked)+2)
			p.news++
			if _, vote := p.show(d, liar, padding); vote == nil {
				break
			}
			d.overlooked = padding
		}
	}
}

// certify says whether the jurors' votes, each given on its own padding, make a certificate with the liars'.
func (p *plot) certify(liar roster.ID, padding func(*dupe) []evidence.Report) bool {
	p.news++
	latest := slices.MaxFunc(p.dupes, func(a, b *dupe) int { return int(a.now.Mono - b.now.Mono) }).now
	var proposal rules.Proposal
	votes := map[int][]byte{}
	for _, d := range p.dupes {
		var vote []byte
		d.now = latest
		if proposal, vote = p.show(d, liar, padding(d)); vote != nil {
			rank, _ := p.jury.Rank(d.id)
			votes[rank] = vote
		}
	}
	for _, id := range p.liars {
		rank, _ := p.jury.Rank(id)
		votes[rank] = p.Vote(id, proposal)
	}
	certificate, _ := p.Certify(p.jury, votes)
	_, err := p.VerifyUpdate(p.jury, rules.Update{Proposal: proposal, Certificate: certificate})
	return err == nil
}

// extend adds new false reports to some padding, until it has so many.
func (p *plot) extend(padding []evidence.Report, length int) []evidence.Report {
	for padding = slices.Clone(padding); len(padding) < length; p.forged++ {
		holder := p.nonHolds[p.forged%len(p.nonHolds)]
		if !slices.ContainsFunc(padding, func(r evidence.Report) bool { return r.Holder == holder }) {
			padding = append(padding, rulestest.Forged(p.Report(p.truth.Item, holder, epoch)))
		}
	}
	return padding
}

// show proposes the padded proof to one juror, behind a true one that is news. The vote is nil if it refuses.
func (p *plot) show(d *dupe, liar roster.ID, padding []evidence.Report) (proposal rules.Proposal, vote []byte) {
	padded := p.truth
	padded.Reports = slices.Concat(padded.Reports, padding)
	slices.SortFunc(padded.Reports, func(a, b evidence.Report) int { return int(a.Holder) - int(b.Holder) })
	proposal = rules.Proposal{Period: p.Period(epoch), Time: d.now.Wall}
	for _, proof := range []rules.Proof{p.Proof(rulestest.Item(p.news), p.Roster.Sizes.Need, epoch), padded} {
		proposal.Entries = append(proposal.Entries, p.EntryOf(proof))
		d.TakeProof(d.now, liar, p.Message(proof, epoch), proof)
	}
	d.TakeProposal(d.now, liar, proposal, false)
	digest := proposal.Digest()
	for range 10 {
		d.now.Time = d.now.Add(step)
		for _, m := range d.Tick(d.now, func(roster.ID) bool { return true }).Messages {
			if name := len(m.Body) - sig.VoteSize; scene.Votes.Has(m) && slices.Equal(m.Body[:name], digest[:name]) {
				vote = m.Body[name:]
			}
		}
	}
	return proposal, vote
}
