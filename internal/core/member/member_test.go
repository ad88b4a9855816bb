package member_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

var (
	network = roletest.Network
	// seats has the committee's 19 members. The one that is tested has seat 0.
	seats = network.Layout.Members(roletest.Home)
)

// stage has a member. Package roletest has the shared verbs.
type stage struct {
	roletest.Stage
	m       *member.Member
	batches []*rules.Batch // its own and its mates'
	seals   []rules.Seal   // the same
	own     rules.Seal     // its latest
	summary wire.Message   // its latest
	silent  []int          // the seats that it does not hear
}

func begin() (*stage, transcript.Verbs) {
	s := &stage{}
	return s, s.Begin(seats[0], s, transcript.Verbs{
		"reports": s.reports(wire.Reports), "retries": s.reports(wire.Retries), "share": s.share,
		"batch": s.batch, "seal": s.seal, "sign": s.sign, "ask": s.ask, "announce": s.announce, "inventory": s.inventory,
		"expire": func(c *transcript.Command) { s.m.Expire(uint64(c.Int("before", 0))) },
		"silent": func(c *transcript.Command) { s.silent = c.Ints("seats") },
		"stored": func(c *transcript.Command) { c.Printf("reports: %d", s.m.Stored()) },
	})
}

func TestOnlyASealThatAHolderAwaitsCausesASync(t *testing.T) {
	for _, patient := range []bool{true, false} {
		l := newLarder()
		l.hold(l.fresh(1, 0), 1)
		l.Disk.StartSync(l.Now.Mono)
		l.Disk.EndSync(nil)
		b := rulestest.Must(rules.NewBatch([]evidence.Report{network.Report(l.fresh(1, 0)[0], 1, l.Now.Epoch)}))
		l.m.TakeBatch(l.Now, seats[1], l.Now.Epoch, b, roletest.Verified(b.Reports))
		seal := rules.NewSeal(b)
		seal.Patient = patient
		l.m.TakeSeal(l.Now, seats[1], l.Now.Epoch, rulestest.Must(rules.ReadSeal(seal.Pack())))
		if l.tickWith(0); l.Disk.StartSync(l.Now.Mono) == patient {
			t.Errorf("patient: %v, and so was the start of a sync", patient)
		}
	}
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		_, verbs := begin()
		return verbs
	})
}

func (s *stage) Start() {
	s.m = member.New(s.Seat, s.Disk, s.List, func(uint64) bool { return true }, rand.New(rand.NewPCG(1, 2)), s.Now)
	for _, mate := range seats[1:] {
		s.m.Batches.Follow(mate)
	}
}

func (s *stage) Replay(m wire.Message, ref store.Ref) { s.m.Replay(m, ref) }

func (s *stage) heard(mate roster.ID) bool {
	return s.Now.Connected && !slices.Contains(s.silent, slices.Index(seats, mate))
}

func (s *stage) Tick() (lines []string) {
	out := s.m.Tick(s.Now, s.heard)
	for _, g := range out.Grown {
		lines = append(lines, fmt.Sprintf("to the prover: item %d has grown in epoch %d", roletest.Number(g.Item), g.Epoch))
	}
	var toMates roletest.Groups
	for _, m := range out.Messages {
		switch seat := slices.Index(seats, m.To); m.Kind {
		case wire.Share, wire.Batch:
			reports := rulestest.Must(evidence.Unpack(m.Body))
			toMates.Add(fmt.Sprintf("%v: %s; to seats", m.Kind, roletest.Describe(reports)), seat)
			if m.Kind == wire.Batch {
				s.batches = append(s.batches, rulestest.Must(rules.NewBatch(reports)))
			}
		case wire.Seal:
			s.own = rulestest.Must(rules.ReadSeal(m.Body))
			s.seals = append(s.seals, s.own)
			toMates.Add(fmt.Sprintf("seal: %s; to seats", s.describe(s.own)), seat)
		case wire.Signature:
			i := slices.IndexFunc(s.seals, func(seal rules.Seal) bool { return seal.Root == [32]byte(m.Body) })
			toMates.Add(fmt.Sprintf("signature on %s; to seat", s.describe(s.seals[i])), seat)
		case wire.Fetch:
			toMates.Add("fetch from seat", seat)
		case wire.Receipt:
			r := rulestest.Must(network.VerifyReceipt(rulestest.Must(rules.ReadReceipt(m.Epoch, m.Body)))).Receipt()
			lines = append(lines, fmt.Sprintf("receipt: to holder %d, with %d signatures on %d of its reports", m.To, len(r.Signatures), len(r.Digests)))
		case wire.Copies:
			lines = append(lines, fmt.Sprintf("copies: %s; to the item's home", roletest.Describe(rulestest.Must(evidence.Unpack(m.Body)))))
		case wire.Summary:
			s.summary = m
		}
	}
	return append(lines, toMates.Lines(transcript.List)...)
}

