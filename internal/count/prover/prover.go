// Package prover takes what a member's tally shows to the jury.
//
// Any one honest member is enough: each goes on sending an item's proof until it
// sees the entry on its own list. Members take turns by seat, just ahead of the
// editor that their own lane leads to, so that usually only one has to.
package prover

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/member"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// leadSlots is how far ahead of its editor's slot a member's turn is.
	leadSlots = 1
	// crampedLead is that on a machine that is short of CPU, where a third of proofs would miss the slot, and wait two rounds.
	crampedLead = 4
	// turnBytes bounds what a member proves in one turn; the rest waits for the next.
	turnBytes = 128 << 10
	// wastedPerTick bounds the checks that false reports cause in a tick: about 25 ms of work.
	wastedPerTick = 256
	// slotBytes bounds what all committees together prove in a slot: a few times what one proposal holds.
	slotBytes = 2 * jury.FullProposalBytes
	// stalledShare cuts a turn further while no editions come, since then every member has everything to prove.
	stalledShare = 8
	// shifts is about how many turns go by before a proof is seen to be listed.
	shifts = 4
	// behindAt is how many overdue items show that the jury is behind.
	behindAt = 3
	// overdueAfter is two rounds of turns, in which every member has proved an item.
	overdueAfter = 10 * time.Second
	// loudPerTurn bounds the loud items that a member proves in one turn, and loudBytes their length, over several.
	loudPerTurn, loudBytes = 2, 4 << 10
	// floodedTurns is in how many turns it proves one, in a flood.
	floodedTurns = 8
	// urgentReports bounds a first listing's proof, which every editor gets. The count can follow.
	urgentReports = 16
	// urgentLanes and againLanes are for what is urgent, and for what one lane did not get through.
	urgentLanes, againLanes = 3, 4
	// panelTurnBytes has room for eight long proofs, and is within what a lane carries in a second.
	panelTurnBytes = 704 << 10
	// referralTime is how long a long proof is given to come back from a panel as an entry.
	referralTime = 8 * time.Second
	// trickleShare is the part by which a wide network's count must rise to be still climbing. Of thousands, a few are always late.
	trickleShare = 32
	// callReports bounds a call's proof, and shortProofBytes has room for that.
	callReports, shortProofBytes = 128, 12 << 10
)

// Prover watches one epoch's tally.
type Prover struct {
	*member.Member
	views   func(epoch uint64) *role.View
	watched map[evidence.Item]*watch
	load    proof.Load
	turnAt  time.Time
	turn    turn
	wasted  int // checks, in this tick, of items that had a false report
	read    int // bytes of signed copies, in this turn
	owed    int // bytes of loud proofs, which later turns make up for
}

type watch struct {
	since, grew time.Duration
	ripe        time.Duration // since when it has been worth proving, and its listed count has stood still; or 0
	grown       int           // to how many holders it last grew
	listed      int
	passed      int // turns that this member has let go by
	sent        bool
	// claimed has the item's holders as the tally last gave them, or is nil. A flood has thousands of items wait here, turn after turn.
	claimed []roster.ID
	// proved has the holders in the last proof of an unstamped item, until another comes; and spent is the cost of all its proofs.
	proved []roster.ID
	spent  int
	// putOff is set if the last proof was not sent. The next is, since liars can make a real item seem quiet before each turn.
	putOff bool
	// referredTo is the epoch whose panel was last sent a long proof, and referredAt when.
	referredTo uint64
	referredAt time.Duration
}

// New starts watching. It needs the views of earlier epochs, which may have counted an item already.
func New(m *member.Member, views func(epoch uint64) *role.View) *Prover {
	p := &Prover{Member: m, views: views, watched: map[evidence.Item]*watch{}, load: proof.Load{}, turnAt: m.Now.Wall}
	least := m.Threshold
	if m.Sampled() {
		least = min(least, proof.Rising)
	}
	m.Grew = func(r evidence.Report, holders int) {
		if holders < least {
			return
		}
		w := p.watched[r.Item]
		if w == nil {
			w = &watch{since: p.Now.Mono}
			p.watched[r.Item] = w
		}
		if p.late(r) && r.Item.Scheme() == evidence.Stamp { // It has spent on its way here the time that it could have queued.
			w.since = min(w.since, p.Now.Mono-p.Now.Wall.Sub(evidence.Date(r.Evidence))+p.Genesis.Epoch/2)
		}
		if !p.late(r) && (!p.Wide() || holders > w.grown+w.grown/trickleShare) {
			w.grew, w.grown = p.Now.Mono, holders
		}
		w.proved, w.claimed = nil, nil
		p.load.Add(r.Holder)
	}
	return p
}

