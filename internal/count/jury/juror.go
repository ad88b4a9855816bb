package jury

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// MaxProposalBytes has room for the largest proof.
	MaxProposalBytes = proof.MaxBytes
	// FullProposalBytes bounds a proposal of more than one proof.
	FullProposalBytes = 512 << 10
	// wasteBytes of a proposal, or half of it, may be proofs that add nothing: editors do race each other.
	wasteBytes = 24 << 10
	// MaxEntries bounds an edition, and so how fast anyone can make the list grow.
	MaxEntries = 512
	// slotTolerance is how far a proposal's slot may be from a juror's clock.
	slotTolerance = 2*clock.Skew + time.Second
	// tickChecks is about how many reports a pinched juror checks in a tick: 25 ms of work.
	tickChecks = 1280
	// partProofs is how many proofs are checked together.
	partProofs = 64
	// voteLanes is enough that about one vote in a hundred meets a liar on all.
	voteLanes = 6
)

// Juror is a peer's work on the jury.
type Juror struct {
	*Jury
	Proposals *gossip.Spread
	// Editor is nil unless the peer is on the desk.
	Editor *Editor
	// Findings is nil unless this is a jury with panels.
	Findings *Findings

	views    func(epoch uint64) *role.View
	recent   map[pull.ID]heard
	answered map[uint32]bool // by slot
	judged   proof.Load      // of the unstamped reports that this juror has checked, once each
	unjudged []*hearing
	// judgedChecks is how many of proposals' reports it has checked in this tick.
	judgedChecks int
	// forgers are the editors that have proposed false evidence. Checking it is dear, so each gets to do it once.
	forgers map[uint32]bool
	// busyUntil is until when editions are coming anyway, so that one with no news would only cost every peer a certificate.
	busyUntil time.Duration

	checker
}

type heard struct {
	proposal *wire.Notice
	at       time.Duration
}

// NewJuror needs the views of earlier epochs, whose proofs may come late. It gives publish the editions that it gets certified.
func NewJuror(j *Jury, views func(epoch uint64) *role.View, publish func(*wire.Notice)) *Juror {
	r := &Juror{
		Jury: j, views: views, recent: map[pull.ID]heard{}, answered: map[uint32]bool{}, forgers: map[uint32]bool{},
		judged: proof.Load{}, checker: newChecker(),
	}
	r.Proposals = gossip.New(j.View, j.ProposalTopic(), r)
	if len(j.Panels) > 0 {
		r.Findings = newFindings(j, views)
	}
	if j.Router.Home.Committee == j.Desk() {
		r.Editor = newEditor(r, publish)
	}
	return r
}

// Over says whether the epoch's last proposal is too old to matter.
func (j *Jury) Over() bool {
	return j.Now.Wall.After(j.Start().Add(j.Genesis.Epoch + slotTolerance))
}

// Reaches is true of jurors.
func (r *Juror) Reaches(id roster.ID) bool { return r.Has(id) }

// Take accepts one proposal for each slot, after cheap checks only, so that it is passed on at once.
func (r *Juror) Take(digest [32]byte, n *wire.Notice) gossip.Verdict {
	if !r.inTurn(n) || len(n.Body) > MaxProposalBytes || !r.Verify(roster.ID(n.Author), ProposalDomain, digest[:], n.Signatures) {
		return gossip.Forged
	}
	if r.answered[n.Slot] || r.forgers[n.Author] || r.Now.Wall.Sub(r.SlotStart(n.Slot)).Abs() > slotTolerance {
		return gossip.Ignored
	}
	r.answered[n.Slot] = true
	h, ok := r.read(n)
	if !ok {
		r.Counters["proposals_refused"]++
		return gossip.Ignored
	}
	if !h.news && r.busy() {
		r.Counters["proposals_needless"]++
		return gossip.Ignored
	}
	if r.Editor != nil && r.Genesis.Panels > 0 {
		r.Editor.heard(h)
	}
	r.recent[pull.ID(digest[:])], r.unjudged = heard{n, r.Now.Mono}, append(r.unjudged, &h)
	return gossip.Accepted
}

func (r *Juror) busy() bool { return r.Now.Mono < r.busyUntil }

// hearing is a proposal whose evidence has yet to be checked.
type hearing struct {
	proposal *wire.Notice
	proofs   []proof.Proof
	entries  []proof.Entry
	costs    []int // of the proofs, which judging thins
	news     bool
	judged   int       // of the proofs, so far
	findings []pull.ID // in place of proofs, whose entries are known once they have come
}

// read stops, at the first honest juror, a proposal that is only there to make work.
func (r *Juror) read(n *wire.Notice) (hearing, bool) {
	if r.Findings != nil {
		return readNames(n)
	}
	proofs, err := proof.Unpack(n.Body)
	if err != nil || len(proofs) > MaxEntries || len(proofs) > 1 && len(n.Body) > r.fullBytes() {
		return hearing{}, false
	}
	h, seen, waste, loud := hearing{proposal: n, proofs: proofs}, map[subject]bool{}, 0, 0
	for _, p := range proofs {
		e, ok := r.entry(p)
		if !ok || seen[subject{p.Item, p.CountedIn}] {
			return h, false
		}
		if e.News(r.views(p.CountedIn)) == proof.None {
			waste += p.Size()
		} else {
			h.news = true
		}
		if r.judged.Loud(p.Item, p.Holders(), proof.LoudAt(r.Genesis.Epoch)) {
			loud += p.Size()
		}
		h.entries, h.costs, seen[subject{p.Item, p.CountedIn}] = append(h.entries, e), append(h.costs, p.Cost()), true
	}
	if len(n.Body) > wasteBytes {
		p := proofs[r.Random.IntN(len(proofs))]
		if r.views(p.CountedIn).Rules.Check(p.Reports[r.Random.IntN(len(p.Reports))]) != nil {
			r.forgers[n.Author] = true
		}
	}
	return h, !r.forgers[n.Author] && waste <= max(wasteBytes, len(n.Body)/2) && (loud <= wasteBytes || len(proofs) == 1)
}

