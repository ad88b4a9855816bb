package jury_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	paddedPeers = 1000
	// trueHolders and falseHolders make a count that is 28% too high.
	trueHolders, falseHolders = 200, 56
)

func defaults(peers int) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) {
		start := g.Start
		*g = *genesis.Defaults(peers, 0, 0)
		g.Start = start
	}
}

// A vote signs the entries, not the proof, so each juror can be shown its own padding. Lying editors
// add to it two false holders at a time, and keep those that the juror votes for. They see only the votes.
func TestEditorsCannotLearnWhatAJurorChecks(t *testing.T) {
	t.Parallel()
	w := counttest.New(t, paddedPeers, defaults(paddedPeers))
	for seed := range uint64(4) {
		if newPlot(w, seed).run() {
			t.Errorf("seed %d: a count of %d was certified for %d holders", seed, trueHolders+falseHolders, trueHolders)
		}
	}
}

// plot is one draw of who lies, and of the jurors' secrets.
type plot struct {
	*counttest.World
	jury          *jury.Jury
	truth, news   proof.Proof
	dupes         []*dupe
	liars, desk   []roster.ID // on the jury, and of those the editors
	nextForgedFor roster.ID
}

// dupe is an honest juror, and what the liars know of it.
type dupe struct {
	*jury.Juror
	overlooked []evidence.Report
	caught     map[roster.ID]bool // editors
}

func newPlot(w *counttest.World, seed uint64) *plot {
	random := rand.New(rand.NewPCG(seed, 1))
	order := slices.Clone(w.Roster.IDs())
	for i, id := range random.Perm(paddedPeers) {
		order[i] = roster.ID(id)
	}
	liars, holders := order[:paddedPeers/3], slices.Sorted(slices.Values(order[paddedPeers-trueHolders:]))
	item, other := counttest.Item(1), counttest.Item(2)
	p := &plot{
		World: w, jury: jury.Draw(w.View(0)), nextForgedFor: paddedPeers,
		truth: proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, holders...)},
		news:  proof.Proof{Item: other, CountedIn: epoch, Reports: w.Reports(other, epoch, 1, 2, 3, 4)},
	}
	for _, id := range w.Members(p.jury.Committees...) {
		if slices.Contains(liars, id) {
			p.liars = append(p.liars, id)
			continue
		}
		v := w.View(id)
		v.Random = rand.New(rand.NewPCG(random.Uint64(), 0))
		v.List.Add(list.Entry{Item: item, Count: trueHolders, CountedIn: epoch})
		r := jury.NewJuror(jury.Draw(v), func(uint64) *role.View { return v }, nil)
		r.Editor = nil
		p.dupes = append(p.dupes, &dupe{Juror: r, caught: map[roster.ID]bool{}})
	}
	p.desk = slices.DeleteFunc(w.Members(p.jury.Desk()), func(id roster.ID) bool { return !slices.Contains(liars, id) })
	return p
}

// run says whether the false count is certified. One editor keeps its good name until the others have learnt all they can.
func (p *plot) run() bool {
	for slot := range uint32(p.jury.Slots()) {
		for _, d := range p.dupes {
			d.advance(p.jury, slot)
		}
		open := slices.DeleteFunc(slices.Clone(p.dupes), func(d *dupe) bool {
			return len(d.overlooked) >= falseHolders || len(d.caught) == len(p.desk)-1
		})
		switch editor := p.jury.EditorOf(slot); {
		case editor == p.desk[0] && len(open) == 0:
			return p.certify(slot)
		case slices.Contains(p.desk[1:], editor):
			for _, d := range open {
				p.probe(d, slot)
			}
		}
	}
	panic("the epoch ended before the editors had tried every juror")
}

// advance moves a juror's clock on to a slot, and keeps its links up.
func (d *dupe) advance(j *jury.Jury, slot uint32) {
	counttest.Pass(d.Kit, j.SlotStart(slot).Sub(d.Now.Wall))
	for _, id := range d.Office.Up() {
		d.Office.Hear(id, &wire.Pulse{EchoMs: uint64(d.Now.Mono.Milliseconds())})
	}
}

func (p *plot) probe(d *dupe, slot uint32) {
	editor := p.jury.EditorOf(slot)
	if d.caught[editor] {
		return
	}
	padding := p.extend(d.overlooked, len(d.overlooked)+2)
	if _, vote := p.show(d, slot, padding); vote != nil {
		d.overlooked = padding
	} else {
		d.caught[editor] = true
	}
}

func (p *plot) certify(slot uint32) bool {
	var edition *wire.Notice
	var votes []role.Signature
	for _, d := range p.dupes {
		var vote []byte
		if edition, vote = p.show(d, slot, p.extend(d.overlooked, falseHolders)); vote != nil {
			votes = append(votes, role.Signature{Signer: d.Self, Bytes: vote})
		}
	}
	digest := gossip.Digest(edition)
	edition.Signatures = role.PackSignatures(slices.Concat(votes, p.Signatures(jury.EditionDomain, digest[:], p.liars...)))
	return p.jury.Certifies(edition)
}

// extend adds new false reports to some padding, until it has so many.
func (p *plot) extend(padding []evidence.Report, length int) []evidence.Report {
	for padding = slices.Clone(padding); len(padding) < length; p.nextForgedFor++ {
		padding = append(padding, evidence.Report{Item: p.truth.Item, Holder: p.nextForgedFor, Evidence: make([]byte, evidence.SignedBytes)})
	}
	return padding
}

// show proposes the padded proof to one juror, behind a true one that is news. The vote is nil if it refuses.
func (p *plot) show(d *dupe, slot uint32, padding []evidence.Report) (edition *wire.Notice, vote []byte) {
	padded, editor := p.truth, p.jury.EditorOf(slot)
	padded.Reports = slices.Concat(padded.Reports, padding)
	proposal := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: slot, Author: uint32(editor), Body: padded.Pack(p.news.Pack(nil))}
	digest := gossip.Digest(proposal)
	proposal.Signatures = p.Net.Sign(p.Keys[editor], jury.ProposalDomain, digest[:])
	d.Proposals.Take(editor, proposal)
	d.Tick()
	for _, sent := range counttest.Flush(d.Office) {
		if parcel, ok := sent.Kind.(*wire.Message_Parcel); ok {
			if m, ok := counttest.Must(wire.Decode(parcel.Parcel.Message)).(*wire.Message_Vote); ok && m.Vote.Slot == slot {
				vote = m.Vote.Signature
			}
		}
	}
	first, _ := p.news.Entry(p.jury.View)
	second, _ := padded.Entry(p.jury.View)
	return jury.Edition(proposal, []proof.Entry{first, second}), vote
}