func (s *stage) describe(seal rules.Seal) string {
	var batches []string
	for _, root := range seal.Batches() {
		i := slices.IndexFunc(s.batches, func(b *rules.Batch) bool { return b.Root == [32]byte(root) })
		batches = append(batches, roletest.Describe(s.batches[i].Reports))
	}
	return strings.Join(batches, " and ")
}

// seal comes from seat=N. It names a batch for each of ITEMS, with the reports of holders=LIST.
func (s *stage) seal(c *transcript.Command) {
	var batches []*rules.Batch
	for _, item := range c.Ints("1") {
		batches = append(batches, rulestest.Must(rules.NewBatch(roletest.Reports(c, roletest.Item(item), s.Epoch(c)))))
	}
	s.batches, s.seals = append(s.batches, batches...), append(s.seals, rules.NewSeal(batches...))
	s.m.TakeSeal(s.Now, seats[c.Int("seat", 0)], s.Epoch(c), rules.NewSeal(batches...))
}

// named returns the reports of ITEM holders=LIST, dated in this epoch or in epoch=N.
func (s *stage) named(c *transcript.Command) []evidence.Report {
	return roletest.Reports(c, roletest.Item(c.Int("1", 0)), s.Epoch(c))
}

// reports come down the member's path, each from its holder.
func (s *stage) reports(kind wire.Kind) func(*transcript.Command) {
	return func(c *transcript.Command) {
		for _, r := range s.named(c) {
			came := wire.Message{Kind: kind}.Along(0, r.Holder, s.Seat.Self)
			s.m.TakeReports(s.Now, r.Holder, came, roletest.Verified([]evidence.Report{r}))
		}
	}
}

func (s *stage) share(c *transcript.Command) {
	s.m.TakeShare(s.Now, roletest.Verified(s.named(c)))
}

// batch comes from seat=N.
func (s *stage) batch(c *transcript.Command) {
	b := rulestest.Must(rules.NewBatch(s.named(c)))
	s.batches = append(s.batches, b)
	s.m.TakeBatch(s.Now, seats[c.Int("seat", 0)], s.Epoch(c), b, roletest.Verified(b.Reports))
}

// announce has seat=N say that it has a batch.
func (s *stage) announce(c *transcript.Command) {
	name := member.NameOf(rulestest.Must(rules.NewBatch(s.named(c))))
	s.m.Batches.Handle(s.Now.Mono, seats[c.Int("seat", 0)], gossip.Names(wire.Announce, gossip.Batches, network.Period(s.Epoch(c)), []gossip.ID{name}))
}

// inventory has seats=LIST answer the member's last summary, as mates that have caught up or are "unsure".
func (s *stage) inventory(c *transcript.Command) {
	mate := gossip.NewSet(gossip.Batches, wire.Batch, 1, nil, nil)
	mate.Complete = c.Word("1") != "unsure"
	for _, seat := range c.Ints("seats") {
		s.m.Batches.Handle(s.Now.Mono, seats[seat], mate.Handle(s.Now.Mono, s.Seat.Self, s.summary)[0])
	}
}

// sign brings the signatures of seats=LIST on the member's latest seal, true or "forged".
func (s *stage) sign(c *transcript.Command) {
	for _, seat := range c.Ints("seats") {
		signature := network.Sign(seats[seat], roletest.FirstEpoch, &rules.Batch{Root: s.own.Root}).Bytes
		if c.Word("1") == "forged" {
			signature[0] ^= 1
		}
		for _, liar := range s.m.TakeSignature(seats[seat], slices.Concat(s.own.Root[:], signature)) {
			c.Printf("seat %d is a liar", slices.Index(seats, liar))
		}
	}
}

