//go:build !streams

package ambush

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has all that the scenes know of the old counting plane's messages.

const oldPlane = true

// trustedAfter is how many true reports a link must bring, for most of its next ones to go unverified.
const trustedAfter = 4

// sealWait is for how long a member may put off storing what it is asked to sign for.
const sealWait = 0

type (
	question  = inquiry.Question
	reckoning = inquiry.Answer
)

var readQuestion, readAnswer = inquiry.ReadQuestion, inquiry.ReadAnswer

// countIn returns the count that an answer has a signature for, if any.
func countIn(a reckoning) (count int, signed bool) { return a.Count, len(a.Signature) > 0 }

// These pick what mates say as they compare their reports: which they have, which they lack, those reports, and that this was all.
var (
	matesOffer = both(scene.Announcements, scene.OfReports)
	matesFetch = both(scene.Fetches, scene.OfReports)
	matesServe = scene.Batches
	matesVouch = both(scene.Vouchers, scene.OfReports)
)

// taps is empty, since these messages need no session.
type taps struct{}

func (taps) tapHeard(_, _ roster.ID, _ *wire.Message) bool  { return true }
func (taps) tapSaid(_, _ roster.ID, _ wire.Message) bool    { return true }
func (taps) unheard() bool                                  { return false }
func (taps) flushTaps(func(_, _ roster.ID, _ []byte) error) {}

// boundFor picks the reports that are on their way to some committees' members.
func (w *world) boundFor(members ...roster.ID) scene.If {
	return both(scene.Reports, scene.For(members...))
}

// announce has a liar tell a mate of reports that it never serves.
func (w *world) announce(liar, mate roster.ID, ids ...gossip.ID) {
	w.say(liar, w.announcement(gossip.Batches, ids...), mate)
}

// offer has a liar tell a mate of reports that do not exist, and of some true ones. It returns what serves those.
func (w *world) offer(liar, mate roster.ID, phantoms int, reports ...evidence.Report) (serve func()) {
	ids := lo.Times(phantoms, func(int) gossip.ID { return w.phantom() })
	if len(reports) > 0 {
		ids = append(ids, batchName(reports))
	}
	w.announce(liar, mate, ids...)
	return func() { w.say(liar, w.packed(scene.Batches, reports...), mate) }
}

// offerBatches has a liar tell a mate of some batches, and serve each as soon as it is asked for.
func (w *world) offerBatches(liar, mate roster.ID, batches ...[]evidence.Report) {
	var ids []gossip.ID
	served := map[gossip.ID]wire.Message{}
	for _, reports := range batches {
		ids, served[batchName(reports)] = append(ids, batchName(reports)), w.packed(scene.Batches, reports...)
	}
	w.Watch(scene.Fetches, scene.From(mate), scene.To(liar)).MayBeIdle().Do(func(_, _ roster.ID, m wire.Message) {
		for _, id := range gossip.IDs(m) {
			if batch, has := served[id]; has {
				w.say(liar, batch, mate)
			}
		}
	})
	w.announce(liar, mate, ids...)
}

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

// withhold has liars offer and serve no batches, and say that they have caught up, as the attack `vouch` does.
func (w *world) withhold(liars []roster.ID) {
	w.Drop(scene.Batches, scene.From(liars...)).MayBeIdle()
	w.Drop(scene.Announcements, scene.OfReports, scene.From(liars...)).MayBeIdle()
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

// plausible has nothing to do, since these counts name no holders.
func (w *world) plausible(a reckoning, _ roster.ID, _ wire.Period) reckoning { return a }

// wasLiedTo says whether a liar's false reports have reached a peer.
func (w *world) wasLiedTo(id roster.ID) bool { return w.status(id).Counters["bans"] > 0 }

// confine has a holder's reports reach only some members.
func (w *world) confine(holder roster.ID, members []roster.ID) {
	w.Drop(scene.Reports, scene.By(holder), scene.Not(scene.For(members...)))
}

// passedOn picks what keepers send to an item's other committees.
func (w *world) passedOn(holders []roster.ID) scene.If {
	return both(scene.Copies, scene.Not(scene.By(holders...)))
}

// onPaths picks what holders send on some of their paths, and asks for no receipt.
func (w *world) onPaths(picks func(holder roster.ID, path int) bool) scene.If {
	return func(_, _ roster.ID, m wire.Message) bool { return scene.Copies.Has(m) && picks(m.Origin, m.Path) }
}
