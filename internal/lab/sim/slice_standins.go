package sim

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// standIns is a model of all the peers that do not run. They keep up their links to those that do, carry
// messages along paths, and spread updates. As holders they are in slice_holders.go, as provers in slice_campaigns.go, and as witnesses in slice_heads.go.
//
// Those that lie drop all updates, and whatever concerns a buried item.
type standIns struct {
	*slice
	process *process // owns all their ends, and has their one inbox
	ends    []*standInEnd
	endOf   map[[2]roster.ID]*standInEnd // by the stand-in and its neighbour
	// busyUntil is, by peer and class, when it will have carried all that it has been given.
	busyUntil [][]time.Duration

	// updates is what every honest stand-in has, and news its names in the order of their coming.
	disk    *store.Disk
	updates *gossip.Set
	news    []wire.Message
	seen    map[[32]byte]bool
	listed  map[evidence.Item]int

	// unnamed is what their next head will name.
	unnamed []rules.Name
	panels  *rules.Panels
	// awaiting has the stand-ins' reports that have no receipt, and batched those that a stand-in will give one for.
	awaiting map[[32]byte]*sentReport
	batched  map[[32]byte]bool
	offered  map[evidence.Item]*wire.Message // proofs
	// dockets has, by jury, the entries that running peers await from stand-ins, and heard the highest counts of those.
	dockets map[int][]rules.Entry
	heard   map[evidence.Item]int
	keepers
}

type standInEnd struct {
	*end
	links     *route.Links // has just this one
	announced int          // of the news
	sessions
}

// standInBacklog is the most bytes that a stand-in keeps waiting on a link. A node keeps more, which the simulator could not hold.
const standInBacklog = 256 << 10

func newStandIns(s *slice) *standIns {
	r := &standIns{
		slice: s, process: &process{world: s.world}, endOf: map[[2]roster.ID]*standInEnd{}, disk: store.New(new(scratchLog)),
		seen: map[[32]byte]bool{}, listed: map[evidence.Item]int{}, awaiting: map[[32]byte]*sentReport{}, batched: map[[32]byte]bool{},
		offered: map[evidence.Item]*wire.Message{}, panels: rules.NewPanels(s.rules), keepers: newKeepers(),
		dockets: map[int][]rules.Entry{}, heard: map[evidence.Item]int{},
	}
	r.busyUntil = slices.Collect(slices.Chunk(make([]time.Duration, s.Nodes*len(params.Classes)), len(params.Classes)))
	r.updates = gossip.NewSet(gossip.Updates, wire.Update, 0, r.disk, func(wire.Period) bool { return true })
	r.updates.Complete = true
	return r
}

// accept answers a running peer that dials a stand-in.
func (r *standIns) accept(p *process, to *node) {
	if !r.reaches(p.node, to) || !r.reaches(to, p.node) {
		return
	}
	near, far := p.connect(to, r.process)
	e, pair := &standInEnd{end: far, links: route.NewLinks(), announced: len(r.news)}, [2]roster.ID{to.id, p.node.id}
	if earlier := r.endOf[pair]; earlier != nil {
		earlier.drop()
	}
	p.toward[to.id].newest, r.endOf[pair], r.ends = near, e, append(r.ends, e)
	e.links.Up(p.node.id)
	e.post(wire.Message{Kind: wire.Summary, Body: []byte{byte(gossip.Updates), 0}}) // So that it is sent announcements.
	r.beginStreams(e)
}

func (e *standInEnd) post(m wire.Message) {
	if e != nil && (e.unread < standInBacklog || !m.Routed) {
		e.links.Send(e.far.id, m)
	}
}

// tick is one tick of every stand-in.
func (r *standIns) tick() {
	due := r.process.inbox
	r.process.inbox, r.process.tickedAt = nil, r.now
	for _, a := range due {
		switch {
		case a.at > r.now:
			r.process.expect(a)
		case a.kind == link.Down:
			a.to.drop()
		case a.kind == link.Frame && !a.to.closed:
			r.receive(r.endOf[[2]roster.ID{a.to.near.id, a.to.far.id}], a.frame)
		}
	}
	r.ends = slices.DeleteFunc(r.ends, func(e *standInEnd) bool { return e.closed })
	now, says := clock.Time{Wall: r.wall(), Mono: r.now}, r.rules.Period(r.epoch())
	for _, e := range r.ends {
		for ; e.announced < len(r.news) && !e.near.liar; e.announced++ {
			e.post(r.news[e.announced])
		}
		r.tendStreams(e)
		e.retransmit()
		e.links.Flush(now, says, func(_ roster.ID, frame []byte) { e.send(frame) })
	}
}