// ask ITEM brings a question down the member's path, or from the mate at the end of path=N. Two ticks follow,
// between which the mates that it hears answer its roll.
func (s *stage) ask(c *transcript.Command) {
	q, asker := inquiry.Question{Nonce: 7, Item: roletest.Item(c.Int("1", 0))}, network.Layout.At(0, 0)
	question := wire.Message{Kind: wire.Question, Period: network.Period(s.Epoch(c)), Body: q.Pack()}
	s.Now.Time = s.Now.Add(time.Millisecond)
	sent, _ := s.m.TakeQuestion(s.Now, flow.Sender{Link: asker}, question.Along(c.Int("path", 0), asker, s.Seat.Self))
	mate := gossip.NewSet(gossip.Batches, wire.Batch, 1, nil, nil)
	for _, m := range s.m.Tick(s.Now, s.heard).Messages {
		if m.Kind == wire.Roll && s.heard(m.To) {
			s.m.Batches.Handle(s.Now.Mono, m.To, mate.Handle(s.Now.Mono, s.Seat.Self, m)[0])
		}
	}
	count, reports, passed := "no count", "", ""
	for _, m := range append(sent, s.m.Tick(s.Now, s.heard).Messages...) {
		if m.Kind == wire.Question {
			passed = "; passes the question to its mates"
		}
		if m.Kind != wire.Answer {
			continue
		}
		a := rulestest.Must(inquiry.ReadAnswer(m.Body))
		if network.SignedBy(rules.Signature{Member: m.Origin, Bytes: a.Signature}, rules.TallyDomain, rules.TallyBody(q.Nonce, m.Period, a.Count, q.Item)) {
			count = fmt.Sprint("signs a count of ", a.Count)
		}
		if len(a.Reports) > 0 && network.CheckCounted(m.Epoch, a.Reports) == nil {
			reports = "; shows " + roletest.Describe(a.Reports)
		}
	}
	c.Printf("%s%s%s", count, reports, passed)
}

func TestAMateCannotFillTheDisk(t *testing.T) {
	s, _ := begin()
	var items []evidence.Item
	for n := 0; len(items) < rules.MaxBatchReports; n++ {
		if item := rulestest.Item(n); network.Assign(item).Home == roletest.Home {
			items = append(items, item)
		}
	}
	takes := func(mate roster.ID, n int) bool {
		before := s.Disk.Appended()
		var reports []evidence.Report
		for _, item := range items {
			reports = append(reports, network.Report(item, roster.ID(n), roletest.FirstEpoch))
		}
		s.m.TakeBatch(s.Now, mate, roletest.FirstEpoch, rulestest.Must(rules.NewBatch(reports)), roletest.Verified(reports))
		return s.Disk.Appended() > before
	}
	taken := 0
	for takes(seats[1], taken) {
		if taken++; taken == network.Roster.Len() {
			t.Fatalf("it has stored %d full batches from one mate", taken)
		}
	}
	if taken == 0 || !takes(seats[2], taken) {
		t.Errorf("after %d batches from one mate, another's is refused", taken)
	}
}

func TestAFloodOnOneLinkDelaysNoOtherReport(t *testing.T) {
	s, _ := begin()
	bring := func(r evidence.Report) {
		s.m.TakeReports(s.Now, r.Holder, wire.Message{Kind: wire.Reports}.Along(0, r.Holder, s.Seat.Self), roletest.Verified([]evidence.Report{r}))
	}
	dropped := func() bool {
		return slices.ContainsFunc(s.m.Queues(), func(q flow.Queue) bool { return q.Name == "to_batch" && q.Dropped > 0 })
	}
	for n := 0; !dropped(); n++ {
		if item := rulestest.Item(n); network.Assign(item).Home == roletest.Home {
			bring(network.Report(item, 1, roletest.FirstEpoch))
		}
	}
	bring(network.Report(roletest.Item(1), 2, roletest.FirstEpoch))
	s.Now.Time = s.Now.Add(params.BatchEvery(rulestest.Epoch))
	s.Tick()
	if first := s.batches[0].Reports; first[len(first)-1].Holder != 2 {
		t.Error("the quiet holder's report is not in the first batch")
	}
}

