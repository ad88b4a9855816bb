package liar

import (
	"bytes"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// ballotPatience is how long a lying editor waits for honest votes.
	ballotPatience = 2 * time.Second
	// sitOnFor is for how long it keeps a certificate to itself, so that the edition is old when it comes.
	sitOnFor = 6 * time.Second
)

// desk is a lying editor's work in one epoch.
type desk struct {
	slot    int           // the last that was looked at
	bait    []proof.Proof // of buried items
	stolen  []proof.Proof // of others
	ballots []*ballot
	trial   trial
	names   []byte // of the findings that have come down its lane
}

type ballot struct {
	role.Ballot
	edition        *wire.Notice
	release, lapse time.Duration
}

// edit takes a liar's slot from its core, if there is a worse use for it.
func (l *Liar) edit(p *plot) {
	p.desk.ballots = slices.DeleteFunc(p.desk.ballots, func(b *ballot) bool { return l.settle(p, b) })
	slot := p.Slot(l.now.Wall)
	if slot == p.desk.slot || p.EditorOf(uint32(slot)) != l.self {
		return
	}
	p.desk.slot = slot
	if moves := l.moves(p); len(moves) > 0 {
		moves[l.random.IntN(len(moves))](p, uint32(slot))
	}
	p.desk.bait, p.desk.stolen = nil, p.desk.stolen[len(p.desk.stolen)/2:]
}

// moves returns the uses for a slot that the plan allows.
func (l *Liar) moves(p *plot) (moves []func(*plot, uint32)) {
	for _, m := range []struct {
		when bool
		move func(*plot, uint32)
	}{
		{len(p.desk.bait) > 0 || l.does(trace.Drop), l.proposeBait},
		{p.reckless && (l.does(trace.Frame) || l.does(trace.Inflate) || len(l.plan.floods) > 0), l.proposeFalse},
		{l.does(trace.Deflate) || l.does(trace.Inflate) || l.does(trace.Lucky), l.proposeStolen},
		{len(l.plan.floods) > 0 && (p.reckless || len(p.desk.stolen) > 0), l.proposeBulk},
		{len(p.Panels) > 0 && (l.obstructs() || l.does(trace.Frame)), l.proposeNames},
		{l.does(trace.Pad) && len(p.desk.stolen) > 0, l.proposePadded},
		{l.does(trace.Equivocate), l.proposeTwo},
		{l.does(trace.Replay), l.proposeOutOfTime},
	} {
		if m.when {
			moves = append(moves, m.move)
		}
	}
	return moves
}

// proposeBait proposes what honest editors are about to, so that they wait for an edition that never comes.
func (l *Liar) proposeBait(p *plot, slot uint32) {
	l.show(p, l.proposal(p, slot, packProofs(distinct(p.desk.bait, p.desk.stolen))))
}

// proposeFalse hides false proofs behind true ones.
func (l *Liar) proposeFalse(p *plot, slot uint32) {
	l.propose(p, slot, distinct(p.desk.stolen, l.falseProofs(p)), 0)
}

// proposeStolen certifies true proofs whether or not they are news: thinned ones, or every draw of an estimate.
func (l *Liar) proposeStolen(p *plot, slot uint32) { l.propose(p, slot, distinct(p.desk.stolen), 0) }

// proposeBulk makes every juror take and check the largest proposal that there can be: of true
// proofs over and over, which every peer must then download the entries of, or of counterfeits.
func (l *Liar) proposeBulk(p *plot, slot uint32) {
	var proofs []proof.Proof
	repeat, limit := len(p.desk.stolen) > 0 && !p.reckless, jury.FullProposalBytes
	if l.oneIn(4) {
		limit = jury.MaxProposalBytes
	}
	for size := 0; len(proofs) < jury.MaxEntries; {
		var pr proof.Proof
		if repeat {
			pr = p.desk.stolen[len(proofs)%len(p.desk.stolen)]
		} else {
			pr = l.bulkyProof(p, len(proofs))
		}
		if size += pr.Size(); size > limit {
			break
		}
		proofs = append(proofs, pr)
	}
	l.propose(p, slot, proofs, 0)
}

func (l *Liar) bulkyProof(p *plot, n int) proof.Proof {
	pr := proof.Proof{Item: l.makeUp(p, uint64(l.self)+1, n, anyCommittee), CountedIn: p.Epoch}
	ids := p.Layout.Roster.IDs()
	for _, id := range ids[:min(len(ids), max(p.Threshold, 2*maxPadding))] {
		pr.Reports = append(pr.Reports, l.counterfeitReport(pr.Item, id))
	}
	return pr
}

// proposeTwo shows some jurors one proposal and the rest another.
func (l *Liar) proposeTwo(p *plot, slot uint32) {
	other := l.proposal(p, slot, packProofs(distinct(p.desk.bait)))
	l.rush(other, func(id roster.ID) bool { return p.Has(id) && l.oneIn(2) })
	l.proposeStolen(p, slot)
}

