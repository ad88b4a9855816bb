package holder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// BacklogShare spreads the reports that an epoch starts with over this part of it.
	BacklogShare = 3
	// minPerSecond is the least pace of those, and of retries.
	minPerSecond = 40
	// patientTrips stretches retries far more than strain alone explains. Nearly
	// all that is late then is only queued, and a retry costs a committee three times the original.
	patientTrips = 40
	// parcelBytes ends a parcel of reports.
	parcelBytes = 64 << 10
	// startPatience is how long a peer that has just started waits for its links.
	startPatience = 3 * time.Second
)

// Outbox is this peer's reports for one epoch.
type Outbox struct {
	*role.View
	holder   *Holder
	byItem   map[evidence.Item]*report
	byDigest map[uint64]*report
	pending  int

	fresh          []*report // sent at once
	backlog        []*report // sent at a pace, newest first: those are the campaigns still running
	retries        []*report // at a pace too, or an overloaded network would be sent ever more
	held           []*report // through a cut; at a pace of their own, oldest first
	waiting        []timer
	called         []timer // in order of due
	pace, heldPace float64
	credit         struct{ backlog, retries, held float64 }
	ticked         time.Duration
	inTouch        bool
	// unanswered counts the reports that time out for a second time.
	unanswered post.Meter[struct{}]

	// testified has the called reports that may still be on their way, and troubled is set if the way may be cut.
	testified []timer
	troubled  bool

	parcels    map[parcelKey][]byte
	placements placements
	unsynced   []logged // oldest first
}

type report struct {
	item     evidence.Item
	evidence []byte
	receipts role.Extent // 0 until it is saved
	sampled  bool
	queued   bool
	tries    uint8
	// placed has a bit for each attempt whose committee has named a bundle with the report in it.
	placed uint8
	// missed has a bit for each attempt that has let the report time out.
	missed uint8
	// changes is each attempt's route's, plus one, when the report last went that way; else 0.
	changes [role.MaxAttempts]uint8
}

// done needs the item's own committee even if a fallback gave the receipts:
// only there are all of the item's holders counted together.
func (r *report) done() bool { return r.receipts != 0 && r.placed&1 != 0 }

// awaits says whether the report's last try went to an attempt's committee, and has had no answer.
func (r *report) awaits(attempt int) bool {
	return r.changes[attempt] != 0 && r.placed&(1<<attempt) == 0
}

type timer struct {
	*report
	due   time.Duration
	tries uint8
}

type parcelKey struct {
	committee, lane int
	kind            parcelKind
	direct          bool // if the lane's end is a neighbour
}

type parcelKind int

const (
	plain     parcelKind = iota
	saved                // the holder has its receipts
	spare                // one of several copies
	spareSoon            // and a call or a listing waits for it
)

func newOutbox(h *Holder, v *role.View) *Outbox {
	return &Outbox{
		View: v, holder: h, ticked: v.Now.Mono, unanswered: post.Meter[struct{}]{PerSecond: dammedPerSecond / 2},
		byItem: map[evidence.Item]*report{}, byDigest: map[uint64]*report{}, parcels: map[parcelKey][]byte{},
		placements: placements{byRoot: map[rootIn]*placement{}, byCommittee: map[int]*probing{}},
	}
}

func (o *Outbox) whole(r *report) evidence.Report {
	return evidence.Report{Item: r.item, Holder: o.Self, Evidence: r.evidence}
}

func (o *Outbox) add(e evidence.Report, queue *[]*report) {
	if o.byItem[e.Item] != nil {
		return
	}
	if !o.Sampled() || o.ticket(e.Item) <= o.BaseCutoff {
		o.sample(o.keep(e.Item, e.Evidence), queue)
	} else if _, called := o.Called(e.Item); called {
		o.takeTurn(e.Item, laterStep)
	} else if !o.Wide() {
		o.keep(e.Item, e.Evidence)
	}
}

func (o *Outbox) keep(item evidence.Item, proof []byte) *report {
	r := &report{item: item, evidence: proof}
	o.byItem[item], o.byDigest[evidence.Short(o.whole(r).Digest())] = r, r
	return r
}

