package ambush

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A member can make up any flow on its own lane. That must not harm the same origins' flows on other lanes.
func TestForgedTipsCloseNoHonestFlow(t *testing.T) {
	for _, tc := range []struct {
		name string
		// way returns the liar, the lane that it serves, and the spotter that it sends to.
		way func(r *post.Router) (liar roster.ID, lane int, spotter roster.ID)
	}{
		{"from a mate", func(r *post.Router) (roster.ID, int, roster.ID) { return r.At(0, 0), 0, r.At(0, 1) }},
		{"to a stand-in", func(r *post.Router) (roster.ID, int, roster.ID) {
			last := r.Lanes() - 1
			return r.At(0, last), last, r.At(1, last)
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			n := start(t)
			liar, lane, spotter := tc.way(n.view(0).Router)
			item, router := n.item(evidence.Stamp, 0), n.view(spotter).Router
			victims := n.mates(liar)[1:]
			for _, victim := range victims {
				n.say(liar, spotter, n.parcel(victim, lane, spotter, &wire.Message_Tips{Tips: n.forgery(item, victim).Pack(nil)}))
			}
			n.tick()
			for _, victim := range victims {
				if f := (post.Flow{Origin: victim, Lane: router.Home.Seat}); router.Closed(f) {
					t.Errorf("flow %v is closed, and has no liar on it", f)
				}
			}
		})
	}
}

func TestAMateCannotSpendAHoldersQuota(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	liar, holder := layout.At(0, 0), layout.At(1, 1)
	replays := bytes.Repeat(n.report(n.item(evidence.Stamp, 0), holder).Pack(nil), 1000)
	member := layout.At(0, 1) // at the end of the holder's own lane
	for range 25 {
		n.say(liar, member, n.parcel(holder, 0, member, &wire.Message_Reports{Reports: &wire.Reports{Epoch: epoch, Reports: replays}}))
		n.tick()
	}
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.run(3 * time.Second)
	if lost := n.view(member).Counters["reports_over_quota"]; lost > 0 {
		t.Errorf("%d of the holder's reports were over its quota", lost)
	}
}

// No signature covers a field that the schema lacks, so whoever passes a message on could add one.
func TestPaddingIsNotPassedOn(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20))
	const victim, liar = 0, 1
	n := start(t)
	n.boot(victim)
	n.tap = func(from, to roster.ID, k wire.Kind, size int) bool {
		switch {
		case from == victim && size > len(padding):
			t.Fatalf("the victim sent a %T of %d bytes", k, size)
		case to != victim:
			return true
		}
		switch m := k.(type) {
		case *wire.Message_Beacon:
			m.Beacon.ProtoReflect().SetUnknown(padding)
		case *wire.Message_Notice:
			m.Notice.ProtoReflect().SetUnknown(padding)
		default:
			return true
		}
		n.say(from, victim, k)
		return false
	}
	n.await("the victim to catch up", 10*time.Second, func() bool { return !n.stale(victim) })
	n.boot(liar)
	n.run(time.Second)
}

// A link that is given more than it can carry is reset, so liars could cut honest peers off from each other.
func TestLiarsCannotFillALinkBetweenHonestPeers(t *testing.T) {
	const linkBytesPerSecond = 2560 << 10
	n := start(t)
	layout := n.view(0).Layout
	forwarder, victim := layout.At(0, 0), layout.At(0, 1)
	carried := 0
	n.tap = func(from, to roster.ID, _ wire.Kind, size int) bool {
		if from == forwarder && to == victim {
			carried += size
		}
		return true
	}
	junk := &wire.Message_Answer{Answer: &wire.Answer{Reports: make([]byte, 64<<10)}}
	for range 10 {
		for _, liar := range []roster.ID{layout.At(1, 0), layout.At(2, 0)} {
			for _, origin := range n.mates(liar)[:4] {
				n.say(liar, forwarder, n.parcel(origin, 0, victim, junk))
			}
		}
		n.tick()
	}
	n.run(2 * time.Second)
	if carried > linkBytesPerSecond {
		t.Errorf("a second of junk put %d bytes on the link", carried)
	}
}

// A question is a few bytes, and every member answers it on every lane.
func TestQuestionsCannotFillTheLinksOfACommittee(t *testing.T) {
	n := start(t)
	layout, item := n.view(0).Layout, n.item(evidence.Stamp, 0)
	for holder := range roster.ID(peers) {
		n.deliver(item, holder)
	}
	member, mate, liar := layout.At(0, 0), layout.At(0, 1), layout.At(1, 0)
	n.awaitTallied(member, peers, 10*time.Second)
	carried := 0
	n.tap = func(from, to roster.ID, _ wire.Kind, size int) bool {
		if from == member && to == mate {
			carried += size
		}
		return true
	}
	for nonce := range uint64(1000) {
		lane := 1 + int(nonce)%(layout.Lanes()-1)
		question := &wire.Question{Epoch: epoch, Nonce: nonce, Item: []byte(item)}
		n.say(layout.At(0, lane), member, n.parcel(liar, lane, member, &wire.Message_Question{Question: question}))
	}
	n.tick()
	if carried == 0 || carried > 512<<10 {
		t.Errorf("the answers put %d bytes on one link", carried)
	}
}

// A reply is as long as its probe, and spends the flow that also carries the member's own votes and reports.
func TestProbesCannotSpendAMembersFlow(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	forwarder, member := layout.At(0, 0), layout.At(0, 1)
	probe := &wire.Roots{Epoch: epoch}
	for root := range uint64(4096) {
		probe.Roots = append(probe.Roots, ^root)
	}
	for _, liar := range []roster.ID{layout.At(1, 0), layout.At(2, 0)} {
		for range 24 {
			n.say(forwarder, member, n.parcel(liar, 0, member, &wire.Message_Probe{Probe: probe}))
		}
	}
	holder, answered := layout.At(1, 1), false
	n.say(forwarder, member, n.parcel(holder, 0, member, &wire.Message_Probe{Probe: &wire.Roots{Epoch: epoch, Roots: []uint64{1}}}))
	n.tap = func(_, to roster.ID, k wire.Kind, _ int) bool {
		if m, ok := k.(*wire.Message_Parcel); ok && to == holder && roster.ID(m.Parcel.Origin) == member {
			inner, _ := wire.Decode(m.Parcel.Message)
			_, missing := inner.(*wire.Message_Missing)
			answered = answered || missing
		}
		return true
	}
	n.run(5 * time.Second)
	if refused := n.view(forwarder).Counters["parcels_refused"]; refused > 0 || !answered {
		t.Errorf("%d of the member's parcels were refused; an honest probe was answered: %v", refused, answered)
	}
}