// Every other holder floods until the member refuses it. A relay with 30 times the planned mail comes last,
// and liars send each of its reports to all the fallbacks too.
func TestAFullMemberStillStoresALargeRelaysReports(t *testing.T) {
	s, _ := begin()
	sizes, n := network.Roster.Sizes, 0
	const home, fallback = 0, 1
	bring := func(holder roster.ID, count, choice int) (stored int) {
		var reports []evidence.Report
		for ; len(reports) < count; n++ {
			if item := rulestest.Item(n); network.Assign(item).Committee(choice) == roletest.Home {
				reports = append(reports, network.Report(item, holder, roletest.FirstEpoch))
			}
		}
		before := s.m.Stored()
		s.m.TakeShare(s.Now, roletest.Verified(reports))
		return s.m.Stored() - before
	}
	mean := sizes.PlannedMail * int(network.Genesis.Epoch.Seconds()) / network.Layout.Committees()
	bound := 4 * params.FloodFactor * mean * network.Roster.Len()
	for liar := range roster.ID(network.Roster.Len() / 3) {
		for bring(1+liar, rules.MaxBatchReports, home) > 0 {
			if s.m.Stored() > bound {
				t.Fatalf("it has stored over %d reports of one epoch", bound)
			}
		}
	}
	for range 30 {
		bring(0, rules.Fallbacks*mean, fallback)
		if stored := bring(0, mean, home); stored != mean {
			t.Fatalf("it stored %d of the relay's %d", stored, mean)
		}
	}
}

// The member cannot tell these holders from relays whose rooms a spammer has used up.
func TestGuestsMakeUpWhatAListingNeedsAndNoMore(t *testing.T) {
	if guests := guestsBesideOne(t, 0); 1+guests != network.Roster.Sizes.Need {
		t.Errorf("one report made room for %d more", guests)
	}
}

func TestCrowdedOutHoldersAreCountedTogetherThoughMemoryIsTight(t *testing.T) {
	if stored := 1 + guestsBesideOne(t, params.TightBytes); stored != network.Roster.Sizes.Need {
		t.Errorf("of 5 holders, %d are stored", stored)
	}
}

// guestsBesideOne returns how many of four holders without room a full member takes beside one that has room.
func guestsBesideOne(t *testing.T, storedBytes int) int {
	s, _ := begin()
	n := 0
	next := func() evidence.Item {
		for n++; network.Assign(rulestest.Item(n)).Home != roletest.Home; n++ {
		}
		return rulestest.Item(n)
	}
	share := func(reports ...evidence.Report) (stored int) {
		before := s.m.Stored()
		s.m.TakeShare(s.Now, roletest.Verified(reports))
		return s.m.Stored() - before
	}
	const liars = 4
	for full := false; !full; {
		full = true
		for liar := range roster.ID(liars) {
			full = share(network.Report(next(), liar, roletest.FirstEpoch)) == 0 && full
		}
	}
	s.Now.StoredBytes = storedBytes
	s.m.Tick(s.Now, func(roster.ID) bool { return true })
	reports := network.Reports(next(), liars+1, roletest.FirstEpoch)
	if share(reports[:liars]...) != 0 || share(reports[liars]) != 1 {
		t.Fatal("setting up: only the last holder should have room")
	}
	return share(reports[:liars]...) + share(reports[:liars]...)
}

// A round may still be on its way as an epoch closes, and must not have its holder name all that epoch's reports.
func TestSumsAreComparedUntilTheirEpochCloses(t *testing.T) {
	const holder = 1
	l := newLarder()
	l.hold(l.fresh(1, 0), holder)
	probe := wire.Message{Kind: wire.Probe, Period: network.Period(l.Now.Epoch), Body: rules.Sums{Ages: 1, ByAge: [3]uint16{1}}.Pack()}
	for age := uint64(1); age <= rules.Retain; age++ {
		l.m.Expire(l.Now.Epoch + age - (rules.Retain + rules.Hold - 1))
		answers, _ := l.m.TakeProbe(l.Now, probe.Along(0, holder, l.Seat.Self))
		if differs := len(answers) > 0 && rules.ReadMissing(answers[0].Body).Ages.Has(0); differs != (age <= rules.Window) {
			t.Errorf("%d epochs later, it says that a wrong sum differs: %v", age, differs)
		}
	}
}
