package ambush

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// withLittleDisk returns an arena of twelve with an hour's window, whose peers plan for one fingerprint a second.
// Their shelves have room for four times that mail, and for one large relay's, for the quarter of an hour that a scene may last.
func withLittleDisk(t *testing.T, changes ...func(*roster.Sizes)) *world {
	t.Parallel()
	changes = append(changes, withAnHour, func(s *roster.Sizes) { s.PlannedMail = 1 })
	w := newWorld(t, setting{}, townRules(12, 10*time.Second, changes...))
	w.shelfBytes, w.liars, w.honest = 16<<20, span(8, 12), span(0, 8)
	w.begin()
	return w
}

// shelved returns the bytes that a peer's shelves take.
func (w *world) shelved(id roster.ID) int {
	queues := w.status(id).Queues
	return queues[slices.IndexFunc(queues, func(q flow.Queue) bool { return q.Name == "shelves" })].Bytes
}

// fillDisks has the liars give their honest mates true claims, as fast as those take them. They go on when it returns, which is once no disk grows fast.
func (w *world) fillDisks() {
	w.mute(w.liars...)
	w.acts = func() {
		for _, liar := range w.liars {
			_, honest := w.split(w.committee(liar))
			if w.tamper(liar, honest[0]).Waiting() > 0 {
				continue
			}
			claims := lo.Times(plane.PageRows, func(int) evidence.Report { return w.report(w.claimAt(w.committee(liar)), liar) })
			w.say(liar, carrying(scene.Shares, w.Period(w.epoch()), claims...), honest...)
		}
	}
	for had := 0; w.shelved(w.honest[0]) > had+had/100; {
		had = w.shelved(w.honest[0])
		w.runEpochs(1)
	}
	w.Logf("after %v a member's shelves take %d of %d bytes", w.elapsed, w.shelved(w.honest[0]), w.shelfBytes)
}

// mailThirtyfold gives some relays an epoch of thirty times the planned mail, all of it within their documented rate.
func (w *world) mailThirtyfold(relays ...roster.ID) (mail []evidence.Item) {
	w.during(w.Genesis.Epoch, func() {
		for _, relay := range relays {
			batch := w.newClaims(int(30 * step.Seconds() * float64(w.Roster.Sizes.PlannedMail)))
			for _, item := range batch {
				w.deliver(item, relay)
			}
			mail = append(mail, batch...)
		}
	})
	return mail
}

// These holders send just what as many liars would, who could make more such items than any disk holds.
func TestAnItemIsListedThoughAllItsHoldersAreCrowdedOutAndDisksAreFull(t *testing.T) {
	w := withLittleDisk(t)
	w.fillDisks()
	item, flooded := w.item(evidence.Claim), w.honest[:w.Roster.Sizes.Need]
	w.runInto(w.epoch()+1, 0)
	for _, relay := range flooded {
		for _, junk := range w.newClaims(300) {
			w.deliver(junk, relay)
		}
	}
	w.deliver(item, flooded...)
	w.wantListed(item, w.honest[7], len(flooded))
}

func TestALargeRelaysReportsAreSavedThoughDisksAreFull(t *testing.T) {
	const relay = 0
	w := withLittleDisk(t)
	w.fillDisks()
	mail := w.mailThirtyfold(relay)
	if w.runEpochs(2); w.status(relay).PendingReports > 0 {
		t.Errorf("%d of the relay's %d reports are not saved", w.status(relay).PendingReports, len(mail))
	}
}

// The liars have taken all the room that a flood can. Quiet relays' mail, and their late mail, must count all the same.
func TestQuietMailCountsThoughLiarsHaveFilledTheDisks(t *testing.T) {
	w := withLittleDisk(t)
	w.fillDisks()
	item, late, asker := w.item(evidence.Claim), w.item(evidence.Claim), w.honest[7]
	w.save(item, w.honest[:4]...)
	w.wantListed(item, asker, 4)
	w.needTally(asker, item, 4)
	w.setApart(w.honest[0])
	w.deliver(late, w.honest[:4]...)
	w.runEpochs(5)
	w.setApart()
	w.wantListed(late, asker, 4)
	if most := lo.Max(lo.Map(w.honest, func(id roster.ID, _ int) int { return w.shelved(id) })); int64(most) > w.shelfBytes {
		t.Errorf("a member's shelves take %d bytes, with a budget of %d", most, w.shelfBytes)
	}
}

// A large relay's mail is saved. Then liars fill the disks, and a version deals every item to another of four committees.
func TestSavedMailOutlastsAVersionThoughDisksAreFull(t *testing.T) {
	const relay, asker = 0, 7
	w := withLittleDisk(t, func(s *roster.Sizes) { s.CommitteeSize = 3 })
	w.liars = lo.Times(w.Layout.Committees(), func(committee int) roster.ID { return slices.Max(lo.Without(w.Layout.Members(committee), asker)) })
	w.honest = w.others(8, w.liars)
	mail := w.mailThirtyfold(relay)
	w.await("the receipts", 2*w.Genesis.Epoch, func() bool { return w.status(relay).PendingReports == 0 })
	w.fillDisks()
	w.acts = nil
	w.LiftAll()
	w.kill(relay)
	w.giveVersion(w.Next(w.epoch()+2, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes }), w.running()...)
	w.runEpochs(10)
	for i := 0; i < len(mail); i += len(mail) / 20 {
		w.needTally(asker, mail[i], 1)
	}
}