func (r *standIns) receive(e *standInEnd, frame []byte) {
	e.other.unread -= len(frame)
	_ = wire.Each(frame, func(m wire.Message) { // A liar's frame may be malformed.
		switch {
		case m.Kind == wire.Heartbeat:
			_ = e.links.Hear(r.now, e.far.id, m)
		case m.Kind == wire.Update:
			r.takeUpdate(m)
		case m.Routed && (!e.far.liar || r.isTrue(m)):
			r.carry(m, e.near.id)
		case gossip.TopicOf(m) == gossip.Updates && (m.Kind == wire.Summary || m.Kind == wire.Fetch && !e.near.liar):
			for _, reply := range r.updates.Handle(r.now, e.far.id, m) {
				if !e.near.liar || reply.Kind == wire.Inventory {
					e.post(reply)
				}
			}
		case !m.Routed:
			r.takeFromStream(e, m)
		}
	})
}

// isTrue says whether an honest peer would carry a routed message.
func (r *standIns) isTrue(m wire.Message) bool {
	switch m.Kind {
	case wire.Proof, wire.Recount:
		proof, err := r.rules.ReadProof(m)
		return err == nil && r.rules.VerifyProofs(proof)[0].Valid()
	}
	return r.hasNoForgery(m)
}

// way appends the peers on a path from one committee to another.
func (r *standIns) way(hops []roster.ID, from, to, path int) []roster.ID {
	for hops = append(hops, r.rules.Layout.At(from, path)); from != to; {
		from = r.rules.Layout.Toward(from, to)
		hops = append(hops, r.rules.Layout.At(from, path))
	}
	return hops
}

// carry takes a routed message from a stand-in on its way to the next peer that runs, or else to its end.
func (r *standIns) carry(m wire.Message, at roster.ID) {
	var room [12]roster.ID
	hops := route.Way(room[:0], r.rules.Layout, m)
	buried, delay := r.isBuried(m), time.Duration(0)
	for i := slices.Index(hops, at); i >= 0; i++ {
		n := r.nodes[hops[i]]
		wait, kept := r.queue(n.id, m)
		if delay += wait; !kept || n.dark || n.liar && buried {
			return
		}
		if n.id == m.To {
			r.after(delay, func() { r.arrive(m) })
			return
		}
		next := r.nodes[hops[i+1]]
		if !next.standIn {
			r.after(delay, func() { r.endOf[[2]roster.ID{n.id, next.id}].post(m) })
			return
		}
		delay += r.hop(n, next, m.Lazy)
	}
}

// hop returns the time from one stand-in's tick to the next one's.
func (r *standIns) hop(from, to *node, lazy bool) time.Duration {
	delay := r.latency(from, to) + r.stall(from, to) + r.between(0, params.Tick)
	if lazy {
		delay += r.between(0, params.Heartbeat)
	}
	return delay
}

// queue holds a stand-in to the work and the queue that a node has for a message's class, though in the order of coming.
func (r *standIns) queue(id roster.ID, m wire.Message) (wait time.Duration, kept bool) {
	const burst = 2 * time.Second
	kind := carriedAs(m.Kind)
	class := slices.IndexFunc(params.Classes, func(c params.Class) bool { return slices.Contains(c.Kinds, kind) })
	if class < 0 {
		return 0, false
	}
	perByte := params.PathByteWork * time.Second / params.Classes[class].PerSecond
	busyUntil := &r.busyUntil[id][class]
	wait = max(0, *busyUntil-r.now)
	if wait > times(params.Classes[class].QueueBytes, perByte) {
		return 0, false
	}
	*busyUntil = max(*busyUntil, r.now-burst) + times(len(m.Body), perByte)
	return wait, true
}

// arrive gives a message to the stand-in that it is for.
func (r *standIns) arrive(m wire.Message) {
	switch m.Kind {
	case wire.Receipt:
		if receipt, err := rules.ReadReceipt(m.Epoch, m.Body); err == nil {
			r.takeReceipt(receipt)
		}
	case wire.Offer, wire.Proof, wire.Recount:
		r.judgeAsStandIn(m)
	case wire.Request:
		if proof := r.offered[evidence.ReadItem(wire.NewReader(m.Body))]; proof != nil {
			r.carry(proof.Along(m.Path, m.To, m.Origin), m.To)
		}
	default:
		r.arriveToCount(m)
	}
}

