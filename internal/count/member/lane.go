package member

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// checkBatch is how many reports may wait unchecked. Batches halve the cost of checking.
	checkBatch = 128
	// fullBytes ends a bundle early, so that one more batch leaves it within a frame. Only excerpts get it that far.
	fullBytes = 640 << 10
	// SealTimeout is how long a bundle waits for a majority before its holders hear that there is none.
	SealTimeout = 2500 * time.Millisecond
)

// lane is the reports that have come to this member first.
type lane struct {
	arrived []arrival       // unchecked
	open    []arrival       // checked, for the next bundle
	bytes   int             // of their evidence
	waiting map[uint64]bool // both, by short digest: whether the holder has its receipts
	due     time.Duration
	sealing []*sealing
	// answered has the repeats that have had a majority's receipts. The repeats' quota bounds it.
	answered map[repeat]bool
}

// repeat is a report that came down a flow when the tally already had it. Each flow has its own
// answer, or a liar on a lane could use up the one that the holder then asks for directly.
type repeat struct {
	digest uint64
	flow   post.Flow
}

func (a arrival) repeat() repeat { return repeat{evidence.Short(a.Digest()), a.flow} }

type arrival struct {
	evidence.Report
	flow         post.Flow
	saved, spare bool
}

// sealing is a bundle that is gathering receipts.
type sealing struct {
	bundle   *bundle.Bundle
	ballot   role.Ballot
	flows    map[roster.ID]post.Flow // of the holders that want them
	deadline time.Duration
	sealed   []roster.ID
	repeats  []repeat
}

// usualReportBytes is the least that a report is charged where some have excerpts. A relay with
// 30 times the mean mail then has room for it all, though every copy be signed with 4,096 bits.
const usualReportBytes = 576

// leastCharge returns the bytes that a quota allows for each report, and takes for a short one.
func leastCharge(g *genesis.Genesis) int { return min(usualReportBytes, evidence.LongestReport(g)) }

func (m *Member) charge(r evidence.Report) int { return max(m.leastCharge, r.Size()) }

// laneQuotas bound the bytes of what one member bundles in an epoch, and so what its mates take
// from it. Only reports with true evidence are charged, so nobody can use up another's share.
func laneQuotas(v *role.View) (first, repeats *quota.Quota) {
	held := v.Genesis.Epoch.Seconds() * float64(v.Genesis.Hold)
	most := int(quota.LargestPerSecond*held)/v.Layout.Committees() + 256
	// There are as many lanes' ends as peers, so the mean lane carries the mean relay's sample.
	mean := int(quota.MeanPerSecond * held * v.BaseCutoff.Share())
	peers, each := v.Layout.Roster.Len(), leastCharge(v.Genesis)
	return quota.New((2*most+4*mean+1<<15)*each, most*each, peers), quota.New((2*most+2*mean+1<<13)*each, most*each, peers)
}

// TakeReports takes a holder's reports from the end of a lane.
func (m *Member) TakeReports(f post.Flow, w *wire.Reports) {
	if _, err := m.Disk.Durable(); err != nil {
		return
	}
	reports, err := evidence.Unpack(w.Reports)
	if err != nil {
		m.closeFlow(f)
		return
	}
	// A flood of forgeries should cost one check, not a failed batch.
	if len(reports) > 8 && m.quota.Room(f.Origin) && m.Rules.Check(reports[m.Random.IntN(len(reports))]) != nil {
		m.closeFlow(f)
	}
	for _, r := range reports {
		if _, ours := m.Attempt(r.Item, m.Router.Home.Committee); !ours || r.Holder != f.Origin {
			m.closeFlow(f)
		}
		if m.Router.Closed(f) {
			return
		}
		a, digest := arrival{r, f, w.Saved, w.Spare}, evidence.Short(r.Digest())
		if saved, waiting := m.lane.waiting[digest]; waiting && (!saved || a.saved) || m.quotaFor(a) == nil || m.putsOff(a) {
			continue
		}
		m.lane.waiting[digest] = a.saved
		if len(m.lane.arrived)+len(m.lane.open) == 0 {
			m.lane.due = m.Now.Mono + m.BundleEvery()
		}
		if m.lane.arrived = append(m.lane.arrived, a); len(m.lane.arrived) == checkBatch {
			m.checkArrivals()
		}
	}
}

// quotaFor returns the quota that a report would be charged to, or nil if it is
// not to be bundled. Repeats have their own: liars have few true reports, but can
// send each any number of times. A holder whose receipts are lost twice has other lanes.
func (m *Member) quotaFor(a arrival) *quota.Quota {
	q := m.quota
	if m.Tally.Has(a.Report) {
		if q = m.repeats; a.saved || a.spare || m.lane.answered[a.repeat()] {
			return nil
		}
	}
	if !q.Room(a.Holder) {
		m.Counters["reports_over_quota"]++
		return nil
	}
	return q
}

func (m *Member) closeFlow(f post.Flow) {
	if !m.Router.Closed(f) {
		m.Router.Close(f)
		m.Counters["flows_closed"]++
	}
}

// surplus is how many times enough reports of an item a member keeps, before it wants only lower tickets.
const surplus = 4

// needs says whether a report is within the sample or a call. It is asked as
// late as can be, so that the call has reached this member too.
func (m *Member) needs(a arrival) bool {
	if !m.Sampled() {
		return true
	}
	if _, called := m.Called(a.Item); called && a.saved {
		return true
	}
	// An item may turn hot after its call, and the jury takes seconds to say so.
	enough := float64(surplus*proof.Enough(m.View)) / float64(1+m.Tally.Claims(a.Item))
	if a.Item.Scheme() == evidence.DKIM {
		enough = 1 // Its holders so far may all have borrowed one copy, to keep out the rest.
	}
	ticket := m.Ticket(m.Committee(a.Item, 0), a.Holder)
	if ticket > m.BaseCutoff && ticket.Share() > min(m.Asked(a.Item), enough) {
		m.Counters["reports_unasked"]++
		return false
	}
	return true
}