// late says whether a report is older than any first try. It is no sign that a count
// is still climbing, and has used up too much of promise 1's two epochs to be kept waiting.
func (p *Prover) late(r evidence.Report) bool {
	dated := evidence.Date(r.Evidence)
	firstTry := p.BundleEvery() + time.Duration(p.Layout.Hops()+3)*time.Duration(post.Lazy)
	return !p.Sampled() && !dated.Before(p.Start()) && p.Now.Wall.Sub(dated) > p.Stretch(firstTry, 16)
}

// Tick sends proofs to the sitting jury, if this member's turn has come since the last tick.
func (p *Prover) Tick(j *jury.Jury) {
	if !j.Hears(p.Epoch) {
		if j.Epoch > p.Epoch {
			clear(p.watched)
			p.turn = turn{}
		}
		return
	}
	from, to := j.Slot(p.turnAt), j.Slot(p.Now.Wall)
	p.turnAt = p.Now.Wall
	editors := j.Layout.Size(j.Desk())
	if len(j.Panels) > 0 { // Two members have a turn in each slot, as each uses one lane.
		editors = (editors + 1) / 2
	}
	for slot := max(from+1, to-editors+1); slot <= to && len(p.watched) > 0 && p.Ready() && !p.Suspended(); slot++ {
		if (slot+p.lead()-j.Router.Home.Seat)%editors == 0 && !p.Spares(jury.SlotLength) {
			p.beginTurn(j, slot)
		}
	}
	if len(p.turn.candidates) > 0 && p.Ready() {
		p.proceed(j)
	}
}

func (p *Prover) lead() int {
	if p.Cramped() {
		return crampedLead
	}
	return leadSlots
}

type candidate struct {
	item    evidence.Item
	holders []roster.ID
	news    proof.News
	weight  int
	// shift has turns that follow each other start on different parts of a backlog.
	shift int
	// climbing is set while more reports are coming.
	climbing bool
}

// candidates returns what may be worth proving, without checking any evidence.
func (p *Prover) candidates(leading bool, slot int) (all []candidate) {
	overdue := 0
	for item, w := range p.watched {
		if w.claimed == nil {
			w.claimed = p.Tally.Claimed(item)
		}
		c := candidate{item: item, holders: w.claimed}
		if best, ok := proof.Reckon(p.View, item, c.holders, func(int) bool { return true }); ok {
			c.news = best.News(p.View)
		}
		if entry, _ := p.Listed(item, 0); entry.Count != w.listed {
			w.listed, w.ripe = entry.Count, 0
		}
		// A count that is still climbing would only have to be proved again.
		settled := p.Now.Mono-w.grew > p.lull() || p.Now.Mono-w.since > p.Genesis.Epoch/3
		switch c.climbing = !settled; {
		case c.news == proof.None:
			delete(p.watched, item)
		case p.Wide() && p.early(item, w, len(c.holders), settled):
		case p.counted(item) || p.Wide() && p.lapsed(item):
			delete(p.watched, item)
		case c.news != proof.Urgent && !settled:
			w.ripe = 0 // It is not waiting for the jury, and its reports may all be forged.
		case p.passes(c, w, leading, slot):
			if w.passed++; c.news == proof.Urgent {
				w.ripe = cmp.Or(w.ripe, p.Now.Mono)
			}
		default:
			c.weight = p.weigh(c, w)
			if !p.Sampled() {
				c.shift = int((p.Draw('p', uint64(slot/p.Layout.Lanes()), string(c.item))>>32 + uint64(slot)) % shifts)
			}
			all = append(all, c)
			if w.ripe = cmp.Or(w.ripe, p.Now.Mono); item.Scheme() == evidence.Stamp && p.overdue(w) {
				overdue++
			}
		}
	}
	if overdue >= behindAt {
		p.fallBehind()
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(a.weight-b.weight, a.shift-b.shift, cmp.Compare(p.watched[a.item].since, p.watched[b.item].since), cmp.Compare(a.item, b.item))
	})
	return all
}

