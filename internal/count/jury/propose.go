package jury

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// riderWeight puts a proof that only rides along behind those that nobody has proposed, or a backlog's oldest would fill every proposal.
const riderWeight = 128

// rank orders proofs: the lightest first, then those whose promise falls due first, then the highest counts.
func (e *Editor) rank(proofs []*pending) []*pending {
	began := map[subject]int64{} // One date for all of a subject's, or a liar's older evidence would put its low count first.
	for _, p := range proofs {
		if s := (subject{p.Item, p.CountedIn}); !e.Sampled() {
			began[s] = min(cmp.Or(began[s], math.MaxInt64), p.Began())
		} else if e.Panel > 0 {
			began[s] = int64(p.since)
		}
	}
	for _, p := range proofs {
		if !p.urgent {
			e.quote(p)
		}
		p.weight, p.began = e.weigh(p), began[subject{p.Item, p.CountedIn}]
		if e.pressing(p) {
			p.weight = p.level
		}
		if e.suspect(p) {
			p.weight += proof.LoudAt(e.Genesis.Epoch)
		}
		if !e.Sampled() && e.awaited(p.entry) {
			p.weight += riderWeight
		}
	}
	slices.SortStableFunc(proofs, func(a, b *pending) int {
		return cmp.Or(a.weight-b.weight, cmp.Compare(a.began, b.began), b.entry.Count-a.entry.Count, cmp.Compare(a.Item, b.Item), cmp.Compare(a.CountedIn, b.CountedIn))
	})
	return proofs
}

// pressing says whether a count has used up most of promise 1's two epochs. It then goes ahead of first listings,
// which have time; but not in the little room that a stalled jury has, as a missed listing is worse.
func (e *Editor) pressing(p *pending) bool {
	age := e.Genesis.Epoch * 5 / 4
	if p.Item.Scheme() != evidence.Stamp {
		age = e.Genesis.Epoch * 3 / 4 // It only draws level with first listings, and gates do not close for it.
	}
	return !e.Sampled() && !e.Stalled() && e.Now.Wall.Sub(time.Unix(p.began, 0)) > age
}

// awaited says whether an entry is on its way to the list.
func (e *Editor) awaited(entry proof.Entry) bool {
	f, flying := e.flying[subject{entry.Item, entry.CountedIn}]
	patience := max(inFlight, e.usualFlight*3/2)
	if f.referred {
		patience = referralTime
	} else if e.Genesis.Panels > 0 {
		patience = 2 * inFlight // There is more to check, or to fetch.
	} else if e.overheld(f) {
		return false
	}
	return flying && e.Now.Mono-f.since < e.Stretch(patience, 4) && !e.better(entry, f.entry)
}

// overheld bounds a hold with all of its renewals, unless this peer feels the overload itself: liars can make the jury seem slow.
func (e *Editor) overheld(f flight) bool {
	longest := e.Stretch(min(max(inFlight, e.Genesis.Epoch/4), ballotTimeout), 4)
	return e.Now.Mono-f.first >= longest && !e.Sampled() && !e.Strained() && !e.Crowded()
}

func (e *Editor) wants(entry proof.Entry) bool {
	return !e.awaited(entry) && newsOf(e.views, entry) != proof.None
}

// loud is stricter than jurors are, who have not all seen the same proposals.
func (e *Editor) loud(p *pending) bool {
	return e.suspect(p) || e.judged.Loud(p.Item, p.Holders(), e.halfLoud())
}

// due returns the proofs that are still news, and for how long the oldest of them has
// waited, or -1. Those on their way to being certified do not count as waiting. The
// urgent ones among them still ride along, since their editor may be lying.
func (e *Editor) due() (due []*pending, waited time.Duration) {
	waited = -1
	for _, p := range e.urgent {
		if !e.stillUrgent(p) {
			e.drop(p)
		}
	}
	for _, p := range slices.AppendSeq(slices.Clone(e.offered), maps.Values(e.urgent)) {
		switch {
		case newsOf(e.views, p.entry) == proof.None:
		case !e.awaited(p.entry):
			due, waited = append(due, p), max(waited, e.Now.Mono-p.since)
		case p.urgent && e.rides(p):
			due = append(due, p)
		}
	}
	return due, waited
}

// rides says whether to repeat an urgent proof that is on its way. A slow jury can afford that only once.
func (e *Editor) rides(p *pending) bool {
	return !e.Sampled() && !e.Strained() && (!e.slow() || e.flying[subject{p.Item, p.CountedIn}].again == 0)
}

// quiet says whether an edition is due, news or none. A slow jury's are old when they
// come; if that counted, every editor would propose, and make it slower still.
func (e *Editor) quiet() bool {
	age := e.Now.Mono - e.certifiedAt
	return e.Panel == 0 && age >= quietLimit && !e.busy() && (e.Sampled() || e.Now.Mono-e.EditedAt >= quietLimit/2 || age >= ballotTimeout)
}

