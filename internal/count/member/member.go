// Package member is a peer's work in its committee for one epoch.
//
// It gathers the reports that come down its lane into bundles for its mates,
// keeps theirs, and signs a bundle only once it is synced. A member checks all
// that it bundles, so a false report convicts the mate that bundled it, and the
// others need only check a few. After a start it fetches the bundles that it
// lacks before it signs or answers anything.
package member

import (
	"hash/maphash"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// spotCheckEvery is how many of a mate's reports go by for each one that is checked.
	spotCheckEvery = 256
	// fetchedLanes is how many lanes' quotas one mate can supply while we catch up.
	fetchedLanes = 4
	// syncPatience lets a bundle share a sync that something else asks for.
	syncPatience = 500 * time.Millisecond
)

// Member holds a committee's reports for an epoch.
type Member struct {
	*role.View
	Tally *tally.Tally
	// Grew is told of each report that gives its item another holder, with how many it may have.
	Grew func(r evidence.Report, holders int)

	// before is the epoch's that this one inherits from, and after the one's that inherits from this.
	before, after *Member

	lane     lane
	dam      dam
	quota    *quota.Quota
	repeats  *quota.Quota
	bundles  map[uint64]stored // by short root
	seed     maphash.Seed      // of their sums
	order    []pull.ID
	unsigned []unsigned
	passing  []passing
	mates    []mate // by seat
	pull     *pull.Queue
	recovery pull.Recovery
	record   record

	leastCharge int
}

type stored struct {
	id pull.ID
	at role.Extent
	// sum shows damage, for far less than working out the root again.
	sum uint64
}

// unsigned is a bundle that waits for the disk.
type unsigned struct {
	root  [32]byte
	mark  role.Mark
	by    roster.ID
	since time.Duration
}

type mate struct {
	vouched, fetched intake
	convicted        bool
	offeredAll       bool
}

// intake is what has been taken from a mate. Bundles are counted too: each
// costs a signature, and a place in what is offered to a mate that catches up.
type intake struct{ bytes, bundles int }

// laneBytes returns the most that an honest member bundles in an epoch, as it is charged. Each quota's last report may overdraw it.
func (m *Member) laneBytes() int {
	return m.quota.Total() + m.repeats.Total() + 2*(evidence.LongestReport(m.Genesis)-m.leastCharge)
}

// laneBundles bounds the bundles that an honest member makes for one epoch, in all the time that it keeps it.
func (m *Member) laneBundles() int {
	kept := time.Duration(m.Genesis.Retain+2) * m.Genesis.Epoch
	return int(kept/m.BundleEvery()) + m.laneBytes()/min((bundle.MaxReports-checkBatch)*m.leastCharge, fullBytes)
}

// New starts an epoch's work. A peer that was there when it began has missed nothing.
func New(v *role.View, wasThere bool) *Member {
	m := &Member{
		View: v, seed: maphash.MakeSeed(), Grew: func(evidence.Report, int) {}, lane: lane{waiting: map[uint64]bool{}, answered: map[repeat]bool{}},
		bundles: map[uint64]stored{}, mates: make([]mate, v.Layout.Lanes()), leastCharge: leastCharge(v.Genesis), dam: newDam(),
	}
	m.quota, m.repeats = laneQuotas(v)
	m.Tally = tally.New(v, m)
	m.pull = pull.New(v, pull.Config{
		Topic: wire.Topic_TOPIC_BUNDLES, Timeout: time.Second, Has: m.has, Load: m.load,
		MaxOffers: (1 + fetchedLanes/3) * v.Layout.Lanes() * m.laneBundles(), // A third may have fed it junk.
	})
	if m.recovery = pull.Begin(v.Now.Mono); wasThere {
		m.recovery = pull.Done()
	}
	m.record = record{complete: wasThere, stocks: make([]stock, len(m.mates)), askedAt: v.Now.Mono}
	return m
}

// Inherit counts here the reports that the epoch before bequeaths, those still to come included.
func (m *Member) Inherit(before *Member) {
	m.before, before.after = before, m
	m.Tally.Inherit(before.Tally)
}

// Close lets go of the epochs on either side.
func (m *Member) Close() {
	if m.before != nil {
		m.before.after = nil
	}
	if m.after != nil {
		m.after.before = nil
		m.after.Tally.Inherit(nil)
	}
}

// Ready says whether the member has fetched what it can of its own epoch, and may give receipts.
func (m *Member) Ready() bool { return m.recovery.Finished() && !m.Tally.Spoiled() }

// Whole says whether it is Ready with all that counts in the epoch, and may hand over reports.
func (m *Member) Whole() bool { return m.Ready() && (m.before == nil || m.before.Ready()) }

// quietAt is when the last reports have come that are looked up here, and their counts have been proved.
func (m *Member) quietAt() time.Time {
	end := m.Start().Add(m.Genesis.Epoch + 4*m.BundleEvery())
	if m.after != nil {
		return end.Add(m.Genesis.Epoch)
	}
	return end
}

// Tick does what is due.
func (m *Member) Tick() {
	if m.Tally.Spoiled() {
		m.recount()
	}
	if m.Ready() && m.Now.Wall.After(m.quietAt()) {
		m.Tally.Freeze()
	}
	if m.Ready() && m.Mending() {
		m.pull.Serve() // A mate that catches up asks only once, and would then answer without what was saved.
	} else {
		m.pull.Tick()
	}
	m.passOn()
	if !m.Ready() && !m.pull.Lacks(len(m.Router.Mates)/2, 0) {
		// Mates are all that it catches up with. Its seal may be needed though most of its other neighbours are silent.
		m.recovery.Step(m.Now.Mono, m.InTouch || m.hearsMajority(), m.behind)
	}
	m.tickRecord()
	if m.Ready() {
		m.sign()
	}
	m.tickLane()
}

