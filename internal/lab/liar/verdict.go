package liar

import (
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/count/verdict"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has the attacks on listing by a committee's majority.

// rule is a liar's part in one epoch's listing.
type rule struct{ turns int }

// misrule has a captured committee list what it likes. Its liars take turns.
func (l *Liar) misrule(p *plot) {
	if p.rule.turns++; !p.captured() || p.rule.turns%len(p.crew) != slices.Index(p.crew, l.self) {
		return
	}
	items, everyone := l.wanted(p), p.Layout.Roster.Len()
	if l.does(trace.Inflate) {
		items = append(items, l.listedHere(p)...)
	}
	var body []byte
	for _, item := range items {
		if listed, _ := l.List().Lookup(item); listed.Count < everyone {
			body = l.decree(p, item, everyone).Pack(body)
		}
	}
	if body == nil {
		return
	}
	n := &wire.Notice{Epoch: p.Epoch, Topic: wire.Topic_TOPIC_EDITIONS, Author: uint32(l.self), Body: body}
	digest := gossip.Digest(n)
	n.Signatures = p.Sign(verdict.Domain, digest[:])
	_ = l.Peer.Receive(l.now, l.self, wire.Append(nil, wire.Encode(&wire.Message_Notice{Notice: n}))) // The core spreads it.
}

func (l *Liar) decree(p *plot, item evidence.Item, count int) verdict.Verdict {
	v := verdict.Verdict{Item: item}
	for _, s := range l.den.sign(p.Network, slices.Sorted(slices.Values(p.crew)), tally.Domain, tally.Body(p.Epoch, item, count)) {
		v.Votes = append(v.Votes, verdict.Vote{Member: s.Signer, Count: count, Signature: s.Bytes})
	}
	return v
}

// incomingRule keeps the core from publishing a verdict on what is suppressed.
func (l *Liar) incomingRule(_ roster.ID, k wire.Kind) wire.Kind {
	m, ok := k.(*wire.Message_Tallies)
	if !ok {
		return k
	}
	return revote(m.Tallies, func(v *verdict.Verdict) bool { return !l.suppresses(v.Item) })
}

func (l *Liar) parcelRule(_ *wire.Parcel, k wire.Kind) wire.Kind { return k }

// outgoingRule falsifies a liar's votes, and withholds the editions that it dislikes.
func (l *Liar) outgoingRule(_ roster.ID, k wire.Kind) wire.Kind {
	switch m := k.(type) {
	case *wire.Message_Tallies:
		if p := l.plot(m.Tallies.Epoch); p != nil {
			return revote(m.Tallies, func(v *verdict.Verdict) bool { return l.vote(p, v) })
		}
	case *wire.Message_Notice:
		verdicts, _ := verdict.Unpack(m.Notice.Body)
		if slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return l.plan.buries(v.Item) }) {
			return nil
		}
	}
	return k
}

// vote changes the core's vote, and says whether it is to be sent.
func (l *Liar) vote(p *plot, v *verdict.Verdict) bool {
	count, lies := l.falseCount(p, v.Item)
	if count == 0 && l.does(trace.Deflate) {
		count = int(math.Ceil(float64(p.Threshold) * p.BaseCutoff.Share()))
	}
	if lies && count > 0 {
		v.Votes[0].Count, v.Votes[0].Signature = count, p.Sign(tally.Domain, tally.Body(p.Epoch, v.Item, count))
	}
	return !l.plan.buries(v.Item)
}

func revote(w *wire.Tallies, keep func(*verdict.Verdict) bool) wire.Kind {
	verdicts, _ := verdict.Unpack(w.Tallies)
	var packed []byte
	for _, v := range verdicts {
		if keep(&v) {
			packed = v.Pack(packed)
		}
	}
	return &wire.Message_Tallies{Tallies: &wire.Tallies{Epoch: w.Epoch, Tallies: packed}}
}