// worth says whether to use a slot, given for how long news has waited, or -1. Only the jury makes empty editions.
func (e *Editor) worth(slot uint32, waited time.Duration) bool {
	gap := int(slot) - e.proposedFor
	follows := gap > 0 && gap <= int(e.gather()/SlotLength)
	if follows && e.Genesis.Panels > 0 {
		return e.overdue(waited)
	}
	return waited >= e.gather() || waited >= 0 && !follows || e.quiet()
}

// eager says whether growth alone is worth a slot. It would wait a whole round for this editor's next.
func (e *Editor) eager(slot uint32) bool {
	if e.Layout.Meshed() {
		return !e.Sampled() && !e.Crowded()
	}
	return !e.Sampled() && e.Leads(int(slot))
}

func (e *Editor) propose(slot uint32) {
	maps.DeleteFunc(e.flying, func(_ subject, f flight) bool { return e.Now.Mono-f.since > 8*ballotTimeout })
	if e.Findings != nil {
		e.proposeFindings(slot)
		return
	}
	due, waited := e.due()
	worth := e.worth(slot, waited) || e.backlogged(due) || e.eager(slot) && slices.ContainsFunc(due, func(p *pending) bool { return !p.urgent })
	if worth || waited < 0 { // Otherwise they wait for this editor's next slot: no other has them.
		e.offered, e.offeredTotal = nil, 0
		clear(e.offeredBytes)
		clear(e.vetted)
	}
	if !worth {
		return
	}
	var body []byte
	var entries []proof.Entry
	chosen, loud, heavy, median := map[subject]bool{}, 0, 0, e.bills.Median(e.Layout.Roster.Len())
	for _, p := range e.rank(due) {
		s := subject{p.Item, p.CountedIn}
		if len(entries) == MaxEntries {
			break
		}
		if chosen[s] || len(entries) > 0 && len(body)+p.Size() > e.Ration(e.fullBytes()) {
			continue
		}
		if e.loud(p) {
			if loud += p.Size(); loud > loudBytes && len(entries) > 0 {
				continue
			}
		}
		if e.heavy(p, median) {
			if heavy >= heavyBytes {
				continue
			}
			heavy += p.Size()
		}
		if !p.urgent && (e.Router.Closed(p.flow) || !e.sound(p.Proof)) {
			e.Router.Close(p.flow)
			continue
		}
		body, entries, chosen[s] = p.Pack(body), append(entries, p.entry), true
	}
	e.open(slot, body, entries)
}

// open starts the ballot on a proposal.
func (e *Editor) open(slot uint32, body []byte, entries []proof.Entry) {
	proposal := &wire.Notice{Epoch: e.Epoch, Topic: e.ProposalTopic(), Slot: slot, Author: uint32(e.Self), Body: body}
	digest := gossip.Digest(proposal)
	if proposal.Signatures = e.Sign(ProposalDomain, digest[:]); proposal.Signatures == nil {
		return
	}
	edition := Edition(proposal, entries)
	signed := gossip.Digest(edition)
	e.ballots[slot] = &ballot{
		Ballot:  role.Ballot{Domain: EditionDomain, Body: signed[:], Enough: e.Majority()},
		edition: edition, voted: map[post.Flow]string{}, since: e.Now.Mono,
	}
	e.Counters["proposals_made"]++
	e.Proposals.Take(e.Self, proposal)
}

// TakeVote takes a juror's vote on one of this editor's proposals, one from each flow.
func (e *Editor) TakeVote(f post.Flow, v *wire.Vote) {
	if b := e.ballots[v.Slot]; b != nil && e.Has(f.Origin) && b.voted[f] == "" && len(v.Signature) == sig.SignatureSize {
		b.voted[f] = string(v.Signature)
		b.Add(role.Signature{Signer: f.Origin, Bytes: v.Signature})
	}
}

// overtaken says whether a later edition has come, and this one would add nothing. After a cut there may be a dozen such.
func (e *Editor) overtaken(edition *wire.Notice) bool {
	entries, _ := proof.UnpackEntries(edition.Body)
	return e.Panel == 0 && e.Now.Mono-e.certifiedAt < e.Now.Wall.Sub(e.SlotStart(edition.Slot)) &&
		!slices.ContainsFunc(entries, func(entry proof.Entry) bool { return newsOf(e.views, entry) != proof.None })
}

// count publishes the editions that have a majority.
func (e *Editor) count() {
	for _, slot := range slices.Sorted(maps.Keys(e.ballots)) {
		b := e.ballots[slot]
		signatures := b.Count(e.View, func(forged role.Signature) {
			for lane := range e.Layout.Lanes() {
				for _, direct := range []bool{false, true} {
					if f := (post.Flow{Origin: forged.Signer, Lane: lane, Direct: direct}); b.voted[f] == string(forged.Bytes) {
						e.Router.Close(f)
					}
				}
			}
		})
		switch {
		case signatures != nil && e.Crowded() && e.overtaken(b.edition):
			e.Counters["proposals_overtaken"]++
		case signatures != nil:
			b.edition.Signatures = role.PackSignatures(signatures)
			e.publish(b.edition)
		case e.Now.Mono-b.since < e.ballotLife():
			continue
		default:
			e.Counters["proposals_lapsed"]++
		}
		delete(e.ballots, slot)
	}
}
