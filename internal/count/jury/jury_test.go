package jury_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const epoch = counttest.Epoch

func TestCertifies(t *testing.T) {
	w := counttest.New(t, 40)
	j := jury.Draw(w.View(0))
	jurors := w.Members(j.Committees...)
	majority, outsider := jurors[:8:8], slices.DeleteFunc(slices.Clone(w.Roster.IDs()), j.Has)[:1]
	for _, tc := range []struct {
		name          string
		signers       []roster.ID
		before, after func(*wire.Notice) // it is signed
		want          bool
	}{
		{name: "a majority", signers: majority, want: true},
		{name: "all", signers: jurors, want: true},
		{name: "one short", signers: majority[1:]},
		{name: "one twice", signers: slices.Concat(majority[1:], majority[1:2])},
		{name: "an outsider", signers: slices.Concat(majority[1:], outsider)},
		{name: "a forgery", signers: majority, after: func(n *wire.Notice) { n.Signatures = counttest.Spoil(n.Signatures) }},
		{name: "other entries", signers: majority, after: func(n *wire.Notice) { n.Body = []byte{1} }},
		{name: "out of turn", signers: majority, before: func(n *wire.Notice) { n.Slot++ }},
		{name: "after the last slot", signers: majority, before: func(n *wire.Notice) { n.Slot = uint32(j.Slots()) }},
		{name: "another epoch", signers: majority, before: func(n *wire.Notice) { n.Epoch++ }},
		{name: "a proposal", signers: majority, before: func(n *wire.Notice) { n.Topic = wire.Topic_TOPIC_PROPOSALS }},
	} {
		n := jury.Edition(&wire.Notice{Epoch: epoch, Author: uint32(j.EditorOf(0))}, nil)
		if tc.before != nil {
			tc.before(n)
		}
		digest := gossip.Digest(n)
		if n.Signatures = role.PackSignatures(w.Signatures(jury.EditionDomain, digest[:], tc.signers...)); tc.after != nil {
			tc.after(n)
		}
		if j.Certifies(n) != tc.want {
			t.Errorf("%s: certified = %v", tc.name, !tc.want)
		}
	}
}

// seat makes a peer a juror. Every epoch's view has the same beacon.
func seat(w *counttest.World, id roster.ID, publish func(*wire.Notice)) *jury.Juror {
	v := w.View(id)
	views := func(e uint64) *role.View { return role.NewView(v.Kit, e, v.Beacon, v.Layout, v.Router) }
	return jury.NewJuror(jury.Draw(v), views, publish)
}

func TestAJurorSignsOnlyTrueProofs(t *testing.T) {
	w, item := counttest.New(t, 40), counttest.Item(1)
	j := jury.Draw(w.View(0))
	three := w.Reports(item, epoch, 1, 2, 3)
	with := func(fourth ...evidence.Report) []byte {
		return proof.Proof{Item: item, CountedIn: epoch, Reports: slices.Concat(three, fourth)}.Pack(nil)
	}
	countedIn := func(e uint64) []byte {
		return proof.Proof{Item: item, CountedIn: e, Reports: w.Reports(item, e, 1, 2, 3, 4)}.Pack(nil)
	}
	sound := countedIn(epoch)
	for _, tc := range []struct {
		name   string
		slot   uint32
		bodies [][]byte
		votes  uint64
	}{
		{"true", 0, [][]byte{sound}, 1},
		{"empty", 0, [][]byte{nil}, 1},
		{"one holder short", 0, [][]byte{with()}, 0},
		{"a holder twice", 0, [][]byte{with(three[2])}, 0},
		{"forged", 0, [][]byte{with(counttest.Forge(w.Reports(item, epoch, 4)[0]))}, 0},
		{"expired", 0, [][]byte{with(w.Reports(item, epoch-2, 4)...)}, 0},
		{"another item's stamp", 0, [][]byte{with(w.Reports(counttest.Item(2), epoch, 4)...)}, 0},
		{"a false proof after a true one", 0, [][]byte{slices.Concat(sound, with())}, 0},
		{"late", 0, [][]byte{countedIn(epoch - 2)}, 1},
		{"too late", 0, [][]byte{countedIn(epoch - 3)}, 0},
		{"early", 0, [][]byte{countedIn(epoch + 1)}, 0},
		{"too many", 0, [][]byte{bytes.Repeat(sound, jury.MaxEntries+1)}, 0},
		{"two for one slot", 0, [][]byte{sound, nil}, 1},
		{"a slot far ahead", 40, [][]byte{sound}, 0},
	} {
		juror, editor := seat(w, w.Members(j.Committees[1])[0], nil), j.EditorOf(tc.slot)
		for _, body := range tc.bodies {
			n := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: tc.slot, Author: uint32(editor), Body: body}
			digest := gossip.Digest(n)
			n.Signatures = w.Net.Sign(w.Keys[editor], jury.ProposalDomain, digest[:])
			juror.Proposals.Take(editor, n)
		}
		if juror.Tick(); juror.Counters["proposals_signed"] != tc.votes {
			t.Errorf("%s: %v, want %d signed", tc.name, juror.Counters, tc.votes)
		}
	}
}

