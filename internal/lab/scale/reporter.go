package scale

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/holder"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Ticking every reporter ten times a second would be most of a run's cost. One
// ticks when something comes, then briskly while a timer may be running, and seldom otherwise.
const (
	briskTick, briskFor = 300 * time.Millisecond, 20 * time.Second
	slowTick            = 8 * time.Second
)

// reporter is a peer's holder and router, which it gives the post.Links that they need.
type reporter struct {
	*shard
	id        roster.ID
	sightings []sighting
	alarm     time.Duration
	brisk     time.Duration // until when

	// These are lost in a crash.
	own      *role.Kit
	router   *post.Router
	holder   *holder.Holder
	outboxes []*holder.Outbox // of the epochs that are kept
}

type sighting struct {
	evidence.Report
	followed *item // nil for an item that only this peer has
}

func (s *shard) reporter(id roster.ID) *reporter {
	p := &s.w.peers[id]
	if p.reporter == nil {
		p.reporter = &reporter{shard: s, id: id}
	}
	return p.reporter
}

// crash loses the receipts too, which a node would read back from its log.
func (r *reporter) crash() {
	r.holder, r.outboxes = nil, nil
	r.wake(r.now() + outage)
}

// advance starts the holder if need be, and brings it up to date.
func (r *reporter) advance() {
	w, starting := r.w, r.holder == nil
	if starting {
		kit := r.kit
		kit.Self, kit.List = r.id, list.New()
		r.own, r.router, r.holder = &kit, post.NewRouter(r, w.layout, r.id), holder.New(&kit, func(evidence.Report) {})
		for _, s := range r.sightings {
			r.holder.Replay(w.genesis.EpochAt(evidence.Date(s.Evidence)), s.Pack(nil))
		}
	}
	if r.own.Now = w.timeSince(0); len(w.editions) > 0 {
		r.own.EditedAt = w.editions[len(w.editions)-1].at
	}
	next := max(1, w.epochAt(r.now()))
	if n := len(r.outboxes); n > 0 {
		next = r.outboxes[n-1].Epoch + 1
	}
	for ; next <= w.newest; next++ {
		r.outboxes = append(r.outboxes, r.holder.Open(role.NewView(r.own, next, w.juries[next].Beacon, w.layout, r.router)))
	}
	if starting {
		for _, s := range r.sightings {
			r.catchUp(s.followed)
		}
	}
}

func (r *reporter) outbox(epoch uint64) *holder.Outbox {
	if i := slices.IndexFunc(r.outboxes, func(o *holder.Outbox) bool { return o.Epoch == epoch }); i >= 0 {
		return r.outboxes[i]
	}
	return nil
}

func (r *reporter) observe(name evidence.Item, followed *item) {
	r.advance()
	r.holder.Tick(0) // Its clock is right, so it has nothing to date anew.
	stamp := evidence.NewStamp(r.source, 0, r.w.founded.Source, name.Fingerprint(), r.id, r.own.Now.Wall)
	if _, err := r.holder.Observe(r.w.epochAt(r.now()), name, stamp); err != nil {
		r.err = fmt.Errorf("peer %d refused a delivery: %w", r.id, err)
	}
	r.sightings = append(r.sightings, sighting{evidence.Report{Item: name, Holder: r.id, Evidence: stamp}, followed})
	r.catchUp(followed)
	r.wake(r.now())
}

// catchUp gives the reporter an item's entries, which it is not sent until it holds the item.
func (r *reporter) catchUp(it *item) {
	if it == nil {
		return
	}
	for i, entry := range it.entries {
		if at := r.w.reaches(entry.edition, r.id); at > r.now() {
			r.post(at, event{what: entryComes, to: r.id, item: it, index: int32(i)})
		} else {
			r.takeEntry(entry.Entry)
		}
	}
}

// takeEntry does what a peer does with an entry of an edition.
func (r *reporter) takeEntry(e proof.Entry) {
	r.advance()
	r.own.List.Add(list.Entry{Item: e.Item, Count: e.Count, CountedIn: e.CountedIn})
	if o := r.outbox(e.CountedIn); o != nil && o.Call(e.Item, e.Count, e.Cutoff) {
		o.TakeCall(e.Item)
		r.brisk = r.now() + briskFor
		r.wake(r.now())
	}
}

func (r *reporter) takeReply(from roster.ID, encoded []byte) {
	r.advance()
	k, _ := wire.Decode(encoded) // It was read on the way.
	parcel := k.(*wire.Message_Parcel).Parcel
	flow, admitted := r.router.Admit(from, parcel)
	if flow.Direct = !admitted; flow.Direct && from != flow.Origin {
		return
	}
	switch k, _ := wire.Decode(parcel.Message); m := k.(type) {
	case *wire.Message_Receipts:
		if o := r.outbox(m.Receipts.Epoch); o != nil {
			o.TakeReceipts(flow, m.Receipts)
		}
	case *wire.Message_Missing:
		if o := r.outbox(m.Missing.Epoch); o != nil {
			o.TakeMissing(flow, m.Missing)
		}
	}
	r.wake(r.now())
}

// wake has the reporter tick by a time.
func (r *reporter) wake(at time.Duration) {
	if r.alarm == 0 || at < r.alarm {
		r.alarm = at
		r.post(at, event{what: alarmRings, to: r.id})
	}
}

func (r *reporter) tick() {
	if r.now() < r.alarm {
		return // It has ticked since this alarm was set.
	}
	r.advance()
	for _, o := range r.outboxes {
		o.Tick(r.w.epochAt(r.now()))
	}
	r.router.Drain(r.handOver)
	if r.alarm = 0; r.now() < r.brisk {
		r.wake(r.now() + briskTick)
	} else if r.brisk > 0 { // Otherwise it has never had a report to send.
		r.wake(r.now() + slowTick)
	}
}

// handOver gives the peer's own node a parcel that ends where it began.
func (r *reporter) handOver(d post.Delivery) {
	p := &wire.Parcel{RosterVersion: 1, Origin: uint32(r.id), Lane: uint32(d.Flow.Lane), Committee: uint32(r.router.Home.Committee), Message: d.Message}
	r.post(r.now(), event{what: frameComes, to: r.id, from: r.id, bytes: frameOf(&wire.Message_Parcel{Parcel: p})})
}

// Send takes a parcel from the router.
func (r *reporter) Send(to roster.ID, encoded []byte, h post.Haste) {
	k, _ := wire.Decode(encoded) // The router has just made it.
	parcel := k.(*wire.Message_Parcel).Parcel
	if cargoes[parcel.Message[0]] == reports {
		r.brisk = r.now() + briskFor
	}
	r.carry(r.now()+upTo(r.random, time.Duration(h)), r.id, to, parcel, encoded)
}

// Heard is true of liars too, but only of neighbours: its mates, and its seat's in adjacent committees.
func (r *reporter) Heard(id roster.ID) bool {
	l, home := r.w.layout, r.router.Home
	other, _ := l.Place(id)
	linked := other.Committee == home.Committee ||
		l.Toward(home.Committee, other.Committee) == other.Committee && l.At(other.Committee, home.Seat) == id
	return linked && !r.w.peers[id].down
}

// Now returns the monotonic time.
func (r *reporter) Now() time.Duration { return r.now() }
