package liar

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxNoted bounds the items of an epoch whose reports a liar notes; later ones are not.
	maxNoted = 1 << 16
	// maxSampled bounds a liar's samples of the true reports and proofs that it has heard.
	maxSampled = 256
	// climbedAtOnce is how many items a liar recounts at a time.
	climbedAtOnce = 32
)

// notes is the true evidence that a liar has heard in an epoch.
type notes struct {
	// byItem has the reports whose home is its committee. provable has the items with enough for a proof.
	byItem   map[evidence.Item][]evidence.Report
	provable []evidence.Item
	loudness map[roster.ID]int // how many of those reports are a holder's

	reports []evidence.Report // a sample of those that belong at its committee
	proofs  []rules.Proof     // a sample
}

// provesByItself says whether the liar's own proofs take the place of its core's.
func (l *Liar) provesByItself() bool {
	return l.Does(trace.Shout) || l.Does(trace.Creep) || l.Does(trace.Whisper)
}

// note takes reports that have come to the liar's committee.
func (l *Liar) note(p *plot, reports []evidence.Report) {
	n := &p.notes
	for _, r := range reports {
		if l.Does(trace.Jam) && (len(n.reports) < maxSampled || l.oneIn(16)) {
			keepSome(l, &n.reports, maxSampled, cloned(r))
		}
		if l.provesByItself() {
			l.gather(p, r)
		}
	}
}

func (l *Liar) gather(p *plot, r evidence.Report) {
	n := &p.notes
	if n.byItem == nil {
		n.byItem, n.loudness = map[evidence.Item][]evidence.Report{}, map[roster.ID]int{}
	}
	known := n.byItem[r.Item]
	at, repeated := slices.BinarySearchFunc(known, r, byHolder)
	if repeated || known == nil && (len(n.byItem) >= maxNoted || p.Rules.Assign(r.Item).Home != p.Committee()) {
		return
	}
	known = slices.Insert(known, at, cloned(r))
	n.byItem[r.Item] = known
	n.loudness[r.Holder]++
	if len(known) == p.Sizes().Need {
		n.provable = append(n.provable, r.Item)
	}
	if len(known) >= p.Sizes().Need && len(known) <= 2*p.Sizes().Need && l.List().Covered(r.Item, p.Epoch) == 0 {
		l.proveFirst(p, known)
	}
}

// proveFirst proves an item that is not listed, in the way that does it least good.
func (l *Liar) proveFirst(p *plot, known []evidence.Report) {
	loudness := func(r evidence.Report) int {
		if l.den.Has(r.Holder) { // Liars' names are on all their junk.
			return maxNoted
		}
		return p.notes.loudness[r.Holder]
	}
	loudestFirst := func(a, b evidence.Report) int { return cmp.Compare(loudness(b), loudness(a)) }
	proof := p.proofOf(slices.SortedStableFunc(slices.Values(known), loudestFirst)[:p.Sizes().Need])
	switch {
	case l.Does(trace.Whisper):
		l.whisper(p, proof)
	case l.Does(trace.Shout):
		l.submit(p, proof, l.postAlong)
	}
}

func (p *plot) proofOf(reports []evidence.Report) rules.Proof {
	return rules.Proof{Item: reports[0].Item, CountedIn: p.Epoch, Reports: slices.SortedFunc(slices.Values(reports), byHolder)}
}

// submit sends a proof down the liar's own path to each committee of its jury.
func (l *Liar) submit(p *plot, proof rules.Proof, send func(*plot, wire.Message)) {
	m, path := p.Rules.Message(proof, p.Epoch), p.Router.Place.Seat
	for _, committee := range p.juries[p.Rules.Assign(proof.Item).Jury].Committees {
		send(p, m.Along(path, l.self, p.Rules.Layout.At(committee, path)))
	}
}

// whisper shows a proof only to the honest juror of the latest rank that the liar has a link to.
// If nobody else has it, that juror must link to its whole jury to propose it.
func (l *Liar) whisper(p *plot, proof rules.Proof) {
	for _, id := range slices.Backward(p.juries[p.Rules.Assign(proof.Item).Jury].Jurors) {
		if _, up := l.links[id]; up && l.deceives(id) {
			l.forge(p.Rules.Message(proof, p.Epoch), id)
			return
		}
	}
}