// proposeOutOfTime gets an edition that is older or newer than it seems.
func (l *Liar) proposeOutOfTime(p *plot, slot uint32) {
	if next := int(slot) + p.Layout.Size(p.Desk()); next < p.Slots() && l.oneIn(2) {
		l.propose(p, uint32(next), nil, 0)
	}
	l.propose(p, slot, distinct(p.desk.stolen), sitOnFor)
}

func (l *Liar) proposal(p *plot, slot uint32, body []byte) *wire.Notice {
	n := &wire.Notice{Epoch: p.Epoch, Topic: p.ProposalTopic(), Slot: slot, Author: uint32(l.self), Body: body}
	digest := gossip.Digest(n)
	n.Signatures = p.Sign(jury.ProposalDomain, digest[:])
	return n
}

// show gives a proposal straight to the jurors next door, since the core would stop a bad
// one. The core sees it too, and so does not propose in that slot.
func (l *Liar) show(p *plot, proposal *wire.Notice) {
	l.rush(proposal, p.Has)
	l.spread(proposal)
}

// spread has the core pass a notice on as its own.
func (l *Liar) spread(n *wire.Notice) {
	_ = l.Peer.Receive(l.now, l.self, wire.Append(nil, wire.Encode(&wire.Message_Notice{Notice: n}))) // It is well formed.
}

// propose opens a ballot in which every lying juror has already voted.
func (l *Liar) propose(p *plot, slot uint32, proofs []proof.Proof, sit time.Duration) {
	var entries []proof.Entry
	var body []byte
	for _, pr := range proofs {
		if v := l.View(pr.CountedIn); v != nil {
			if e, ok := pr.Entry(v); ok {
				entries, body = append(entries, e), pr.Pack(body)
			}
		}
	}
	proposal := l.proposal(p, slot, body)
	b := &ballot{edition: jury.Edition(proposal, entries), release: l.now.Mono + sit, lapse: l.now.Mono + sit + ballotPatience}
	digest := gossip.Digest(b.edition)
	b.Ballot = role.Ballot{Domain: jury.EditionDomain, Body: digest[:], Enough: p.Majority()}
	jurors := slices.DeleteFunc(l.everyLiar(p), func(id roster.ID) bool { return !p.Has(id) })
	for _, s := range l.den.sign(p.Network, jurors, b.Domain, b.Body) {
		b.Add(s)
	}
	p.desk.ballots = append(p.desk.ballots, b)
	l.show(p, proposal)
}

// takeVote keeps an honest juror's vote on one of a liar's own proposals.
func (l *Liar) takeVote(parcel *wire.Parcel, v *wire.Vote) {
	p, juror := l.bench(v.Epoch, int(v.Panel)), roster.ID(parcel.Origin)
	if p == nil || l.den.has(juror) {
		return
	}
	l.learnFromVote(p, juror, v.Slot)
	for _, b := range p.desk.ballots {
		if b.edition.Slot == v.Slot {
			b.Add(role.Signature{Signer: juror, Bytes: v.Signature})
		}
	}
}

// settle publishes an edition that is certified, and at last one that is not. It says whether the ballot is over.
func (l *Liar) settle(p *plot, b *ballot) bool {
	if l.now.Mono < b.release {
		return false
	}
	if signatures := b.Count(p.View, func(role.Signature) {}); signatures != nil {
		b.edition.Signatures = role.PackSignatures(signatures)
		l.publish(p, b.edition)
		return true
	}
	if l.now.Mono >= b.lapse && p.reckless {
		b.edition.Signatures = l.falseCertificate(p, b.Body)
		l.forge(&wire.Message_Notice{Notice: b.edition}, p.Office.Up()...)
	}
	return l.now.Mono >= b.lapse
}

// falseCertificate has a majority's number of signatures: of liars on the jury
// or not, of one liar many times, or in the names of honest jurors.
func (l *Liar) falseCertificate(p *plot, digest []byte) []byte {
	liars := l.everyLiar(p)
	signatures := l.den.sign(p.Network, liars[:min(len(liars), p.Majority())], jury.EditionDomain, digest)
	switch l.random.IntN(3) {
	case 0:
		return role.PackSignatures(signatures)
	case 1:
		return bytes.Repeat(role.PackSignatures([]role.Signature{{Signer: l.self, Bytes: p.Sign(jury.EditionDomain, digest)}}), p.Majority())
	}
	signatures = slices.DeleteFunc(signatures, func(s role.Signature) bool { return !p.Has(s.Signer) })
	for _, id := range p.Layout.Roster.IDs() {
		if p.Has(id) && !l.den.has(id) && len(signatures) < p.Majority() {
			signatures = append(signatures, role.Signature{Signer: id, Bytes: l.counterfeit(l.now.Wall)[dateBytes:]})
		}
	}
	return role.PackSignatures(signatures)
}

func (l *Liar) everyLiar(p *plot) []roster.ID {
	liars, _ := l.den.split(p.Layout.Roster.IDs())
	return liars
}