// TakeBundle keeps a bundle from a mate.
func (m *Member) TakeBundle(from roster.ID, w *wire.Bundle) error {
	if !m.Router.IsMate(from) {
		return nil
	}
	place, _ := m.Layout.Place(from)
	sender := &m.mates[place.Seat]
	if sender.convicted {
		return nil
	}
	b, err := bundle.Parse(w.Reports)
	if err != nil {
		m.Forged(tally.Source(place.Seat))
		return err
	}
	source, taken, lanes := tally.Source(place.Seat), &sender.vouched, 1
	if w.Asked {
		if !m.pull.Asked(pull.ID(b.Root[:]), from) {
			return nil
		}
		source, taken, lanes = tally.Unvouched, &sender.fetched, fetchedLanes
	}
	taken.bytes += m.chargeAll(b)
	taken.bundles++
	if taken.bytes > lanes*m.laneBytes() || taken.bundles > lanes*m.laneBundles() {
		m.Counters["bundles_over_quota"]++
		return nil
	}
	if !m.spotCheck(b) {
		m.Forged(source)
		return nil
	}
	if m.keep(b, source, from) && !w.Asked {
		m.unsigned = append(m.unsigned, unsigned{b.Root, m.Disk.Appended(), from, m.Now.Mono})
	}
	return nil
}

// chargeAll allows for a liar that pads a bundle's numbers.
func (m *Member) chargeAll(b *bundle.Bundle) (bytes int) {
	for _, r := range b.Reports {
		bytes += m.charge(r)
	}
	return max(bytes, len(b.Packed))
}

// spotCheck picks in secret, so that a forger is caught after a handful.
// Every holder must exist, so that no item has more than the roster.
func (m *Member) spotCheck(b *bundle.Bundle) bool {
	if slices.ContainsFunc(b.Reports, func(r evidence.Report) bool { return !m.Rules.Possible(r) }) {
		return false
	}
	var sample []evidence.Report
	for i := m.Random.IntN(spotCheckEvery); i < len(b.Reports); i += 1 + m.Random.IntN(2*spotCheckEvery) {
		sample = append(sample, b.Reports[i])
	}
	return !slices.Contains(m.Rules.CheckEach(sample), false)
}

// keep logs and counts a bundle, and says whether it is in the log.
func (m *Member) keep(b *bundle.Bundle, source tally.Source, from roster.ID) bool {
	id := pull.ID(b.Root[:])
	wanted, backlog := m.pull.Got(id, from)
	if wanted {
		m.recovery.Progress(m.Now.Mono)
	}
	if have, ok := m.bundles[evidence.Short(b.Root)]; ok {
		return have.id == id
	}
	at, ok := m.Disk.Append(m.Epoch, &wire.Record_Bundle{Bundle: &wire.Bundle{Reports: b.Packed}})
	if !ok {
		return false
	}
	if news := m.index(b, at, source); from != m.Self && !backlog && m.worthPassing(b, news, source) {
		m.passing = append(m.passing, passing{id, m.Now.Mono})
	}
	return true
}

// Replay counts a bundle that is in the log.
func (m *Member) Replay(w *wire.Bundle, at role.Extent) {
	if b, err := bundle.Parse(w.Reports); err == nil {
		m.index(b, at, tally.Unvouched)
	}
}

// index returns how many of the bundle's reports are new here.
func (m *Member) index(b *bundle.Bundle, at role.Extent, source tally.Source) int {
	id := pull.ID(b.Root[:])
	m.bundles[evidence.Short(b.Root)], m.order = stored{id, at, maphash.Bytes(m.seed, b.Packed)}, append(m.order, id)
	return m.count(b, at, source)
}

func (m *Member) count(b *bundle.Bundle, at role.Extent, source tally.Source) (news int) {
	base, start := at.Offset()+int64(at.Len()-len(b.Packed)), 0
	for i, r := range b.Reports {
		if holders := m.Tally.Add(r, b.Digests[i], role.NewExtent(base+int64(start), b.Ends[i]-start), source); holders > 0 {
			news++
			m.gauge(r, source)
			m.Grew(r, holders)
			if m.after != nil && m.Bequeaths(r.Evidence) && m.after.Tally.Names(r.Item) {
				m.after.Grew(r, m.after.Tally.Claims(r.Item))
			}
		}
		start = b.Ends[i]
	}
	return news
}

// sign gives receipts for the bundles that have become durable.
func (m *Member) sign() {
	for len(m.unsigned) > 0 {
		u := m.unsigned[0]
		durable, err := m.Disk.Durable()
		if err != nil {
			m.unsigned = nil
			return
		}
		if durable < u.mark {
			if m.Now.Mono-u.since >= syncPatience {
				m.Disk.Want(u.mark)
			}
			return
		}
		m.unsigned = m.unsigned[1:]
		seal := &wire.Seal{Epoch: m.Epoch, Root: u.root[:]}
		seal.Signature = m.Sign(bundle.ReceiptDomain, bundle.ReceiptBody(m.Epoch, m.Router.Home.Committee, u.root))
		m.Counters["receipts_signed"]++
		if u.by == m.Self {
			m.TakeSeal(m.Self, seal)
		} else {
			m.Office.Send(u.by, wire.Encode(&wire.Message_Seal{Seal: seal}), post.Soon)
		}
	}
}

// Forged stops listening to a mate that vouched for a false report.
func (m *Member) Forged(by tally.Source) {
	m.Counters["forged_reports"]++
	if int(by) < len(m.mates) && !m.mates[by].convicted {
		m.mates[by].convicted = true
		m.Counters["mates_convicted"]++
	}
}
