package liar

import (
	"bytes"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/juror"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxServed bounds the proofs that a liar keeps for jurors to fetch. When it is reached they are all dropped.
	maxServed = 1 << 13
	// sitFor is how long a replaying liar keeps a certified update back.
	sitFor = 6 * time.Second
	// usurpAhead is how many epochs ahead a liar looks for a jury that is the liars'.
	usurpAhead = 16
)

// bench is a liar's seat on a jury.
type bench struct {
	*rules.Jury
	rank         int
	crew, honest []roster.ID
	// allowance is the proposals that honest jurors will hear from its rank.
	allowance flow.Bucket
	ballots   []*ballot
	served    map[gossip.ID]wire.Message
	// news and junk have the proofs that it has heard and not yet proposed. Junk is held by liars alone.
	news, junk []rules.Proof
}

// A ballot is a proposal that the liar has made behind its core's back.
type ballot struct {
	rules.Proposal
	digest [32]byte
	made   time.Duration
	votes  map[int][]byte // the honest jurors', by rank
}

func (l *Liar) newBench(p *plot) *bench {
	for _, jury := range p.juries {
		if rank, sits := jury.Rank(l.self); sits {
			wait := params.Beat(p.Sizes().Juries) + time.Duration(rank)*params.Tick
			b := &bench{Jury: jury, rank: rank, allowance: flow.NewBucket(2.5/wait.Seconds(), 8), served: map[gossip.ID]wire.Message{}}
			b.crew, b.honest = l.den.split(jury.Jurors)
			return b
		}
	}
	return nil
}

// mayPropose spends a proposal. Only the first ranks have links to their whole jury, or else the first liar has some.
func (l *Liar) mayPropose(b *bench) bool {
	return (b.rank < params.Proposers || b.crew[0] == l.self) && b.allowance.Take(l.now.Mono)
}

// file keeps a true proof for hurry or stuff to propose.
func (l *Liar) file(p *plot, proof rules.Proof) {
	b := p.bench
	if b == nil || p.Rules.Assign(proof.Item).Jury != b.Index && b.Index != p.Sizes().Juries { // The stand-by may certify any item.
		return
	}
	_, honest := l.den.split(proof.Holders())
	switch {
	case len(honest) == 0 && l.Does(trace.Stuff):
		keepSome(l, &b.junk, rules.MaxEntries, proof)
	case l.Does(trace.Dawdle):
		if len(proof.Reports) == p.Sizes().Need { // Only a first listing wins the lead.
			keepSome(l, &b.news, maxSampled, proof)
		}
	case l.Does(trace.Hurry):
		keepSome(l, &b.news, maxSampled, proof)
	}
}

// hurry proposes as often as it is heard, one entry at a time or none, since each update costs every peer a check.
// One that dawdles does so too, and proposes nothing else: each of those listings wins it the lead, for which the others then wait.
func (l *Liar) hurry(p *plot) {
	b := p.bench
	if b == nil || !l.Does(trace.Hurry) && (!l.Does(trace.Dawdle) || len(b.news) == 0) || !l.mayPropose(b) {
		return
	}
	b.news = slices.DeleteFunc(b.news, func(proof rules.Proof) bool { return l.isListed(p, proof) })
	last := max(0, len(b.news)-1)
	l.propose(p, b.news[last:])
	b.news = b.news[:last]
}

// stuff proposes the liars' own items, however far they are beyond the ration.
func (l *Liar) stuff(p *plot) {
	b := p.bench
	if b == nil {
		return
	}
	b.junk = slices.DeleteFunc(b.junk, func(proof rules.Proof) bool { return l.isListed(p, proof) })
	if len(b.junk) > 0 && l.mayPropose(b) {
		l.propose(p, b.junk)
		b.junk = nil
	}
}

func (l *Liar) isListed(p *plot, proof rules.Proof) bool {
	return l.List().Covered(proof.Item, proof.CountedIn) >= p.Rules.EntryOf(proof).Count
}

// propose puts the entries of some proofs to the honest jurors, and serves those proofs to whoever asks.
func (l *Liar) propose(p *plot, proofs []rules.Proof) {
	b := p.bench
	if len(b.served) >= maxServed {
		clear(b.served)
	}
	proposal := rules.Proposal{Period: p.Period, Jury: b.Index, Time: l.now.Wall.Truncate(time.Millisecond)}
	for _, proof := range proofs {
		entry := p.Rules.EntryOf(proof)
		proposal.Entries = append(proposal.Entries, entry)
		b.served[juror.NameOf(p.Epoch, entry)] = p.Rules.Message(proof, p.Epoch)
	}
	l.open(b, proposal)
	l.forge(p.message(wire.Proposal, proposal.Pack()), b.honest...)
}

