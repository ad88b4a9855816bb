package ambush

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has what liars do to reports and receipts. streams_test.go has the rest.

// packed is carrying, in the first epoch.
func (w *world) packed(as scene.Purpose, reports ...evidence.Report) wire.Message {
	return carrying(as, w.Period(epoch), reports...)
}

// receipt has a liar send a holder a receipt for a batch that no honest member has seen.
func (w *world) receipt(liar roster.ID, signers int, reports ...evidence.Report) {
	r := w.Receipts(rulestest.Must(rules.NewBatch(reports)), epoch, 0, signers)[0]
	w.say(liar, w.message(wire.Receipt, r.Pack()).Along(0, liar, r.Holder), r.Holder)
}

// trueReceipt returns the one that a holder has for a report of the first epoch. Any member can get as much by sealing its batch.
func (w *world) trueReceipt(item evidence.Item, holder roster.ID) wire.Message {
	saved, _ := w.peers[holder].Report(item, epoch)
	return w.message(wire.Receipt, saved.Receipt.Pack())
}

// paddedReceipt returns one that members of committee 0 have signed, for any digests.
func (w *world) paddedReceipt(holder roster.ID, digests [][32]byte, signers []roster.ID) wire.Message {
	receipt := rules.Receipt{Epoch: epoch, Inclusion: rules.Inclusion{Holder: holder, Digests: digests, Leaves: 1}}
	root := &rules.Batch{Root: rulestest.Must(receipt.Root())}
	for _, member := range slices.Sorted(slices.Values(signers)) {
		receipt.Signatures = append(receipt.Signatures, w.Sign(member, epoch, root))
	}
	return w.message(wire.Receipt, receipt.Pack())
}

// oversignedReceipt returns a false one, with one signature many times over.
func (w *world) oversignedReceipt(r evidence.Report, signatures int) wire.Message {
	receipt := w.Receipt(r)
	receipt.Signatures = slices.Repeat(receipt.Signatures[:1], signatures)
	return w.message(wire.Receipt, receipt.Pack())
}

// bury has liars lose all that names an item. Where they are a majority of
// its home they give each holder a receipt, as the attack `bury` does. In all else they are honest.
func (w *world) bury(item evidence.Item, liars []roster.ID) {
	w.Helper()
	w.wantAThirdAtMost(liars)
	home := w.Assign(item).Home
	crew := slices.Sorted(slices.Values(w.Layout.Members(home)))
	crew = slices.DeleteFunc(crew, func(id roster.ID) bool { return !slices.Contains(liars, id) })
	buried := w.keepFrom(item, liars...)
	if len(crew) < w.Layout.Majority(home) {
		return
	}
	buried.Do(func(from, to roster.ID, m wire.Message) {
		if !(scene.FirstTries | scene.Retries).Has(m) || w.committee(m.To) != home {
			return
		}
		reports := reportsIn(m)
		i := slices.IndexFunc(reports, func(r evidence.Report) bool { return r.Item == item })
		b := rulestest.Must(rules.NewBatch(reports[i : i+1]))
		receipt := rules.Receipt{Epoch: m.Epoch, Committee: home, Inclusion: b.Inclusions()[0]}
		for _, id := range crew[:w.Layout.Majority(home)] {
			receipt.Signatures = append(receipt.Signatures, w.Sign(id, m.Epoch, b))
		}
		w.say(to, reply(m, wire.Receipt, receipt.Pack()), from)
	})
}

// reply returns a message that goes back along another's path, in the name of the peer that that was for.
func reply(to wire.Message, kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Period: to.Period, Body: body}.Along(to.Path, to.To, to.Origin)
}

// keepFrom has no report of an item reach some peers.
func (w *world) keepFrom(item evidence.Item, ids ...roster.ID) *scene.Rule {
	return w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.To(ids...), scene.Naming(item))
}

// slip has a member fetch some reports from a liar. It takes a step.
func (w *world) slip(liar, member roster.ID, reports ...evidence.Report) {
	serve := w.offer(liar, member, 0, reports...)
	w.run(step)
	serve()
}

// both picks what each of some matchers does.
func both(matchers ...scene.Matcher) scene.If {
	return func(from, to roster.ID, m wire.Message) bool {
		return !slices.ContainsFunc(matchers, func(x scene.Matcher) bool { return !x.Matches(from, to, m) })
	}
}