// find returns nil if the item is not held. A wide network never asks for most reports, so they are made only when needed.
func (o *Outbox) find(item evidence.Item) *report {
	if r := o.byItem[item]; r != nil || !o.Sampled() {
		return r
	}
	if proof := o.holder.Evidence(item, o.Epoch); proof != nil {
		return o.keep(item, proof)
	}
	return nil
}

func (o *Outbox) sample(r *report, queue *[]*report) {
	r.sampled, r.queued, *queue = true, true, append(*queue, r)
	o.pending++
}

// Pending returns the number of reports that are sampled and not saved.
func (o *Outbox) Pending() int { return o.pending }

// Tick sends what is due. Once no jury would hear of the epoch, only saved reports are looked after.
func (o *Outbox) Tick(current uint64) {
	elapsed := min(o.Now.Mono-o.ticked, time.Second).Seconds()
	o.ticked = o.Now.Mono
	if o.Suspended() {
		o.held, o.fresh = append(o.held, o.fresh...), nil
		o.heldPace = float64(len(o.held)) / (o.BundleEvery() * 3 / 2).Seconds()
	}
	if !o.InTouch && o.Now.Mono < startPatience || o.Mending() {
		return
	}
	if current <= o.Epoch+uint64(o.Genesis.Hold) {
		o.testifyAgain()
		o.answerCalls()
		o.expire()
		o.sendQueues(elapsed)
	}
	o.probe()
	if len(o.parcels) > 0 {
		for _, key := range slices.SortedFunc(maps.Keys(o.parcels), func(a, b parcelKey) int { return cmp.Compare(a.rank(), b.rank()) }) {
			o.ship(key)
		}
	}
}

func (k parcelKey) rank() int {
	rank := k.committee<<16 | k.lane<<3 | int(k.kind)<<1
	if k.direct {
		rank++
	}
	return rank
}

func (o *Outbox) sendQueues(elapsed float64) {
	for _, r := range o.fresh {
		o.send(r)
	}
	o.fresh = nil
	o.credit.held = min(o.credit.held+elapsed*o.heldPace, float64(len(o.held)))
	for ; o.credit.held > 0; o.credit.held, o.held = o.credit.held-1, o.held[1:] {
		o.send(o.held[0])
	}
	elapsed /= 1 + 4*(o.Strain+o.Queueing()).Seconds()
	o.credit.backlog = min(o.credit.backlog+elapsed*o.pace, o.pace)
	for ; len(o.backlog) > 0 && o.credit.backlog > 0; o.backlog = o.backlog[:len(o.backlog)-1] {
		o.credit.backlog -= float64(min(1, o.send(o.backlog[len(o.backlog)-1])))
	}
	pace := minPerSecond + float64(BacklogShare*len(o.byItem))/o.Genesis.Epoch.Seconds()
	o.credit.retries = min(o.credit.retries+elapsed*pace, 2*pace)
	for ; len(o.retries) > 0 && o.credit.retries > 0; o.retries = o.retries[1:] {
		copies := o.send(o.retries[0])
		if o.Cramped() { // The pace is slower then. Were spare copies charged, what a cut has lost would queue for two epochs.
			copies = min(copies, retryLanes)
		}
		o.credit.retries -= float64(copies)
	}
}

// timeout covers a lazy journey each way, and a bundle's gathering and sealing.
func (o *Outbox) timeout() time.Duration {
	return o.BundleEvery() + 2*time.Second + time.Duration(2*o.Genesis.Hops+1)*time.Duration(post.Lazy)
}

// patience is what an overload adds to a timeout. It has a bound, as a report
// that a liar has dropped needs a second try within two epochs.
func (o *Outbox) patience() time.Duration {
	return min(o.AwaitSyncs(0, patientTrips), o.Genesis.Epoch/2)
}

