//go:build !streams

package peer

// This file gives the counting plane's messages to their roles.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// noteServed is told of each message that has its turn.
func (p *Peer) noteServed(in incoming) {
	if showsLoad(in.Message) {
		p.pacing.intake.Served(in.from.Link, p.now.Mono-in.came)
	}
}

// dispatchCounting takes any message that is about one term.
func (p *Peer) dispatchCounting(in incoming) (work params.Work, honest bool) {
	t := p.term(in.Version)
	if t != nil && in.Kind == wire.Answer && in.Routed && in.To == p.self {
		return p.takeAnswer(t, in)
	}
	if t == nil || !t.seated() {
		return 0, true
	}
	checked := t.member.Checked
	work, honest = p.dispatchCounters(t, in)
	return work + t.member.Checked - checked, honest
}

func (p *Peer) dispatchCounters(t *term, in incoming) (work params.Work, honest bool) {
	switch in.Kind {
	case wire.Reports, wire.Retries, wire.Copies, wire.Share, wire.Batch:
		return p.takeFiling(t, in)
	case wire.Seal:
		return p.takeSeal(t, in)
	case wire.Signature:
		return p.takeSignature(t, in)
	case wire.Window:
		return p.takeWindow(t, in), true
	}
	if in.Routed && in.To != p.self && in.Kind == wire.Probe && !in.Detoured && !p.heard(t.seat.Router.Next(in.Message, p.heard)) {
		in.Lazy = in.Kind.Lazy()
		return p.send(t, reporter.Bounce(in.Message)), true
	}
	if !in.Routed || in.To != p.self {
		return p.dispatchSeated(t, in)
	}
	switch in.Kind {
	case wire.Probe:
		out, work := t.member.TakeProbe(p.now, in.Message)
		return work + p.send(t, out...), true
	case wire.Missing:
		const termBytes = 8 // Each may be read from the disk.
		return params.MessageWork*params.Work(len(in.Body)/termBytes) + p.send(t, t.reporter.TakeMissing(in.Message)...), true
	case wire.Receipt:
		return p.takeReceipt(t, in)
	case wire.Question:
		if !p.keeps(rules.Before(in.Epoch, rules.Hold-1)) && in.Epoch > 1 {
			return 0, true
		}
		out, work := t.member.TakeQuestion(p.now, in.from, in.Message)
		return work + p.send(t, out...), true
	}
	return p.dispatchSeated(t, in)
}

func (p *Peer) takeAnswer(t *term, in incoming) (work params.Work, honest bool) {
	checked, ok := p.inquiries.TakeAnswer(p.now, t.rules, in.Message)
	// A liar at any seat of a via's committee can send an answer through it in any member's name. A ban would close that via to them all.
	return lo.SumBy(checked, verifying) + params.SignatureWork, ok || in.Detoured
}

func (p *Peer) takeReceipt(t *term, in incoming) (work params.Work, honest bool) {
	receipt, err := rules.ReadReceipt(in.Epoch, in.Body)
	if o := in.offence(); err != nil || !t.reporter.TakeReceipt(p.now, receipt, func() { p.ban(o) }) {
		return 0, err == nil
	}
	// More signatures than a committee has are refused unchecked, and must not be charged to the receipts that wait.
	return signatures(min(len(receipt.Signatures), t.rules.Layout.Paths())), true
}

func signatures(n int) params.Work { return params.Work(n) * params.SignatureWork }

// batches returns the set that mates gossip about.
func (t *term) batches() *gossip.Set { return t.member.Batches }

func (t *term) awaitsSuccessor(proof rules.Proof) bool {
	return t.rules.AwaitsSuccessor(proof.Reports...)
}

func queuedAs(m wire.Message) wire.Kind { return params.QueuedAs(m) }

// Only streams need these.

func (p *Peer) takesAtOnce(incoming) bool           { return false }
func (p *Peer) countingLinkUp(roster.ID)            {}
func (p *Peer) addCountingLinks(map[roster.ID]bool) {}
