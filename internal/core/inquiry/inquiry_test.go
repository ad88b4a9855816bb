package inquiry_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

var (
	network = roletest.Network
	item    = roletest.Item(1)
)

// stage has a peer that asks about item 1. Package roletest has the shared verbs.
type stage struct {
	roletest.Stage
	inquiries inquiry.Inquiries
	nonce     uint64 // of the latest question
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		s := &stage{}
		return s.Begin(0, s, transcript.Verbs{"answer": s.answer, "fallbacks": func(c *transcript.Command) {
			s.hearFallbacks(network, c.Ints("1")...)
		}, "ask": func(c *transcript.Command) {
			c.Printf("%d questions go out", len(s.ask()))
		}})
	})
}

func (s *stage) Start() {}

func (s *stage) Tick() (lines []string) {
	for _, t := range s.inquiries.Tick(s.Now) {
		count := "no count"
		if t.Majority {
			count = fmt.Sprint("count ", t.Count)
		}
		lines = append(lines, fmt.Sprintf("%s, from %d of %d members; reports: %s", count, len(t.Tallies), len(t.Committee), roletest.Describe(t.Reports)))
	}
	return lines
}

func (s *stage) ask() []wire.Message {
	s.nonce++
	return s.inquiries.Ask(s.Now, inquiry.Question{Nonce: s.nonce, Item: item}, s.Now.Epoch, []role.Seat{s.Seat}, func(roster.ID) bool { return true })
}

// answer SEATS brings their signed count=N, and the reports of holders=LIST. They are of the
// item's home, or of fallback=N. forged=count or forged=report makes that part false.
func (s *stage) answer(c *transcript.Command) {
	for _, seat := range c.Ints("1") {
		member := network.Layout.At(network.Assign(item).Committee(c.Int("fallback", 0)), seat)
		a := inquiry.Answer{Question: inquiry.Question{Nonce: s.nonce, Item: item}, Count: c.Int("count", 0), Reports: roletest.Reports(c, item, s.Epoch(c))}
		a.Signature = network.Network.Sign(network.Key(member), rules.TallyDomain, rules.TallyBody(s.nonce, network.Period(s.Now.Epoch), a.Count, item))
		switch c.Word("forged") {
		case "count":
			a.Count++
		case "report":
			a.Reports[0] = rulestest.Forged(a.Reports[0])
		}
		m := wire.Message{Kind: wire.Answer, Period: network.Period(s.Now.Epoch), Body: a.Pack()}.Along(seat, member, s.Seat.Self)
		if _, honest := s.inquiries.TakeAnswer(s.Now, network.Version, m); !honest {
			c.Printf("seat %d's answer is false", seat)
		}
	}
}

// hearFallbacks has all members of some fallbacks say that they have no report.
func (s *stage) hearFallbacks(n *rulestest.Network, choices ...int) {
	m := wire.Message{Kind: wire.Answer, Period: n.Period(s.Now.Epoch), Body: inquiry.Answer{Question: inquiry.Question{Nonce: s.nonce, Item: item}}.Pack()}
	for _, choice := range choices {
		for seat, member := range n.Layout.Members(n.Assign(item).Committee(choice)) {
			s.inquiries.TakeAnswer(s.Now, n.Version, m.Along(seat, member, 0))
		}
	}
}

func TestOnlySoManyQuestionsAreOpen(t *testing.T) {
	s := &stage{}
	s.Begin(0, s, transcript.Verbs{})
	for open := range params.MaxQuestions + 1 {
		if refused := s.ask() == nil; refused != (open == params.MaxQuestions) {
			t.Fatalf("with %d open, refused is %v", open, refused)
		}
	}
}

// bring has a member of the item's home under a version answer the latest question.
func (s *stage) bring(n *rulestest.Network, seat, count int, reports ...evidence.Report) (checked int, honest bool) {
	member, period := n.Layout.At(n.Assign(item).Home, seat), n.Period(s.Now.Epoch)
	a := inquiry.Answer{Question: inquiry.Question{Nonce: s.nonce, Item: item}, Count: count, Reports: reports}
	a.Signature = n.Network.Sign(n.Key(member), rules.TallyDomain, rules.TallyBody(s.nonce, period, count, item))
	verified, honest := s.inquiries.TakeAnswer(s.Now, n.Version, wire.Message{Kind: wire.Answer, Period: period, Body: a.Pack()}.Along(seat, member, 0))
	return len(verified), honest
}