// A relay is given all the mail that its rate allows, while nothing can be saved. It must say no before its disk is full, and lose nothing that it took.
func TestARelayRefusesMailBeforeItsBacklogOutgrowsItsDisk(t *testing.T) {
	const relay, asker = 0, 7
	w := withLittleDisk(t)
	w.setApart(relay)
	var first, last evidence.Item
	w.await("a refusal", time.Hour, func() bool {
		batch := w.newClaims(int(params.Tick.Seconds() * 1000))
		err := w.peers[relay].Screen(w.now(relay), batch, 0)
		for _, item := range peer.Spared(err, batch) {
			if _, refused := w.peers[relay].Observe(w.now(relay), item, nil); refused != nil {
				err = refused
			} else {
				first, last = cmp.Or(first, item), item
			}
		}
		if err != nil && !errors.Is(err, peer.ErrOverloaded) {
			t.Fatal(err)
		}
		return err != nil
	})
	if int64(w.shelved(relay)) > w.shelfBytes {
		t.Errorf("its shelves take %d bytes, with a budget of %d", w.shelved(relay), w.shelfBytes)
	}
	w.setApart()
	if !w.within(10*time.Minute, func() bool { return w.status(relay).PendingReports == 0 }) {
		t.Errorf("%d confirmed reports are never saved", w.status(relay).PendingReports)
	}
	w.needTally(asker, first, 1)
	w.needTally(asker, last, 1)
}

// One member among 1,000 keeps its shelves in real files, so that the heap is its own.
// Lying mates give it true claims as fast as it takes them, for every epoch that is open, with the fewest holders that make a proof.
func TestLiarsCannotFillAMembersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	const first, committee, most = 5, 0, 300 << 20
	n := townRules(1000, 5*time.Minute, withAnHour, func(s *roster.Sizes) { s.PlannedMail *= 8 })
	self, mates := n.Layout.At(committee, 0), n.Layout.Members(committee)[1:]
	liars := lo.Filter(n.Roster.IDs(), func(id roster.ID, _ int) bool { return id%3 == 2 })
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, now, log := heap(), clock.Time{Wall: n.Genesis.StartOf(first)}, rulestest.Must(wal.Open(wal.OS(t.TempDir()), n.Genesis.ID()))
	defer log.Close()
	member := rulestest.Must(peer.New(peer.Config{
		Genesis: n.Genesis, Network: n.Network, Rosters: []*roster.Roster{n.Roster}, Keys: []*sig.PrivateKey{n.Key(self)}, Log: log, FirstStart: true,
	}, now))
	for _, mate := range mates {
		member.LinkUp(now, mate)
	}
	var mouths taps
	items := 0
	give := func(mate roster.ID, epoch uint64, reports int, holders func(i int) []roster.ID) {
		var rows []plane.Row
		for len(rows) < reports {
			items++
			item := rulestest.ItemOf(evidence.Claim, items)
			if at := n.Assign(item); at.Home == committee || at.Committee(1) == committee {
				for _, holder := range holders(len(rows)) {
					rows = append(rows, plane.Row{Marks: plane.Shared, Report: n.Report(item, holder, epoch)})
				}
			}
		}
		mouths.tamper(mate, self).Forge(n.Period(epoch), plane.KeptLane, rows...)
	}
	tick := func() {
		now = now.Add(params.Tick)
		mouths.flushTaps(func(from, _ roster.ID, frame []byte) error { return member.Receive(now, from, frame) })
		fx := member.Tick(now)
		for _, f := range fx.Frames {
			_ = wire.Each(f.Bytes, func(m wire.Message) { mouths.tapHeard(self, f.To, &m) })
		}
		if fx.Sync {
			member.Synced(log.Sync())
		}
	}
	need := n.Roster.Sizes.Need
	for turn := range int(11 * time.Minute / params.Tick) {
		for _, mate := range mates[:7] {
			if mouths.tamper(mate, self).Waiting() == 0 {
				give(mate, n.Genesis.EpochAt(now.Wall)-uint64(turn%3), plane.PageRows, func(int) []roster.ID { return liars[items%(len(liars)-need):][:need] })
			}
		}
		tick()
	}
	const honest, reports = 0, 100
	stored := member.Status(now).TalliedReports
	give(mates[8], n.Genesis.EpochAt(now.Wall), reports, func(int) []roster.ID { return []roster.ID{honest} })
	mouths.spoken = mouths.spoken[len(mouths.spoken)-1:]
	for range time.Second / params.Tick {
		tick()
	}
	if more := member.Status(now).TalliedReports - stored; more < reports {
		t.Errorf("it stored %d of an honest holder's %d reports", more, reports)
	}
	mouths = taps{}
	took := heap() - before
	if t.Logf("%d reports take %d MiB", member.Status(now).TalliedReports, took>>20); took > most || stored < 1_000_000 {
		t.Fail()
	}
}

// One relay's copies are far beyond its allowance. The others that a listing needs wait behind a cut for ten epochs.
func TestAReportBeyondItsShareAwaitsThoseThatCameWithIt(t *testing.T) {
	w := withLittleDisk(t)
	w.fillDisks()
	late, asker := w.honest[1:4], w.honest[7]
	mail := w.mailThirtyfold(w.honest[0])
	item := mail[len(mail)-1]
	w.setApart(late...)
	w.deliver(item, late...)
	w.runEpochs(10)
	w.setApart()
	w.wantListed(item, asker, 4)
}