// passes leaves an item to other members in three turns of four. A listing takes several turns to come back,
// and everyone whose turn fell meanwhile would check and send the same reports. A member passes only
// once or twice, as it may be the one that is honest. A small network has few turns to spare.
func (p *Prover) passes(c candidate, w *watch, leading bool, slot int) bool {
	most := 1
	if c.news == proof.Growth && p.Genesis.Epoch >= 2*overdueAfter {
		most = 2
	}
	if p.Sampled() || p.Layout.Meshed() || w.passed >= most {
		return false
	}
	round := uint64(slot / p.Layout.Lanes())
	return !leading || (p.Draw('p', round, string(c.item))+uint64(slot/2))%2 != 0
}

// pressing says whether a count has waited so long that it must not queue behind first listings.
func (p *Prover) pressing(w *watch) bool {
	return !p.Sampled() && !p.Stalled() && p.Now.Mono-w.since > p.Genesis.Epoch*3/4
}

// lull is for how long a count must stand still. A burst's reports all come within a bundle's time; short epochs can spare no more.
func (p *Prover) lull() time.Duration {
	if p.Hurried() {
		return p.BundleEvery()
	}
	return p.BundleEvery() * 3 / 2
}

// fallBehind has the peer push back on its relay until its next turn, which will tell.
func (p *Prover) fallBehind() {
	p.Counters["turns_behind"]++
	p.BehindUntil = p.Now.Mono + time.Duration(p.Layout.Lanes()+1)*jury.SlotLength
}

// swamped says whether every committee having so many items left, after a whole turn of
// true first proofs, would take the jury a good part of an epoch. A burst cannot wait to be overdue.
func (p *Prover) swamped(left int) bool {
	return !p.Sampled() && float64(left*p.Layout.Committees()) > jury.MaxEntries*p.Genesis.Epoch.Seconds()/4
}

// overdue says whether an item has waited for a jury that has too much to do, and not for an outage
// to end. Only stamped items are asked about, or liars could slow every relay by making up claims.
func (p *Prover) overdue(w *watch) bool {
	if p.HeldUp(3 * overdueAfter / 2) { // Its turns were put off, and then every count of the cut is proved at once.
		return false
	}
	if p.Crowded() {
		return p.Now.Mono-w.ripe > overdueAfter && p.InTouch
	}
	return !p.Stalled() && p.Now.Mono-max(w.ripe, p.ResumedAt) > overdueAfter && !p.Sampled()
}

// allowance is a committee's share of what the desk can use. After an outage every member has
// a full turn to send; that much would choke the editors' links, and they would propose less.
func allowance(j *jury.Jury) int {
	if len(j.Panels) > 0 {
		return panelTurnBytes
	}
	return min(turnBytes, slotBytes/j.Layout.Committees())
}

// turn is what is left of a member's turn. It takes one tick, unless false reports get in the way.
type turn struct {
	candidates []candidate
	bytes      int // that may be sent
	loud       int // items that may be proved
}

func (p *Prover) beginTurn(j *jury.Jury, slot int) {
	p.turn = turn{loud: p.mostLoud(), bytes: p.Ration(allowance(j))}
	if p.Stalled() {
		p.turn.bytes /= stalledShare
	}
	p.turn.candidates = p.candidates(j.Leads(slot+p.lead()), slot)
	p.read, p.owed = 0, max(0, p.owed-loudBytes)
}