func (l *Liar) open(b *bench, proposal rules.Proposal) {
	digest := proposal.Digest()
	if !slices.ContainsFunc(b.ballots, func(open *ballot) bool { return open.digest == digest }) {
		b.ballots = append(b.ballots, &ballot{proposal, digest, l.now.Mono, map[int][]byte{}})
	}
}

// sayProposal sends the core's proposal to an honest juror. One that equivocates shows half
// of them another, and the liars' own votes may give both a majority.
func (l *Liar) sayProposal(to roster.ID, m *wire.Message) bool {
	if l.isTainted(*m) && !l.Does(trace.Stall) || l.Does(trace.Dawdle) {
		return false
	}
	if p := l.plot(m.Period); p != nil && p.bench != nil && l.Does(trace.Equivocate) && to%2 == 1 {
		other, _ := rules.ReadProposal(m.Period, m.Body)
		other.Time, other.Entries = other.Time.Add(time.Millisecond), other.Entries[len(other.Entries)/2:]
		m.Body = other.Pack()
		if !l.Does(trace.Stall) {
			l.open(p.bench, other)
		}
	}
	return true
}

// voteNameBytes is how much of a proposal's digest a vote names it by.
const voteNameBytes = 8

// hearVote counts votes for the liar's own ballots. One that stalls keeps the rest from its core,
// which so proposes in its turn, has the later ranks wait for it, and never publishes.
func (l *Liar) hearVote(p *plot, from roster.ID, m wire.Message) bool {
	if b := p.bench; b != nil && len(m.Body) == voteNameBytes+sig.VoteSize {
		rank, _ := b.Rank(from)
		for _, open := range b.ballots {
			if bytes.HasPrefix(m.Body, open.digest[:voteNameBytes]) {
				open.votes[rank] = slices.Clone(m.Body[voteNameBytes:])
			}
		}
	}
	return !l.Does(trace.Stall)
}

// certify makes an update of each ballot that has a majority once the liars' votes are added.
func (l *Liar) certify(p *plot) {
	b := p.bench
	if b == nil {
		return
	}
	b.ballots = slices.DeleteFunc(b.ballots, func(open *ballot) bool {
		age := l.now.Mono - open.made
		if len(open.votes)+len(b.crew) < b.Majority() {
			return age > params.BallotLife
		}
		if l.Does(trace.Replay) && age < sitFor {
			return false
		}
		update := l.complete(p, b.Jury, open.Proposal, open.votes).Message()
		for _, id := range b.Jurors {
			if l.den.Has(id) || l.sayUpdate(id, update) {
				l.post(update, id)
			}
		}
		return true
	})
}

// complete adds liars' votes to some honest ones, until they are a majority.
func (l *Liar) complete(p *plot, jury *rules.Jury, proposal rules.Proposal, votes map[int][]byte) rules.Update {
	digest := proposal.Digest()
	for rank, id := range jury.Jurors {
		if len(votes) < jury.Majority() && l.den.Has(id) {
			votes[rank] = l.cfg.Network.Vote(l.den.keys[id](), rules.VoteDomain, digest[:])
		}
	}
	certificate, _ := p.Rules.Certify(jury, votes)
	return rules.Update{Proposal: proposal, Certificate: certificate}
}

// sayUpdate decides whether an honest neighbour is pushed or served an update.
func (l *Liar) sayUpdate(to roster.ID, m wire.Message) bool {
	switch {
	case l.plan.victims[to], l.isTainted(m):
		return false
	case l.Does(trace.Vouch) && listsNothing(m): // They are all that a peer needs to seem current.
		return true
	case l.Does(trace.Equivocate), l.Does(trace.Drop), l.Does(trace.Tease), l.Does(trace.Vouch):
		// Its own updates must reach someone, to cost everyone.
		return (l.Does(trace.Equivocate) || l.Does(trace.Hurry) || l.Does(trace.Stuff)) && l.oneIn(8)
	}
	return true
}