// expire queues the reports that have waited too long, and gives up the lanes that failed them.
func (o *Outbox) expire() {
	if o.HeldUp(o.timeout()) {
		o.inTouch = o.InTouch
		return
	}
	back := o.InTouch && !o.inTouch && !o.Strained() // What was sent while cut off is lost, and no lane is to blame.
	o.inTouch = o.InTouch
	patience := o.patience()
	expired := func(t timer) bool { // What was sent in an outage is more likely lost than queued.
		return t.due+patience <= o.Now.Mono || t.due <= o.Now.Mono && t.due-o.timeout() < o.RestoredAt && o.Crowded()
	}
	for ; len(o.waiting) > 0 && (back || expired(o.waiting[0])); o.waiting = o.waiting[1:] {
		t := o.waiting[0]
		if t.done() || t.queued || t.tries != t.report.tries {
			continue
		}
		if t.missed&1 != 0 && t.awaits(0) && !back && !o.unanswered.Allow(o.Now.Mono, struct{}{}, 1) {
			o.NoteShortage() // They went on too many lanes for liars to have dropped them.
		}
		if t.receipts == 0 && (back || t.tries == 1 && o.InTouch) {
			o.holder.sighted(o.whole(t.report)) // Its tips may have been lost too.
		}
		if t.receipts == 0 && t.placed|t.missed == 1<<o.Attempts()-1 {
			t.placed, t.missed = 0, t.missed&1 // No committee had a majority, or liars said so. Start again.
		}
		for attempt := range o.Attempts() {
			if t.awaits(attempt) && !back {
				t.missed |= 1 << attempt
				committee := o.Committee(t.item, attempt)
				if r := o.route(committee); r.changes+1 == t.changes[attempt] {
					o.reroute(committee, r, min(len(r.lanes)+2, 6))
				}
			}
		}
		o.retry(t.report)
	}
}

func (o *Outbox) retry(r *report) {
	if !r.queued {
		r.queued, o.retries = true, append(o.retries, r)
	}
}

// send starts a report toward each committee that it still needs, and returns the number of copies.
func (o *Outbox) send(r *report) (copies int) {
	if r.queued = false; r.done() {
		return 0
	}
	if !o.asked(r.item) { // The item has enough without it, and members would turn it away.
		if r.receipts == 0 && r.sampled {
			r.sampled = false
			o.pending--
		}
		return 0
	}
	r.changes = [role.MaxAttempts]uint8{}
	if r.placed&1 == 0 {
		copies = o.sendTo(r, 0)
	}
	for _, attempt := range o.fallbacks(r) {
		copies += o.sendTo(r, attempt)
	}
	if r.tries++; r.tries == 255 {
		r.tries = 128
	}
	o.waiting = append(o.waiting, timer{r, o.Now.Mono + o.timeout(), r.tries})
	o.Counters["reports_sent"] += uint64(copies)
	return copies
}

func (o *Outbox) sendTo(r *report, attempt int) (copies int) {
	committee := o.Committee(r.item, attempt)
	way := o.route(committee)
	lanes, kind := o.lanes(r, attempt, committee, way)
	for _, lane := range lanes {
		o.pack(parcelKey{committee, lane, kind, r.tries > 0}, r)
	}
	for _, lane := range o.spareLanes(r, attempt, committee) {
		if !slices.Contains(lanes, lane) {
			o.pack(parcelKey{committee, lane, spare, true}, r)
			copies++
		}
	}
	r.changes[attempt] = way.changes + 1
	return copies + len(lanes)
}

func (o *Outbox) pack(key parcelKey, r *report) {
	if o.parcels[key] = o.whole(r).Pack(o.parcels[key]); len(o.parcels[key]) >= parcelBytes {
		o.ship(key)
	}
}

func (o *Outbox) ship(key parcelKey) {
	reports := &wire.Reports{Epoch: o.Epoch, Saved: key.kind == saved, Spare: key.kind >= spare, Reports: o.parcels[key]}
	haste := post.Lazy
	if key.kind == spareSoon || o.Hurried() {
		haste = post.Soon
	}
	send := o.Router.Send
	if key.direct {
		send = o.Router.SendDirect
	}
	send(post.ToLane(key.committee), &wire.Message_Reports{Reports: reports}, haste, key.lane)
	delete(o.parcels, key)
}