// proceed does a tick's share of the turn.
func (p *Prover) proceed(j *jury.Jury) {
	var urgent, first, again []byte
	referred, candidates := 0, p.turn.candidates
	sent := func() int { return referred + len(urgent) + len(first) + againLanes*len(again) }
	p.turn.candidates, p.wasted = nil, 0
	for i, c := range candidates {
		if p.read >= readBytes && c.item.Scheme() == evidence.DKIM {
			continue
		}
		if sent() >= p.turn.bytes {
			if len(urgent) >= allowance(j) && c.item.Scheme() == evidence.Stamp && p.swamped(len(candidates)-i) {
				p.fallBehind()
			}
			break
		}
		if w := p.watched[c.item]; w.referredTo == j.Epoch && p.Now.Mono-w.referredAt < referralTime {
			continue
		}
		wasLoud, was := p.loud(c), p.grade(c, p.watched[c.item])
		if wasLoud && (p.turn.loud <= 0 || p.owed >= loudBytes) {
			continue
		}
		made, ok := p.prove(c)
		w := p.watched[c.item]
		w.claimed = nil // Some may have been found false.
		if !ok {
			candidates[i].holders = p.Tally.Claimed(c.item)
			p.turn.candidates = candidates[i:]
			break
		}
		made = p.trim(made, c.climbing)
		if w.note(made); wasLoud {
			p.turn.loud--
			p.owed += made.Size()
		} else if w.putOff = !w.putOff && (p.loud(c) || p.grade(c, w) > was); w.putOff {
			continue // It only seemed quiet, and has no claim to this place in the turn.
		}
		news := proof.None
		if entry, ok := made.Entry(p.View); ok {
			news = entry.News(p.View)
		}
		switch {
		case news == proof.None || p.Wide() && news == proof.Growth && p.cutShort(made):
			delete(p.watched, c.item)
		case len(j.Panels) > 0:
			referred += p.toPanel(j.For(c.item), made, w)
		case news == proof.Urgent:
			urgent = made.Pack(urgent)
		case w.sent && !bulky(made):
			again = made.Pack(again)
		default:
			first, w.sent = made.Pack(first), true
		}
	}
	p.turn.bytes -= sent()
	j.Submit(urgent, true, j.Router.Pick(p.Random, j.Desk(), urgentLanes)...)
	j.Submit(first, false, j.Router.Pick(p.Random, j.Desk(), p.firstLanes())...)
	j.Submit(again, false, j.Router.Pick(p.Random, j.Desk(), againLanes)...)
}

// firstLanes is for a proof of growth. A small committee's turns come seldom, so it cannot afford to waste them.
func (p *Prover) firstLanes() int {
	if p.Layout.Meshed() && !p.Sampled() {
		return 2
	}
	return 1
}

// toPanel sends a proof to a panel, and returns the most that it put on one lane. A long one takes only this
// member's own. A committee may have a single honest lane to the desk all epoch, and lanes picked at random would miss it.
func (p *Prover) toPanel(panel *jury.Jury, made proof.Proof, w *watch) int {
	width := urgentLanes
	if made.Size() > shortProofBytes {
		width, w.referredTo, w.referredAt = 1, panel.Epoch, p.Now.Mono
	}
	panel.Submit(made.Pack(nil), true, panel.Router.Pick(p.Random, panel.Desk(), width)...)
	return made.Size()
}

// prove checks only as many reports as the proof needs. If one is false it checks all the item's, so that
// the false ones leave the tally, and chooses again. It fails if that is more than this tick has room for.
func (p *Prover) prove(c candidate) (made proof.Proof, ok bool) {
	if c.item.Scheme() == evidence.DKIM {
		return p.proveCopies(c), true
	}
	chosen := p.choose(c, c.holders)
	if made = p.proofOf(c.item, chosen); len(made.Reports) == len(chosen) {
		return made, true
	}
	room := max(0, wastedPerTick-p.wasted)
	sifted := p.Tally.Sift(c.item, room)
	if p.wasted += len(chosen) + sifted; sifted == room {
		return made, false
	}
	return p.proofOf(c.item, p.choose(c, p.Tally.Claimed(c.item))), true
}

// proofOf returns the true reports of some holders.
func (p *Prover) proofOf(item evidence.Item, holders []roster.ID) proof.Proof {
	sorted := slices.Sorted(slices.Values(holders))
	reports := p.Tally.Among(item, func(id roster.ID) bool {
		_, found := slices.BinarySearch(sorted, id)
		return found
	})
	return proof.Proof{Item: item, CountedIn: p.Epoch, Reports: reports}
}

func (p *Prover) choose(c candidate, holders []roster.ID) []roster.ID {
	switch {
	case p.Sampled() && len(holders) < p.Threshold:
		return proof.Choose(p.View, c.item, holders, callReports)
	case p.Sampled():
		return proof.Choose(p.View, c.item, holders, min(proof.MaxReports, 2*proof.Enough(p.View)))
	case p.watched[c.item].spent > 0 && !p.loud(c) && !p.Stalled() && !p.Strained():
		// The last did not get through. Those who are quietest here may be liars that the desk knows to be loud.
	case c.news == proof.Urgent && (p.Strained() || p.Crowded() || p.loud(c)):
		return p.loads(c.item, holders).Quietest(holders, p.Threshold)
	case c.news == proof.Urgent: // Any of them would do, and the desk ranks a proof by how quiet they are.
		return p.loads(c.item, holders).Quietest(holders, max(p.Threshold, urgentReports))
	}
	return proof.Choose(p.View, c.item, holders, proof.MaxReports)
}