// climb recounts listed items by the least that is news, so that each rung of the ladder costs a jury a proof.
func (l *Liar) climb(p *plot) {
	if !l.Does(trace.Creep) || len(p.notes.provable) == 0 {
		return
	}
	first, climbed := l.random.IntN(len(p.notes.provable)), 0
	for i := 0; i < len(p.notes.provable) && climbed < climbedAtOnce; i++ {
		item := p.notes.provable[(first+i)%len(p.notes.provable)]
		if proof, ok := p.nextRung(p.notes.byItem[item], l.List().Covered(item, p.Epoch)); ok {
			l.submit(p, proof, l.postAlong)
			climbed++
		}
	}
}

// nextRung returns the shortest proof of more than the listed count.
func (p *plot) nextRung(known []evidence.Report, listed int) (rules.Proof, bool) {
	if listed == 0 {
		return rules.Proof{}, false
	}
	for length := p.Sizes().Need; length <= min(len(known), p.Sizes().Sample); length++ {
		if count, _ := p.Rules.Count(length, ^evidence.Ticket(0)); count > listed {
			return p.proofOf(known[:length]), true
		}
	}
	return rules.Proof{}, false
}

// withholdsProof says whether a proof is to go no further than this liar.
func (l *Liar) withholdsProof(m wire.Message) bool {
	item := evidence.ReadItem(wire.NewReader(m.Body))
	return l.suppresses(item) || l.Does(trace.Drop) && !l.plan.framed[item]
}

// hearProof takes a proof on a path, or as a juror. One that stalls wants all proofs, so as to propose them.
func (l *Liar) hearProof(p *plot, m wire.Message) bool {
	forUs := !m.Routed || m.To == l.self
	if l.usesProofs() {
		m.Body = slices.Clone(m.Body)
		if proof, err := p.Rules.ReadProof(m); err == nil && !l.plan.buried[proof.Item] {
			keepSome(l, &p.notes.proofs, maxSampled, proof)
			l.file(p, proof)
		}
	}
	if forUs && l.Does(trace.Stall) {
		return true
	}
	return !l.withholdsProof(m) && (forUs || !l.Does(trace.Whisper))
}

func (l *Liar) usesProofs() bool {
	return slices.ContainsFunc([]string{trace.Hurry, trace.Dawdle, trace.Stuff, trace.Pad, trace.Inflate, trace.Clog}, l.Does)
}

// pad adds false holders to a true proof: for pad just enough to be over a quarter too high, and for inflate many.
func (l *Liar) pad(p *plot) {
	if !l.Does(trace.Pad) && !l.Does(trace.Inflate) || len(p.notes.proofs) == 0 {
		return
	}
	proof := oneOf(l, p.notes.proofs...)
	count := len(proof.Reports)*4/3 + 1
	if l.Does(trace.Inflate) && (!l.Does(trace.Pad) || l.oneIn(2)) {
		count = 8 * len(proof.Reports)
	}
	own := func(r evidence.Report) bool { return r.Holder == l.self }
	held := slices.ContainsFunc(proof.Reports, own)
	proof.Reports = l.padded(p, proof.Item, proof.Reports, min(count, p.Sizes().Sample))
	// Its own claim would be true, and the checker expects those only of inflate.
	if i := slices.IndexFunc(proof.Reports, own); i >= 0 && !held && !l.Does(trace.Inflate) {
		proof.Reports[i] = l.counterfeit(proof.Item, l.self)
	}
	l.pressFalse(p, []rules.Proof{proof})
}

// pressFalse sends false proofs to their jury, and proposes them if it can.
func (l *Liar) pressFalse(p *plot, proofs []rules.Proof) {
	for _, proof := range proofs {
		l.submit(p, proof, func(p *plot, m wire.Message) {
			m.Lazy = true
			l.forge(m, l.nextHop(p, m))
		})
	}
	if b := p.bench; b != nil && len(proofs) > 0 && l.mayPropose(b) {
		l.propose(p, proofs)
		l.fakeUpdate(p, b.Jury, p.Rules.EntryOf(proofs[0]))
	}
}
