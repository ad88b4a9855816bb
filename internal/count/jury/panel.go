package jury

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// referralTime is how long a finding is given to come back as an edition.
	referralTime = 6 * time.Second
	// spareSlots is how many editors after the one that is due get a proof, since that one may be a liar.
	spareSlots = 5
)

// For returns who checks an item's proofs: its committee's panel, or the jury if there are none.
func (j *Jury) For(item evidence.Item) *Jury {
	if len(j.Panels) == 0 {
		return j
	}
	return j.Panels[j.Committee(item, 0)%len(j.Panels)]
}

// EditionTopic returns the topic of what this jury or panel certifies.
func (j *Jury) EditionTopic() wire.Topic { return editionTopic(j.Panel) }

// ProposalTopic returns the topic of its proposals.
func (j *Jury) ProposalTopic() wire.Topic { return wire.Topic_TOPIC_PROPOSALS + wire.Topic(2*j.Panel) }

func editionTopic(panel int) wire.Topic { return wire.Topic_TOPIC_EDITIONS + wire.Topic(2*panel) }

// PanelOf returns the panel that a topic would be of; 0 for the jury.
func PanelOf(t wire.Topic) int { return max(0, int(t)-1) / 2 }

// IsFinding says whether a topic is that of some panel's editions.
func IsFinding(t wire.Topic) bool { return PanelOf(t) > 0 && t == editionTopic(PanelOf(t)) }

// gather returns how long news may wait for company. With panels there is always
// news, and each finding costs every juror a certificate, as each edition does every peer.
func (j *Jury) gather() time.Duration {
	switch {
	case j.Panel > 0:
		return max(leastGather, j.BundleEvery()/2)
	case len(j.Panels) > 0:
		return max(leastGather, j.BundleEvery()/4)
	}
	return leastGather + crowdedGather*j.Crowding
}

// fullBytes bounds a proposal of more than one proof.
func (j *Jury) fullBytes() int {
	if j.Panel > 0 {
		return MaxProposalBytes
	}
	return FullProposalBytes
}

// SendUp sends a panel's finding to the jury's desk. Every editor does, on its own lane:
// the two desks are the same all epoch, and only a few lanes between them may be honest.
func (j *Jury) SendUp(finding *wire.Notice, lane int) {
	j.Router.Send(post.ToLane(j.above.Desk()), &wire.Message_Notice{Notice: finding}, post.Now, lane)
}

// Refer sends this editor's finding to the jury, and tells the desk that it has.
func (e *Editor) Refer(finding *wire.Notice) {
	e.noteReferred(finding)
	e.SendUp(finding, e.Router.Home.Seat)
	e.Router.Tell(&wire.Message_Notice{Notice: finding}, post.Now)
	e.Counters["findings_made"]++
}

// TakeReferred takes another editor's finding, so that its proofs are not proposed again while the jury has it.
func (e *Editor) TakeReferred(from roster.ID, finding *wire.Notice) {
	if !e.Router.IsMate(from) || e.convicted[from] || e.referred[finding.Slot] {
		return
	}
	if e.convicted[from] = !e.Certifies(finding); e.convicted[from] {
		return
	}
	e.noteReferred(finding)
	e.SendUp(finding, e.Router.Home.Seat)
}

// noteReferred holds an entry back only once, since a liar can have it certified too late for the jury.
func (e *Editor) noteReferred(finding *wire.Notice) {
	e.referred[finding.Slot] = true
	entries, _ := proof.UnpackEntries(finding.Body)
	for _, entry := range entries {
		s := subject{entry.Item, entry.CountedIn}
		if old, ok := e.flying[s]; !ok || !old.referred || e.better(entry, old.entry) {
			e.flying[s] = flight{entry: entry, since: e.Now.Mono, referred: true}
		}
	}
}

// shareAhead gives proofs only to the editors who may make a panel's next proposal. The
// whole desk would get each twice. Members go on sending it, should all of those be liars.
func (e *Editor) shareAhead(proofs []byte) {
	message, now := wire.Encode(e.message(proofs, true)), max(0, e.Slot(e.Now.Wall))
	for i := range min(int(e.gather()/SlotLength)+spareSlots, e.Layout.Size(e.Desk())) {
		if to := e.EditorOf(uint32(now + 1 + i)); to != e.Self {
			e.Office.Send(to, message, post.Now)
		}
	}
}

// heard notes a proposal as soon as it comes. Checking its proofs, or fetching its
// findings, can take longer than a slot, and the next editor would propose the same.
func (e *Editor) heard(h hearing) {
	e.proposed(h.proposal.Slot, h.entries)
	for _, id := range h.findings {
		if found := e.Findings.byID[id]; found != nil {
			e.proposed(h.proposal.Slot, found.entries)
		}
	}
}

// overdue says whether to propose hard upon another, where there are panels. Some news always came
// just too late for the last proposal, so it takes a long wait: that editor may be sitting on its certificate.
func (e *Editor) overdue(waited time.Duration) bool {
	return waited >= 2*e.gather() || e.Panel == 0 && e.Now.Mono-e.EditedAt >= quietLimit*3/2
}

// backlogged says whether a panel's editor has most of a proposal's worth, so that waiting for company would save nothing.
func (e *Editor) backlogged(due []*pending) bool {
	if e.Panel == 0 {
		return false
	}
	size := 0
	for _, p := range due {
		if !e.loud(p) {
			size += p.Size()
		}
	}
	return size > 3*MaxProposalBytes/4
}
