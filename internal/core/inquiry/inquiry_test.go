package inquiry_test

import (
	"bytes"
	"fmt"
	"testing"

	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/rules"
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
		return s.Begin(0, s, transcript.Verbs{"answer": s.answer, "ask": func(c *transcript.Command) {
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
	return s.inquiries.Ask(s.Now, inquiry.Question{Nonce: s.nonce, Item: item}, s.Now.Epoch, []role.Seat{s.Seat})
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

func TestOnlySoManyQuestionsAreOpen(t *testing.T) {
	s := &stage{}
	s.Begin(0, s, transcript.Verbs{})
	for open := range params.MaxQuestions + 1 {
		if refused := s.ask() == nil; refused != (open == params.MaxQuestions) {
			t.Fatalf("with %d open, refused is %v", open, refused)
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