func TestAnEditorPublishesWithAMajorityAndNoSooner(t *testing.T) {
	w, item := counttest.New(t, 40), counttest.Item(1)
	j := jury.Draw(w.View(0))
	var published *wire.Notice
	e := seat(w, j.EditorOf(1), func(n *wire.Notice) { published = n })
	made := proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, 1, 2, 3, 4)}
	e.Editor.TakeProofs(post.Flow{}, &wire.Proofs{Urgent: true, Proofs: made.Pack(nil)})
	counttest.Pass(e.Kit, jury.SlotLength)
	e.Tick()

	entry, _ := made.Entry(j.View)
	digest := gossip.Digest(jury.Edition(&wire.Notice{Epoch: epoch, Slot: 1, Author: uint32(e.Self)}, []proof.Entry{entry}))
	for i, s := range w.Signatures(jury.EditionDomain, digest[:], w.Members(j.Committees...)[:j.Majority()]...) {
		if published != nil {
			t.Fatalf("published with %d votes", i)
		}
		// A liar on one lane spoils the vote, and the others repeat it. One of the wrong size is not even kept.
		e.Editor.TakeVote(post.Flow{Origin: s.Signer, Lane: 0}, &wire.Vote{Slot: 1, Signature: counttest.Spoil(s.Bytes)})
		for lane := 1; lane <= 2; lane++ {
			for _, signature := range [][]byte{make([]byte, 1<<20), s.Bytes} {
				e.Editor.TakeVote(post.Flow{Origin: s.Signer, Lane: lane}, &wire.Vote{Slot: 1, Signature: signature})
			}
		}
		e.Tick()
	}
	if published == nil || !j.Certifies(published) {
		t.Errorf("a majority's votes gave %v", published)
	}
}

func TestACrowdedEditorDropsOnlyAnEditionThatAddsNothing(t *testing.T) {
	w, item := counttest.New(t, 40), counttest.Item(1)
	j := jury.Draw(w.View(0))
	made := proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, 1, 2, 3, 4)}
	entry, _ := made.Entry(j.View)
	for _, tc := range []struct {
		name            string
		crowding        time.Duration
		listed          bool
		other           uint32 // the slot of the edition that has come
		wantedPublished bool
	}{
		{"overtaken", time.Second, true, 3, false},
		{"with CPU to spare", 0, true, 3, true},
		{"still news", time.Second, false, 3, true},
		{"the newest", time.Second, true, 0, true},
	} {
		published := false
		e := seat(w, j.EditorOf(1), func(*wire.Notice) { published = true })
		e.Editor.TakeProofs(post.Flow{}, &wire.Proofs{Urgent: true, Proofs: made.Pack(nil)})
		counttest.Pass(e.Kit, jury.SlotLength)
		e.Tick()
		counttest.Pass(e.Kit, 3*jury.SlotLength)
		if e.Crowding = tc.crowding; tc.listed {
			e.List.Add(list.Entry{Item: item, Count: entry.Count, CountedIn: epoch})
		}
		e.Certified(tc.other, 1)
		digest := gossip.Digest(jury.Edition(&wire.Notice{Epoch: epoch, Slot: 1, Author: uint32(e.Self)}, []proof.Entry{entry}))
		for _, s := range w.Signatures(jury.EditionDomain, digest[:], w.Members(j.Committees...)...) {
			e.Editor.TakeVote(post.Flow{Origin: s.Signer}, &wire.Vote{Slot: 1, Signature: s.Bytes})
		}
		if e.Tick(); published != tc.wantedPublished {
			t.Errorf("%s: published is %v", tc.name, published)
		}
	}
}