func (m *Member) checkArrivals() {
	arrived := slices.DeleteFunc(m.lane.arrived, func(a arrival) bool {
		return m.Router.Closed(a.flow) || !m.needs(a) || a.spare && m.Tally.Has(a.Report)
	})
	reports := make([]evidence.Report, len(arrived))
	for i, a := range arrived {
		reports[i] = a.Report
	}
	for i, ok := range m.Rules.CheckEach(reports) {
		if ok {
			m.lane.open = append(m.lane.open, arrived[i])
			m.lane.bytes += len(arrived[i].Evidence)
		} else {
			m.closeFlow(arrived[i].flow)
		}
	}
	m.lane.arrived = nil
	if len(m.lane.open) > bundle.MaxReports-checkBatch || m.lane.bytes > fullBytes {
		m.bundleUp()
	}
}

func (m *Member) tickLane() {
	if m.lane.due <= m.Now.Mono && len(m.lane.arrived)+len(m.lane.open) > 0 {
		m.checkArrivals()
		m.bundleUp()
	}
	m.lane.sealing = slices.DeleteFunc(m.lane.sealing, func(s *sealing) bool {
		signatures := s.ballot.Count(m.View, func(forged role.Signature) {
			place, _ := m.Layout.Place(forged.Signer)
			m.Forged(tally.Source(place.Seat))
		})
		done := signatures != nil || m.AwaitSyncs(s.deadline, 16) <= m.Now.Mono && !m.HeldUp(m.AwaitSyncs(SealTimeout, 16))
		if done {
			m.sendReceipts(s, signatures)
		}
		return done
	})
}

// bundleUp gives the open reports to the committee.
func (m *Member) bundleUp() {
	// Another lane's end may have bundled a report while it waited here.
	var repeats []repeat
	open := slices.DeleteFunc(m.lane.open, func(a arrival) bool {
		q := m.quotaFor(a)
		if q == m.repeats {
			repeats = append(repeats, a.repeat())
		}
		return q == nil || !q.Charge(a.Holder, m.charge(a.Report))
	})
	clear(m.lane.waiting)
	if m.lane.open, m.lane.bytes = nil, 0; len(open) == 0 {
		return
	}
	slices.SortStableFunc(open, func(a, b arrival) int { return cmp.Compare(a.Holder, b.Holder) })
	s := &sealing{flows: map[roster.ID]post.Flow{}, deadline: m.Now.Mono + m.sealTimeout(), repeats: repeats}
	packed := make([]byte, 0, 112*len(open))
	for _, a := range open {
		if packed = a.Pack(packed); !a.saved && m.Receipted(a.Report) {
			s.flows[a.Holder] = a.flow
		}
	}
	b, err := bundle.Parse(packed)
	if err != nil {
		panic(err) // Each report was read from this form, and they are few enough and in order.
	}
	haste := post.Soon
	if m.Wide() {
		haste = post.Now // Until mates have it, they may bundle their own copies.
	}
	m.Router.Tell(&wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: m.Epoch, Reports: packed}}, haste)
	if m.keep(b, tally.Checked, m.Self) {
		m.unsigned = append(m.unsigned, unsigned{b.Root, m.Disk.Appended(), m.Self, m.Now.Mono})
	}
	committee := m.Router.Home.Committee
	s.bundle, s.ballot = b, role.Ballot{
		Domain: bundle.ReceiptDomain, Body: bundle.ReceiptBody(m.Epoch, committee, b.Root), Enough: m.Layout.Majority(committee),
	}
	m.lane.sealing = append(m.lane.sealing, s)
}

// sealTimeout is 0 if too few mates are answering, so that holders turn to a fallback the sooner.
func (m *Member) sealTimeout() time.Duration {
	if !m.hearsMajority() && m.InTouch && !m.Strained() {
		return 0
	}
	return SealTimeout
}

// hearsMajority says whether this member and the mates that are answering make one.
func (m *Member) hearsMajority() bool {
	heard := 1
	for _, mate := range m.Router.Mates {
		if m.Office.Heard(mate) {
			heard++
		}
	}
	return heard >= m.Layout.Majority(m.Router.Home.Committee)
}

// TakeSeal takes a member's receipt for one of our bundles.
func (m *Member) TakeSeal(from roster.ID, w *wire.Seal) {
	place, ok := m.Layout.Place(from)
	if !ok || place.Committee != m.Router.Home.Committee || m.mates[place.Seat].convicted || len(w.Signature) != sig.SignatureSize {
		return
	}
	for _, s := range m.lane.sealing {
		if string(s.bundle.Root[:]) == string(w.Root) && !slices.Contains(s.sealed, from) {
			s.sealed = append(s.sealed, from)
			s.ballot.Add(role.Signature{Signer: from, Bytes: w.Signature})
		}
	}
}

func (m *Member) sendReceipts(s *sealing, signatures []role.Signature) {
	if signatures != nil {
		for _, r := range s.repeats {
			m.lane.answered[r] = true
		}
	}
	packed := role.PackSignatures(signatures)
	for leaf, r := range s.bundle.Inclusions() {
		holder := s.bundle.Holder(leaf)
		if flow, wanted := s.flows[holder]; wanted {
			r.Epoch, r.Committee, r.Signatures = m.Epoch, uint32(m.Router.Home.Committee), packed
			m.Router.Reply(flow, &wire.Message_Receipts{Receipts: r}, post.Lazy)
		}
	}
}
