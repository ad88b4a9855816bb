package ambush

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has all that the scenes know of the messages that get a report saved. When those change, only it and
// lone_reporter_test.go should have to.

// carrying returns the message that serves one purpose with some reports.
func carrying(as scene.Purpose, period wire.Period, reports ...evidence.Report) wire.Message {
	kind, found := map[scene.Purpose]wire.Kind{
		scene.FirstTries: wire.Reports, scene.Retries: wire.Retries, scene.Copies: wire.Copies,
		scene.Shares: wire.Share, scene.Batches: wire.Batch,
	}[as]
	if !found {
		panic("no message of reports has that purpose")
	}
	return wire.Message{Kind: kind, Period: period, Body: evidence.PackAll(reports)}
}

// packed is carrying, in the first epoch.
func (w *world) packed(as scene.Purpose, reports ...evidence.Report) wire.Message {
	return carrying(as, w.Period(epoch), reports...)
}

// reportsIn is the inverse of carrying.
func reportsIn(m wire.Message) []evidence.Report { return rulestest.Must(evidence.Unpack(m.Body)) }

// reportsOnPath returns those that any message takes to their keepers, if it can be read.
func reportsOnPath(m wire.Message) (reports []evidence.Report) {
	if scene.Reports.Has(m) {
		reports, _ = evidence.Unpack(m.Body)
	}
	return reports
}

func batchName(reports []evidence.Report) gossip.ID {
	return member.NameOf(rulestest.Must(rules.NewBatch(reports)))
}

// seal returns the message that asks a mate to sign for some batches.
func (w *world) seal(batches ...[]evidence.Report) wire.Message {
	var sealed []*rules.Batch
	for _, reports := range batches {
		sealed = append(sealed, rulestest.Must(rules.NewBatch(reports)))
	}
	return w.message(wire.Seal, rules.NewSeal(sealed...).Body)
}

// slip has a member fetch a batch from a liar. It takes a step.
func (w *world) slip(liar, member roster.ID, reports ...evidence.Report) {
	w.say(liar, w.announcement(gossip.Batches, batchName(reports)), member)
	w.run(step)
	w.say(liar, w.packed(scene.Batches, reports...), member)
}

// withhold has liars offer and serve no batches, and say that they have caught up, as the attack `vouch` does.
func (w *world) withhold(liars []roster.ID) {
	w.Drop(scene.Batches, scene.From(liars...)).MayBeIdle()
	w.Drop(scene.Announcements, scene.OfReports, scene.From(liars...)).MayBeIdle()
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

// bury has liars lose all that names an item, and every check. Where they are a majority of
// its home they give each holder a receipt, as the attack `bury` does. In all else they are honest.
func (w *world) bury(item evidence.Item, liars []roster.ID) {
	w.Helper()
	w.wantAThirdAtMost(liars)
	home := w.Assign(item).Home
	crew := slices.Sorted(slices.Values(w.Layout.Members(home)))
	crew = slices.DeleteFunc(crew, func(id roster.ID) bool { return !slices.Contains(liars, id) })
	w.Drop(scene.Checks|scene.Gaps, scene.To(liars...)).MayBeIdle()
	buried := w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.To(liars...), scene.Naming(item))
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

// check returns a holder's question whether a member has so many reports, none of which exists.
func (w *world) check(reports int) wire.Message {
	var body []byte
	for term := range uint64(reports) {
		body = rules.AppendTerm(body, 1+term)
	}
	return w.message(wire.Probe, body)
}

// isRound says whether a message checks all of a holder's reports at once.
func isRound(m wire.Message) bool {
	_, isSums := rules.ReadSums(m.Body)
	return isSums
}

// namesOneGap says whether the answer to a check says that one report is missing.
func namesOneGap(m wire.Message) bool {
	missing := rules.ReadMissing(m.Body)
	return missing.Ages == 0 && len(missing.Terms) == len(rules.AppendTerm(nil, 0))
}

// gaps returns an answer to a check, by the way that it went.
func gaps(check wire.Message, says rules.Missing) wire.Message {
	answer := check.Along(check.Path, check.To, check.Origin)
	answer.Kind, answer.Body = wire.Missing, says.Pack()
	return answer
}

// falseGaps says that all that a check names is missing, or that no sum differs.
func falseGaps(check wire.Message) wire.Message {
	if isRound(check) {
		return gaps(check, rules.Missing{})
	}
	return gaps(check, rules.Missing{Terms: check.Body})
}

// sayThatAllDiffers has the peer that is sent a check answer it so, in its own name and on every path.
func (w *world) sayThatAllDiffers(holder, liar roster.ID, check wire.Message) {
	differs := wire.Message{Kind: wire.Missing, Period: check.Period, Body: rules.Missing{Ages: rules.AllAges}.Pack()}
	for path := range w.Layout.Paths() {
		w.say(liar, differs.Along(path, liar, holder), holder)
	}
}

// hush has liars make the checks on some paths seem to have found that all is well. They need only keep them, since no answer says so.
func (w *world) hush(checks ...scene.Matcher) {
	w.Drop(append(checks, scene.Checks, scene.Not(scene.Detoured))...)
}

// reassure has lying members let every holder who checks believe that they have all of its reports.
func (w *world) reassure(liars []roster.ID) { w.hush(scene.Arriving, scene.To(liars...)) }

// keepFrom has no report of an item reach some peers.
func (w *world) keepFrom(item evidence.Item, ids ...roster.ID) *scene.Rule {
	return w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.To(ids...), scene.Naming(item))
}
