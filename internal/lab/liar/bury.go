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

// suppresses says whether an item's reports and proofs are to be lost. To
// deflate a count is to bury an item from the moment that it is listed.
func (l *Liar) suppresses(item evidence.Item) bool {
	if l.plan.buried[item] || !l.Does(trace.Deflate) {
		return l.plan.buried[item]
	}
	_, listed := l.List().Certified(item)
	return listed && !l.plan.framed[item]
}

// majorityOf returns liars that are a majority of a committee, or nil.
func (l *Liar) majorityOf(p *plot, committee int) []roster.ID {
	crew, _ := l.den.split(p.Rules.Layout.Members(committee))
	if majority := p.Rules.Layout.Majority(committee); len(crew) >= majority {
		return crew[:majority]
	}
	return nil
}

// isTainted says whether a batch, a proposal or an update holds a buried item.
func (l *Liar) isTainted(m wire.Message) bool {
	tainted, known := l.tainted[string(m.Body)]
	if known || len(l.plan.buried) == 0 {
		return tainted
	}
	buriedEntry := func(e rules.Entry) bool { return l.plan.buried[e.Item] }
	switch m.Kind {
	default:
		tainted = slices.ContainsFunc(storedIn(m), func(r evidence.Report) bool { return l.plan.buried[r.Item] })
	case wire.Proposal:
		proposal, _ := rules.ReadProposal(m.Period, m.Body)
		tainted = slices.ContainsFunc(proposal.Entries, buriedEntry)
	case wire.Update:
		update, _ := rules.ReadUpdate(m)
		tainted = slices.ContainsFunc(update.Entries, buriedEntry)
	}
	l.tainted[string(m.Body)] = tainted
	return tainted
}

func byHolder(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) }

// cloned returns a report that does not point into its message.
func cloned(r evidence.Report) evidence.Report {
	r.Evidence = slices.Clone(r.Evidence)
	return r
}

// loses says whether a report is to go no further. On the way it steals honest holders' evidence for framed items.
func (l *Liar) loses(r evidence.Report) bool {
	if l.plan.framed[r.Item] {
		l.den.share(r)
	}
	return l.suppresses(r.Item)
}

// reassure gives a holder a true receipt for lost reports, if their committee is the liars'.
// No honest member will see that batch. Any liar on the path can speak in the name of its end.
func (l *Liar) reassure(p *plot, came wire.Message, committee int, lost []evidence.Report) {
	signers := l.majorityOf(p, committee)
	if signers == nil || lost[0].Holder != came.Origin {
		return
	}
	var pledged []evidence.Report
	for _, r := range lost {
		if choice, _ := p.Rules.Assign(r.Item).Choice(committee); choice == 1 {
			pledged = append(pledged, r) // Or the holder would not take the twin's receipt.
		}
		pledged = append(pledged, r)
	}
	b, err := rules.NewBatch(pledged[:min(len(pledged), rules.MaxBatchReports)])
	if err != nil {
		return
	}
	receipt := rules.Receipt{Epoch: p.Epoch, Committee: committee, Inclusion: b.Inclusions()[0]}
	body := rules.ReceiptBody(p.Period, committee, b.Root)
	for _, id := range slices.Sorted(slices.Values(signers)) {
		signature := l.cfg.Network.Sign(l.den.keys[id](), rules.ReceiptDomain, body)
		receipt.Signatures = append(receipt.Signatures, rules.Signature{Member: id, Bytes: signature})
	}
	l.postAlong(p, p.message(wire.Receipt, receipt.Pack()).Along(came.Path, came.To, came.Origin))
}