// Load returns a proposal that can still be certified.
func (r *Juror) Load(id pull.ID) *wire.Notice { return r.recent[id].proposal }

// Certified notes that an edition has come, with so many entries.
func (r *Juror) Certified(slot uint32, entries int) {
	if entries > 0 && r.Findings == nil { // One that a liar has kept back must not keep a fresh one from being made.
		r.busyUntil = max(r.busyUntil, r.Now.Mono+min(quietLimit, ballotTimeout-r.Now.Wall.Sub(r.SlotStart(slot))))
	}
	if r.Crowded() { // A quarter of the honest are not needed for a majority, and those are the ones with least time.
		r.answered[slot] = true
		r.unjudged = slices.DeleteFunc(r.unjudged, func(h *hearing) bool { return h.proposal.Slot == slot })
	}
	if r.Editor != nil {
		r.Editor.certified(slot)
	}
}

// Tick votes on the proposals that have come, and does an editor's work.
func (r *Juror) Tick() {
	r.judgedChecks = 0
	if r.Editor != nil {
		r.judgeSome() // First, so as not to propose what has just come.
		r.Editor.tick()
	}
	if r.Findings != nil {
		r.Findings.tick()
	}
	r.judgeSome()
	maps.DeleteFunc(r.recent, func(_ pull.ID, h heard) bool { return r.Now.Mono-h.at > r.ballotLife() })
	r.Proposals.Pull.Tick()
}

// spent says whether to leave the rest for the next tick. On a full machine a long proposal takes seconds,
// and nothing leaves until the tick ends: neither the votes on others, nor the pulses that keep this peer from being stale.
func (r *Juror) spent(checks int) bool { return checks >= tickChecks && r.Pinched() }

func (r *Juror) judgeSome() {
	r.unjudged = slices.DeleteFunc(r.unjudged, r.judge)
}

// ballotLife is for how long votes are waited for. Jurors that are short of CPU are slower than the links show, and a ballot that lapses wastes their work.
func (r *Juror) ballotLife() time.Duration {
	if r.Crowded() || r.Editor != nil && r.Editor.slow() {
		return r.Stretch(2*ballotTimeout, 4)
	}
	return r.Stretch(ballotTimeout, 4)
}

// judge says whether it has finished with a proposal. One may come ahead of the findings that it names.
func (r *Juror) judge(h *hearing) (done bool) {
	if r.Findings != nil {
		if h.entries, done = r.Findings.entries(h.findings); !done {
			return r.Now.Wall.Sub(r.SlotStart(h.proposal.Slot)) > slotTolerance
		}
	}
	sound := len(h.entries) <= maxFoundEntries
	for sound && h.judged < len(h.proofs) {
		if r.spent(r.judgedChecks) {
			return r.Now.Wall.Sub(r.SlotStart(h.proposal.Slot)) > r.ballotLife()
		}
		part := h.proofs[h.judged:min(h.judged+partProofs, len(h.proofs))]
		r.meter(&r.judgedChecks, func() { sound = r.sound(r.sample(part)...) })
		h.judged += len(part)
	}
	if sound {
		if r.Editor != nil {
			r.Editor.bill(*h)
		}
		r.vote(h.proposal, h.entries)
		r.countChecked(h.proofs)
	} else {
		r.forgers[h.proposal.Author] = true
		r.Counters["proposals_refused"]++
	}
	return true
}

func (r *Juror) vote(n *wire.Notice, entries []proof.Entry) {
	if r.Editor != nil {
		r.Editor.proposed(n.Slot, entries)
	}
	digest := gossip.Digest(Edition(n, entries))
	vote := &wire.Vote{Epoch: r.Epoch, Panel: uint32(r.Panel), Slot: n.Slot, Signature: r.Sign(EditionDomain, digest[:])}
	if vote.Signature == nil {
		return
	}
	editor, _ := r.Layout.Place(roster.ID(n.Author))
	r.Router.SendDirect(post.ToPeer(editor), &wire.Message_Vote{Vote: vote}, post.Now, r.lanesTo(editor)...)
	r.Counters["proposals_signed"]++
}

// lanesTo returns those that a vote takes. An editor that is a neighbour needs only one copy.
func (r *Juror) lanesTo(editor overlay.Place) []int {
	if r.Router.Near(post.ToPeer(editor), editor.Seat) {
		return []int{editor.Seat}
	}
	lanes := r.Router.Pick(r.Random, editor.Committee, voteLanes-1)
	if !slices.Contains(lanes, editor.Seat) {
		lanes = append(lanes, editor.Seat) // Like our own, it has one peer fewer on it.
	}
	return lanes
}

// Edition returns the edition that a proposal makes, not yet signed.
func Edition(proposal *wire.Notice, entries []proof.Entry) *wire.Notice {
	n := &wire.Notice{Epoch: proposal.Epoch, Topic: editionTopic(PanelOf(proposal.Topic)), Slot: proposal.Slot, Author: proposal.Author}
	for _, e := range entries {
		n.Body = e.Pack(n.Body)
	}
	return n
}

// entry returns what a proof says, without checking its evidence.
func (r *Juror) entry(p proof.Proof) (proof.Entry, bool) {
	if v := r.views(p.CountedIn); v != nil && r.Hears(p.CountedIn) {
		return p.Entry(v)
	}
	return proof.Entry{}, false
}