// sendReceipt has a majority of a stand-in's committee sign for a batch of one holder's.
func (r *standIns) sendReceipt(came wire.Message, batch *rules.Batch) {
	committee := r.committeeOf(came.To)
	receipt := rules.Receipt{Epoch: came.Epoch, Committee: committee, Inclusion: batch.Inclusions()[0]}
	signers := r.rules.Layout.Members(committee)[:r.rules.Layout.Majority(committee)]
	for _, id := range slices.Sorted(slices.Values(signers)) {
		signature := r.signer.Sign(r.founded.Keys[id], rules.ReceiptDomain, rules.ReceiptBody(came.Period, committee, batch.Root))
		receipt.Signatures = append(receipt.Signatures, rules.Signature{Member: id, Bytes: signature})
	}
	m := wire.Message{Kind: wire.Receipt, Period: came.Period, Body: receipt.Pack()}
	r.carry(m.Along(came.Path, came.To, came.Origin), came.To)
}

// takeUpdate spreads an update of the jury that runs. Each other jury is taken to be as busy as that one, and soon makes one as long.
func (r *standIns) takeUpdate(m wire.Message) {
	u, err := rules.ReadUpdate(m)
	if err != nil || u.Jury != 0 || u.Epoch > r.epoch()+1 || r.seen[u.Digest()] {
		return
	}
	juries := r.juriesOf(u.Epoch)
	if _, err := r.rules.VerifyUpdate(juries[0], u); err != nil {
		return
	}
	r.seen[u.Digest()] = true
	r.spread(u)
	for _, jury := range juries[1:] {
		later := r.between(0, params.Beat(len(juries)))
		r.after(later, func() { r.spread(r.imitate(u.Proposal, jury, later)) })
	}
}

// imitate makes up the entries of another jury, but for those that running peers await.
func (r *standIns) imitate(p rules.Proposal, jury *rules.Jury, later time.Duration) rules.Update {
	p.Jury, p.Time, p.Entries = jury.Index, p.Time.Add(later).Truncate(time.Millisecond), slices.Clone(p.Entries)
	for i := range p.Entries {
		p.Entries[i].Item = r.newItem(plain)
	}
	if len(p.Entries) > 0 {
		due, later := lo.FilterReject(r.dockets[jury.Index], func(e rules.Entry, i int) bool { return e.CountedIn <= p.Epoch && i < rules.MaxEntries })
		p.Entries, r.dockets[jury.Index] = append(due, p.Entries[min(len(due), len(p.Entries)):]...), later
	}
	digest, votes := p.Digest(), map[int][]byte{}
	for rank, id := range jury.Jurors[:jury.Majority()] {
		votes[rank] = r.signer.Vote(r.founded.Keys[id], rules.VoteDomain, digest[:])
	}
	certificate, _ := r.rules.Certify(jury, votes)
	return rules.Update{Proposal: p, Certificate: certificate}
}

// spread pushes an update down the paths from its root to the committees that run. A second later all honest stand-ins have it.
func (r *standIns) spread(u rules.Update) {
	m, name := u.Message(), feed.NameOf(u.Digest())
	root := r.rules.Root(r.panels.Of(u.Epoch, u.Jury), u.Proposal)
	for _, to := range r.running {
		place, _ := r.rules.Layout.Place(to.id)
		hops := r.way(nil, root, place.Committee, place.Seat)
		senders := hops[:len(hops)-1]
		if len(senders) == 0 || slices.ContainsFunc(senders, func(id roster.ID) bool { return r.nodes[id].liar || r.nodes[id].dark }) {
			continue
		}
		var delay time.Duration
		for i := 1; i < len(senders); i++ {
			if r.nodes[senders[i-1]].standIn {
				delay += r.hop(r.nodes[senders[i-1]], r.nodes[senders[i]], false)
			}
		}
		last := senders[len(senders)-1]
		r.after(delay, func() { r.endOf[[2]roster.ID{last, to.id}].post(m) })
	}
	r.after(time.Second, func() {
		body, _ := r.disk.Append(m)
		r.updates.Add(u.Period, name, body)
		announcement := gossip.Names(wire.Announce, gossip.Updates, u.Period, []gossip.ID{name})
		announcement.Lazy = true
		r.news = append(r.news, announcement)
		if len(u.Entries) > 0 {
			r.unnamed = append(r.unnamed, u.Name())
		}
		for _, e := range u.Entries {
			r.listed[e.Item] = max(r.listed[e.Item], e.Count)
		}
	})
}

// scratchLog is a log that is never synced, replayed or dropped.
type scratchLog struct {
	store.Log
	bytes []byte
}

func (l *scratchLog) Append(_ uint64, record []byte) (int64, error) {
	l.bytes = append(l.bytes, record...)
	return int64(len(l.bytes) - len(record)), nil
}

func (l *scratchLog) Read(_ uint64, offset int64, into []byte) error {
	copy(into, l.bytes[offset:])
	return nil
}
