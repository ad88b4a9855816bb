package ambush

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A town is the network of the TestBugS tests: any number of real peers, with the default sizes and only the links
// that they ask for. Peers can be killed, paused and restarted. A test makes liars of some through tap and say.
type town struct {
	*testing.T
	*rulestest.Network
	peers   []*townPeer
	elapsed time.Duration
	items   int
	layouts map[*roster.Roster]*overlay.Layout
	// tap sees each message on its way, and says whether it arrives.
	tap func(from, to roster.ID, m wire.Message) bool
	// acts is called before each tick.
	acts func()
	// parted says whether there can be no link between two peers. After a change, call relink.
	parted func(a, b roster.ID) bool
}

type townPeer struct {
	*peer.Peer
	id           roster.ID
	key          *sig.PrivateKey
	log          *rulestest.Log
	rosters      []*roster.Roster
	past         func(version uint64) *roster.Roster
	starts       byte
	started      time.Duration
	ahead        time.Duration // how far its wall clock is from the truth
	tickEvery    time.Duration // if its machine is slow
	down, paused bool
	dials, up    map[roster.ID]bool
	unread       []townFrame
	tallies      []peer.Tally
}

type townFrame struct {
	from  roster.ID
	bytes []byte
}

// townRules is rulestest.New with any length of epoch.
func townRules(peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *rulestest.Network {
	sizes := roster.DefaultSizes(peers, 0, 0)
	for _, change := range changes {
		change(&sizes)
	}
	g := &genesis.Genesis{Start: rulestest.Start, Epoch: epoch, Policy: genesis.Policy{Schemes: []string{"stamp", "claim"}}}
	founded := rulestest.Must(founding.NewWith(sigtest.Backend{}, rand.NewChaCha8([32]byte{}), g, sizes, peers, nil))
	net := sig.NewNetworkWith(founded.Genesis.ID(), sigtest.Backend{})
	return &rulestest.Network{Version: rules.New(founded.Genesis, net, founded.Roster), Founded: founded}
}

// newTown returns once every peer is current.
func newTown(t *testing.T, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *town {
	t.Parallel()
	w := emptyTown(t, peers, epoch, changes...)
	w.restart(w.Roster.IDs()...)
	w.await("the start", 10*time.Second, func() bool { return !slices.ContainsFunc(w.Roster.IDs(), w.stale) })
	w.run(2 * time.Second)
	return w
}

// add starts the peer with the next id.
func (w *town) add(key *sig.PrivateKey, rosters ...*roster.Roster) roster.ID {
	id := roster.ID(len(w.peers))
	w.peers = append(w.peers, &townPeer{id: id, key: key, log: &rulestest.Log{}, rosters: rosters})
	w.restart(id)
	return id
}

// kill stops peers, which lose what they had not synced.
func (w *town) kill(ids ...roster.ID) {
	for _, id := range ids {
		p := w.peers[id]
		p.log.Crash()
		p.down, p.dials, p.up, p.unread = true, nil, map[roster.ID]bool{}, nil
	}
	w.relink()
}

func (w *town) restart(ids ...roster.ID) {
	w.kill(ids...)
	for _, id := range ids {
		p := w.peers[id]
		p.down, p.started, p.starts = false, w.elapsed, p.starts+1
		p.Peer = rulestest.Must(peer.New(peer.Config{
			Genesis: w.Genesis, Network: w.Version.Network, Rosters: p.rosters, Keys: []*sig.PrivateKey{p.key},
			Log: p.log, FirstStart: p.starts == 1, Seed: [32]byte{byte(id), p.starts}, Layout: w.layoutOf, Past: p.past,
		}, w.now(id)))
	}
}

// wipe restarts peers with empty disks.
func (w *town) wipe(ids ...roster.ID) {
	for _, id := range ids {
		w.peers[id].log = &rulestest.Log{}
	}
	w.restart(ids...)
}

// pause stops or resumes peers. Their links stay up, so a pause should be under the 3 s after which a silent one is closed.
func (w *town) pause(paused bool, ids ...roster.ID) {
	for _, id := range ids {
		w.peers[id].paused = paused
	}
}

func (w *town) layoutOf(network [32]byte, r *roster.Roster) *overlay.Layout {
	if w.layouts[r] == nil {
		w.layouts[r] = overlay.New(network, r)
	}
	return w.layouts[r]
}

// relink gives a link to each pair that let each other in, if one of them dials.
func (w *town) relink() {
	for _, a := range w.peers {
		for _, b := range w.peers {
			aDials, aAdmits := a.dials[b.id]
			bDials, bAdmits := b.dials[a.id]
			switch up := aAdmits && bAdmits && (aDials || bDials) && !w.parted(a.id, b.id) && !w.parted(b.id, a.id); {
			case up && !a.up[b.id]:
				a.LinkUp(w.now(a.id), b.id)
				a.up[b.id] = true
			case !up && a.up[b.id]:
				a.LinkDown(w.now(a.id), b.id)
				a.up[b.id] = false
			}
		}
	}
}

func (w *town) wall() time.Time { return w.Genesis.Start.Add(w.elapsed) }

func (w *town) epoch() uint64 { return w.Genesis.EpochAt(w.wall()) }

func (w *town) now(id roster.ID) clock.Time {
	return clock.Time{Wall: w.wall().Add(w.peers[id].ahead), Mono: w.elapsed - w.peers[id].started}
}

func (w *town) stale(id roster.ID) bool { return w.peers[id].Standing().Stale(w.now(id)) != "" }

func (w *town) status(id roster.ID) peer.Status { return w.peers[id].Status(w.now(id)) }

// tick has each running peer read its links and act, and then carries what they sent. A sync takes no time.
func (w *town) tick() {
	w.acts()
	w.elapsed += peer.TickEvery
	sent, relink := make([][]peer.Frame, len(w.peers)), false
	for id, p := range w.peers {
		if p.down || p.paused || p.tickEvery > 0 && w.elapsed%p.tickEvery != 0 {
			continue
		}
		for _, f := range p.unread {
			if p.up[f.from] {
				_ = p.Receive(w.now(p.id), f.from, f.bytes)
			}
		}
		fx := p.Tick(w.now(p.id))
		p.unread, p.rosters, p.tallies = nil, append(p.rosters, fx.Rosters...), append(p.tallies, fx.Tallies...)
		if sent[id] = fx.Frames; fx.Sync {
			p.log.Sync()
			p.Synced(nil)
		}
		if fx.Links != nil {
			p.dials, relink = map[roster.ID]bool{}, true
			for _, n := range fx.Links.Neighbours {
				p.dials[n.ID] = len(n.Addresses) > 0
			}
		}
	}
	for from, frames := range sent {
		for _, f := range frames {
			var passed []byte
			_ = wire.Each(f.Bytes, func(m wire.Message) {
				if w.tap(roster.ID(from), f.To, m) {
					passed = m.AppendTo(passed)
				}
			})
			w.peers[f.To].unread = append(w.peers[f.To].unread, townFrame{roster.ID(from), passed})
		}
	}
	if relink {
		w.relink()
	}
}

// say gives a neighbour a message from a liar.
func (w *town) say(liar, to roster.ID, m wire.Message) {
	w.peers[to].unread = append(w.peers[to].unread, townFrame{liar, m.AppendTo(nil)})
}

// within says whether something comes to hold in a span of time.
func (w *town) within(span time.Duration, holds func() bool) bool {
	for end := w.elapsed + span; !holds(); w.tick() {
		if w.elapsed >= end {
			return false
		}
	}
	return true
}

func (w *town) run(span time.Duration) { w.within(span, func() bool { return false }) }

// await is for setting a scene. It stops the test if that fails.
func (w *town) await(what string, limit time.Duration, holds func() bool) {
	w.Helper()
	if !w.within(limit, holds) {
		w.Fatalf("setting up: waited %v for %s", limit, what)
	}
}

// item returns a new claim with the given home.
func (w *town) item(home int) evidence.Item {
	for {
		w.items++
		if item := rulestest.ItemOf(evidence.Claim, w.items); w.Assign(item).Home == home {
			return item
		}
	}
}

func (w *town) deliver(item evidence.Item, holders ...roster.ID) {
	w.Helper()
	for _, id := range holders {
		if _, err := w.peers[id].Observe(w.now(id), item, nil); err != nil {
			w.Fatal(err)
		}
	}
}

func (w *town) saved(item evidence.Item, holder roster.ID) bool {
	r, _ := w.peers[holder].Report(item, w.epoch())
	return r.State == peer.Saved
}

// save delivers an item, and waits until each holder calls its report saved.
func (w *town) save(item evidence.Item, holders ...roster.ID) {
	w.Helper()
	w.deliver(item, holders...)
	for _, id := range holders {
		w.await(fmt.Sprintf("peer %d's report to be saved", id), 20*time.Second, func() bool { return w.saved(item, id) })
	}
}

// ask starts a question.
func (w *town) ask(asker roster.ID, item evidence.Item, epoch uint64) {
	w.Helper()
	if w.stale(asker) {
		w.Fatalf("setting up: the asker, peer %d, is stale", asker)
	}
	w.peers[asker].tallies = nil
	rulestest.Must(w.peers[asker].AskTally(w.now(asker), item, epoch))
}

// answer waits for the end of a question.
func (w *town) answer(asker roster.ID) peer.Tally {
	w.await("the tally", 10*time.Second, func() bool { return len(w.peers[asker].tallies) > 0 })
	return w.peers[asker].tallies[0]
}

func (w *town) tally(asker roster.ID, item evidence.Item, epoch uint64) peer.Tally {
	w.Helper()
	w.ask(asker, item, epoch)
	return w.answer(asker)
}

func townHolders(t peer.Tally) (ids []roster.ID) {
	for _, r := range t.Reports {
		ids = append(ids, r.Holder)
	}
	return ids
}

// wantListed gives an item the two epochs of promise 1.
func (w *town) wantListed(item evidence.Item, at roster.ID, holders int) {
	w.Helper()
	listed := func() bool { _, listed := w.peers[at].List().Lookup(item); return listed }
	if !w.within(2*w.Genesis.Epoch, listed) {
		w.Errorf("promise 1: an item with %d honest, running holders is not listed after two epochs (need is %d; stale: %v)",
			holders, w.Roster.Sizes.Need, w.stale(at))
	}
}

// wantHolder holds a tally to promise 3.
func (w *town) wantHolder(asker roster.ID, item evidence.Item, epoch uint64, holder roster.ID) {
	w.Helper()
	if got := townHolders(w.tally(asker, item, epoch)); !slices.Contains(got, holder) {
		w.Errorf("promise 3: peer %d's report was saved, and the holders of epoch %d are %v", holder, epoch, got)
	}
}

// others returns so many peers that are not in any of some groups.
func (w *town) others(count int, groups ...[]roster.ID) []roster.ID {
	taken := slices.Concat(groups...)
	return slices.DeleteFunc(slices.Clone(w.Roster.IDs()), func(id roster.ID) bool { return slices.Contains(taken, id) })[:count]
}

// wantAThirdAtMost checks that a test has no more liars than the promises allow.
func (w *town) wantAThirdAtMost(liars []roster.ID) {
	w.Helper()
	distinct := len(slices.Compact(slices.Sorted(slices.Values(liars))))
	if w.Logf("%d of %d peers lie", distinct, w.Roster.Len()); 3*distinct > w.Roster.Len() {
		w.Fatal("setting up: that is over a third")
	}
}

// bury has liars lose all that names an item, and every probe. Where they are a majority of
// its home they give each holder a receipt, as the attack `bury` does. In all else they are honest.
func (w *town) bury(item evidence.Item, liars []roster.ID) {
	w.Helper()
	w.wantAThirdAtMost(liars)
	home, tap := w.Assign(item).Home, w.tap
	crew := slices.DeleteFunc(slices.Sorted(slices.Values(w.Layout.Members(home))), func(id roster.ID) bool { return !slices.Contains(liars, id) })
	w.tap = func(from, to roster.ID, m wire.Message) bool {
		switch passes := tap(from, to, m); {
		case !passes || !slices.Contains(liars, to):
			return passes
		case m.Kind == wire.Probe || m.Kind == wire.Missing:
			return false
		case !isReports(m) && m.Kind != wire.Share && m.Kind != wire.Batch:
			return true
		}
		reports := rulestest.Must(evidence.Unpack(m.Body))
		i := slices.IndexFunc(reports, func(r evidence.Report) bool { return r.Item == item })
		if end, _ := w.Layout.Place(m.To); i >= 0 && m.Routed && m.Kind != wire.Copies && end.Committee == home && len(crew) >= w.Layout.Majority(home) {
			b := rulestest.Must(rules.NewBatch(reports[i : i+1]))
			receipt := rules.Receipt{Epoch: m.Epoch, Committee: home, Inclusion: b.Inclusions()[0]}
			for _, id := range crew[:w.Layout.Majority(home)] {
				receipt.Signatures = append(receipt.Signatures, w.Sign(id, m.Epoch, b))
			}
			w.say(to, from, wire.Message{Kind: wire.Receipt, Period: m.Period, Body: receipt.Pack()}.Along(m.Path, m.To, m.Origin))
		}
		return i < 0
	}
}

// strangers returns the seats of a committee whose members are not a peer's neighbours.
func (w *town) strangers(id roster.ID, committee int) (seats []int) {
	for seat, member := range w.Layout.Members(committee) {
		if !slices.Contains(w.Layout.Neighbours(id), member) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// seated returns the members of a committee that serve some seats, and the rest.
func (w *town) seated(committee int, seats []int) (those, rest []roster.ID) {
	for seat, id := range w.Layout.Members(committee) {
		if slices.Contains(seats, seat) {
			those = append(those, id)
		} else {
			rest = append(rest, id)
		}
	}
	return those, rest
}

// signedCount returns a member's answer to a question, with any count.
func (w *town) signedCount(member roster.ID, question wire.Message, count int) wire.Message {
	a := inquiry.Answer{Question: rulestest.Must(inquiry.ReadQuestion(question.Body)), Count: count}
	a.Signature = w.Version.Network.Sign(w.Key(member), rules.TallyDomain, rules.TallyBody(a.Nonce, question.Period, count, a.Item))
	return wire.Message{Kind: wire.Answer, Period: question.Period, Body: a.Pack()}.Along(question.Path, member, question.Origin)
}

// miscount has liars answer every question with one count, and no reports. They must be the asker's neighbours.
func (w *town) miscount(liars []roster.ID, count int) {
	w.Helper()
	w.wantAThirdAtMost(liars)
	tap := w.tap
	w.tap = func(from, to roster.ID, m wire.Message) bool {
		if m.Kind != wire.Question || !slices.Contains(liars, to) {
			return tap(from, to, m)
		}
		w.say(to, m.Origin, w.signedCount(to, m, count))
		return false
	}
}

// withhold has liars offer and serve no batches, and say that they have caught up, as the attack `vouch` does.
func (w *town) withhold(liars []roster.ID) {
	tap := w.tap
	w.tap = func(from, to roster.ID, m wire.Message) bool {
		withheld := m.Kind == wire.Batch || m.Kind == wire.Announce && gossip.TopicOf(m) == gossip.Batches
		return tap(from, to, m) && !(withheld && slices.Contains(liars, from))
	}
}

// townCounts returns the counts that members other than liars signed.
func townCounts(t peer.Tally, liars []roster.ID) (counts []int) {
	for _, signed := range t.Tallies {
		if !slices.Contains(liars, signed.Member) {
			counts = append(counts, signed.Count)
		}
	}
	return counts
}

// townNames says whether a message of reports has one of an item.
func townNames(m wire.Message, item evidence.Item) bool {
	return isReports(m) && bytes.Contains(m.Body, []byte(item))
}

// silence loses every message between some pairs of peers, as a cut does before anyone has noticed it.
func (w *town) silence(apart func(a, b roster.ID) bool) {
	tap := w.tap
	w.tap = func(from, to roster.ID, m wire.Message) bool { return !apart(from, to) && tap(from, to, m) }
}

// loneReporter runs peer 0's real reporter, with so many new items a second, in a network too large to run.
// So many of its neighbours are flapping: they are not heard for one second in four.
// arrives sees each report that it sends to a committee, and says whether that committee takes it. If so, a receipt comes at once.
// It also sees each question of a round, with no item, and says whether that is answered.
func loneReporter(w *rulestest.Network, perSecond int, span time.Duration, flapping int, arrives func(at time.Duration, item evidence.Item, committee int) bool, changes ...func(*role.Moment)) {
	const holder = 0
	seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, holder), Self: holder, Key: w.Key(holder)}
	disk := store.New(&rulestest.Log{})
	r := reporter.New(seat, disk, list.New(), rand.New(rand.NewPCG(1, 1)))
	for at, items := peer.TickEvery, 0; at < span; at += peer.TickEvery {
		now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
		now.Epoch = w.Genesis.EpochAt(now.Wall)
		for _, change := range changes {
			change(&now)
		}
		heard := func(id roster.ID) bool {
			return at%(4*time.Second) >= time.Second || !slices.Contains(seat.Router.Neighbours[:flapping], id)
		}
		for ; items < int(at.Seconds()*float64(perSecond)); items++ {
			r.TakeOwn(w.ReportAt(rulestest.Item(items), holder, now.Wall))
		}
		for _, m := range r.Tick(now, func(m wire.Message) bool { return heard(seat.Router.Next(m, heard)) }) {
			end, _ := w.Layout.Place(m.To)
			if _, isSums := rules.ReadSums(m.Body); m.Kind == wire.Probe && isSums && !m.Detoured && arrives(at, "", end.Committee) {
				agreed := wire.Message{Kind: wire.Missing, Period: m.Period, Body: rules.Differences(0).Pack()}
				r.TakeMissing(agreed.Along(m.Path, m.To, holder))
			}
			if m.Path != seat.Router.Place.Seat { // Every try takes this path.
				continue
			}
			for _, report := range unpack(m) {
				if arrives(at, report.Item, end.Committee) && m.Kind != wire.Copies {
					batched := []evidence.Report{report}
					if choice, _ := w.Assign(report.Item).Choice(end.Committee); choice == 1 {
						batched = append(batched, report) // The twin pledges it, or its receipt would be declined.
					}
					b := rulestest.Must(rules.NewBatch(batched))
					receipt := w.Receipts(b, m.Epoch, end.Committee, w.Layout.Majority(end.Committee))[0]
					r.TakeReceipt(rulestest.Must(w.VerifyReceipt(receipt)))
				}
			}
		}
		if disk.StartSync(at) {
			disk.EndSync(nil)
			r.Synced()
		}
	}
}

// emptyTown is one whose founders have yet to start.
func emptyTown(t *testing.T, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *town {
	w := &town{
		T: t, Network: townRules(peers, epoch, changes...), layouts: map[*roster.Roster]*overlay.Layout{},
		tap: func(roster.ID, roster.ID, wire.Message) bool { return true }, acts: func() {},
		parted: func(roster.ID, roster.ID) bool { return false },
	}
	for _, id := range w.Roster.IDs() {
		w.peers = append(w.peers, &townPeer{id: id, key: w.Key(id), log: &rulestest.Log{}, rosters: []*roster.Roster{w.Roster}, down: true})
	}
	return w
}