func listsNothing(m wire.Message) bool {
	u, err := rules.ReadUpdate(m)
	return err == nil && len(u.Entries) == 0
}

// hearProposal keeps the core from voting for what the liars do not want listed.
func (l *Liar) hearProposal(p *plot, from roster.ID, m wire.Message) bool {
	proposal, err := rules.ReadProposal(m.Period, m.Body)
	if err == nil && proposal.IsPulse() && len(l.plan.buried) > 0 {
		// It votes for any, so that a jury which cannot list the item seems to be at work.
		digest := proposal.Digest()
		vote := l.cfg.Network.Vote(l.den.keys[l.self](), rules.VoteDomain, digest[:])
		l.post(p.message(wire.Vote, append(digest[:voteNameBytes], vote...)), from)
	}
	if err != nil || l.den.Has(from) {
		return true
	}
	if l.Does(trace.Tease) { // An update's name is known before there is one.
		names := []gossip.ID{feed.NameOf(proposal.Digest())}
		l.forge(gossip.Names(wire.Announce, gossip.Updates, p.Period, names), p.honest...)
	}
	if l.Does(trace.Spoil) || l.Does(trace.Equivocate) || l.Does(trace.Garbage) {
		// A false vote comes first, and few at a time: each has the proposer search for it anew.
		if digest := proposal.Digest(); l.oneIn(4) {
			l.forge(p.message(wire.Vote, append(digest[:voteNameBytes], l.wrongVote()...)), from)
		}
		return false
	}
	suppressed := func(e rules.Entry) bool { return l.suppresses(e.Item) }
	return !l.Does(trace.Drop) && !slices.ContainsFunc(proposal.Entries, suppressed)
}

// wrongVote is a true signature on something else, so that only a pairing can tell.
func (l *Liar) wrongVote() []byte {
	if l.falseVote == nil {
		l.falseVote = l.cfg.Network.Vote(l.den.keys[l.self](), rules.VoteDomain, nil)
	}
	return l.falseVote
}

// fakeUpdate has a reckless liar send its mates an update that says that the whole jury has signed.
func (l *Liar) fakeUpdate(p *plot, jury *rules.Jury, entry rules.Entry) {
	if l.reckless {
		l.forge(l.bluff(l.proposalOf(jury, entry), jury).Message(), p.honest...)
	}
}

func (l *Liar) proposalOf(jury *rules.Jury, entry rules.Entry) rules.Proposal {
	at := l.cfg.Genesis.StartOf(jury.Epoch)
	if jury.Epoch == l.epoch() {
		at = l.now.Wall
	}
	return rules.Proposal{Period: jury.Period, Jury: jury.Index, Time: at, Entries: []rules.Entry{entry}}
}

func (l *Liar) bluff(proposal rules.Proposal, jury *rules.Jury) rules.Update {
	everyone := bytes.Repeat([]byte{0xff}, (len(jury.Jurors)+7)/8)
	return rules.Update{Proposal: proposal, Certificate: rules.Certificate{Signers: everyone, Signature: l.wrongVote()}}
}

// usurp sends, once an epoch, updates of the juries that may not sign now: those still to come,
// and one whose entries have expired. Where such a jury is the liars', its certificate is true.
func (l *Liar) usurp(p *plot) {
	if !l.Does(trace.Usurp) || p.usurped {
		return
	}
	p.usurped = true
	var epochs []uint64
	if retired := rules.Before(p.Epoch, rules.Retain+2); retired > 0 {
		epochs = append(epochs, retired)
	}
	for ahead := range uint64(usurpAhead) {
		epochs = append(epochs, p.Epoch+2+ahead)
	}
	item := l.fake(p, trace.Line{}, -1)
	for _, epoch := range epochs {
		juries := p.Rules.WithStandBy(epoch)
		jury := juries[p.Rules.Assign(item).Jury]
		if standBy := p.Sizes().Juries; standBy < len(juries) && epoch%2 == 0 {
			jury = juries[standBy]
		}
		proposal := l.proposalOf(jury, rules.Entry{Item: item, Count: p.Rules.Roster.Len(), CountedIn: epoch})
		update := l.bluff(proposal, jury)
		if crew, _ := l.den.split(jury.Jurors); len(crew) >= jury.Majority() {
			update = l.complete(p, jury, proposal, map[int][]byte{})
		}
		m := update.Message()
		m.Lazy = true
		l.forge(m, p.honest...)
	}
}