// asking returns a stage whose peer has asked under some versions.
func asking(versions ...*rulestest.Network) *stage {
	s := &stage{nonce: 1}
	s.Begin(0, s, transcript.Verbs{})
	var seats []role.Seat
	for _, n := range versions {
		seats = append(seats, role.Seat{Rules: n.Version, Router: route.NewRouter(n.Layout, 0)})
	}
	s.inquiries.Ask(s.Now, inquiry.Question{Nonce: s.nonce, Item: item}, s.Now.Epoch, seats, func(roster.ID) bool { return true })
	return s
}

func (s *stage) result() inquiry.Tally {
	s.Now.Time = s.Now.Add(params.QuestionLife)
	return s.inquiries.Tick(s.Now)[0]
}

func TestRepeatsAndForgeriesInAnAnswerCostLittle(t *testing.T) {
	s := asking(network)
	true1, true2 := network.Report(item, 1, s.Now.Epoch), network.Report(item, 2, s.Now.Epoch)
	for seat, r := range []evidence.Report{true1, rulestest.Forged(true2)} {
		if checked, honest := s.bring(network, seat, 1, slices.Repeat([]evidence.Report{r}, 1000)...); checked > 16 || honest != (seat == 0) {
			t.Errorf("answer %d: %d reports were verified, and it passed: %v", seat, checked, honest)
		}
	}
}

// Nine members in ten have 9,000 reports, and the rest say that they have a million.
func TestATallyThatAnswersCannotCarrySaysSo(t *testing.T) {
	const holders = 9000
	large := rulestest.New(10_000)
	s := asking(large)
	s.hearFallbacks(large, 1, 2, 3, 4, 5)
	reports := large.Reports(item, params.MaxAnswerReports, s.Now.Epoch)
	for seat := range large.Layout.Size(large.Assign(item).Home) {
		if seat%10 == 0 {
			s.bring(large, seat, 1_000_000)
		} else {
			s.bring(large, seat, holders, reports...)
		}
	}
	if got := s.result(); !got.CutShort || !got.Majority || got.Count != holders || len(got.Reports) != len(reports) {
		t.Errorf("the count is %d, of %d reports; cut short: %v; by a majority: %v", got.Count, len(got.Reports), got.CutShort, got.Majority)
	}
}

// The version before is asked too, and under it a thief's stamps are still true.
func TestARetiredSourceAddsNoHolder(t *testing.T) {
	for retired, want := range map[bool]int{false: 3, true: 0} {
		next := network.Next(roletest.FirstEpoch, func(d *roster.Draft) {
			if retired {
				d.ChangePolicy(network.Genesis).Sources = []sig.PublicKey{{}, sig.FromSeed([32]byte{1}).Public()}
			}
		})
		s := asking(next, network)
		if _, honest := s.bring(network, 0, 3, network.Reports(item, 3, s.Now.Epoch)...); !honest {
			t.Error("a true answer under the old version is taken for a lie")
		}
		if got := s.result(); len(got.Reports) != want {
			t.Errorf("retired is %v, and the tally has %d holders", retired, len(got.Reports))
		}
	}
}

func FuzzQuestionsAndAnswers(f *testing.F) {
	f.Add(inquiry.Question{Nonce: 1, Item: item}.Pack())
	f.Add(inquiry.Answer{Question: inquiry.Question{Nonce: 1, Item: item}, Count: 2, Signature: []byte("signature"), Reports: network.Reports(item, 2, 1)}.Pack())
	f.Fuzz(func(t *testing.T, body []byte) {
		if q, err := inquiry.ReadQuestion(body); err == nil && !bytes.Equal(q.Pack(), body) {
			t.Errorf("the question %x is written again as %x", body, q.Pack())
		}
		if a, err := inquiry.ReadAnswer(body); err == nil && !bytes.Equal(a.Pack(), body) {
			t.Errorf("the answer %x is written again as %x", body, a.Pack())
		}
	})
}

// They come as fast as the class of answers can verify drawn claims.
func TestAQuestionLastsWhileAHotItemsReportsAreVerified(t *testing.T) {
	const holders, perTick = 7000, 56
	n := rulestest.New(holders)
	s := asking(n)
	s.hearFallbacks(n, 1, 2, 3, 4, 5)
	for seat := range n.Layout.Size(n.Assign(item).Home) {
		s.bring(n, seat, holders)
	}
	var results []inquiry.Tally
	for some := range slices.Chunk(n.Roster.IDs(), perTick) {
		var reports []evidence.Report
		for _, holder := range some {
			reports = append(reports, n.Report(item, holder, s.Now.Epoch))
		}
		s.bring(n, 0, holders, reports...)
		s.Now.Time = s.Now.Add(params.Tick)
		results = append(results, s.inquiries.Tick(s.Now)...)
	}
	if len(results) != 1 || !results[0].Majority || results[0].Count != holders {
		t.Error("the tally has no count, or a wrong one")
	}
}
