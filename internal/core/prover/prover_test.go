package prover_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/prover"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

var network = roletest.Network

// stage has a prover, and the member that it reads. Package roletest has the shared verbs.
type stage struct {
	roletest.Stage
	m     *member.Member
	p     *prover.Prover
	debts *prover.Debts
	sent  []wire.Message // by the last tick that sent any
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		s := &stage{}
		return s.Begin(network.Layout.At(roletest.Home, 3), s, transcript.Verbs{
			"reports": s.reports, "junk": s.junk, "request": s.request, "where": s.where, "named": s.named,
			"update": func(c *transcript.Command) {
				s.p.TakeUpdate(network.Update(network.Proposal(s.Now.Wall, s.Entries(c)...)))
				s.List.Add(s.Entries(c)...)
			},
			"resend": func(*transcript.Command) { s.p.Resend(s.Now) },
		})
	})
}

func (s *stage) Start() {
	s.m = member.New(s.Seat, s.Disk, s.List, func(uint64) bool { return true }, rand.New(rand.NewPCG(1, 2)), s.Now)
	s.debts = prover.NewDebts(s.Disk, s.List)
	s.p = prover.New(s.Seat, s.m, s.List, s.debts)
	s.p.Collects = true
}

func (s *stage) Replay(m wire.Message, ref store.Ref) { s.m.Replay(m, ref) }

func (s *stage) Tick() (lines []string) {
	for _, g := range s.m.Tick(s.Now, func(roster.ID) bool { return true }).Grown {
		s.p.TakeGrowth(s.Now, g)
	}
	s.p.Expire(s.Now)
	sent := s.p.Tick(s.Now, network.Juries)
	for _, m := range sent {
		if m.Kind == wire.Offer {
			o := rulestest.Must(network.ReadOffer(m))
			lines = append(lines, fmt.Sprintf("offer of item %d: %d holders in epoch %d", roletest.Number(o.Item), o.Count, o.HeldIn()))
			if m.Epoch != o.HeldIn() {
				lines[len(lines)-1] += fmt.Sprintf(", for the jury of epoch %d", m.Epoch)
			}
			s.sent = sent
			continue
		}
		proof := network.VerifyProofs(rulestest.Must(network.ReadProof(m)))[0]
		e := proof.Entry()
		lines = append(lines, fmt.Sprintf("%v of item %d: %d holders in epoch %d, for the jury of epoch %d", m.Kind, roletest.Number(e.Item), e.Count, e.CountedIn, m.Epoch))
		s.sent = sent
	}
	return lines
}

// reports ITEM holders=LIST gives them to the member, dated in this epoch or in epoch=N.
func (s *stage) reports(c *transcript.Command) {
	s.m.TakeShare(s.Now, roletest.Verified(roletest.Reports(c, roletest.Item(c.Int("1", 0)), s.Epoch(c))))
}

// junk holders=LIST has those holders make so many items, which are proved and listed, that they become loud.
func (s *stage) junk(c *transcript.Command) {
	const itemsEach = 250
	need, number := network.Roster.Sizes.Need, 1000
	for holders := range slices.Chunk(c.Ints("holders"), need) {
		var entries []rules.Entry
		for made := 0; made < itemsEach; number++ {
			item := rulestest.Item(number)
			if network.Assign(item).Home != roletest.Home {
				continue
			}
			var reports []evidence.Report
			for _, holder := range holders {
				reports = append(reports, network.Report(item, roster.ID(holder), s.Now.Epoch))
			}
			s.m.TakeShare(s.Now, roletest.Verified(reports))
			entries, made = append(entries, rules.Entry{Item: item, Count: need, CountedIn: s.Now.Epoch}), made+1
		}
		s.Tick()
		s.List.Add(entries...)
	}
}

// request ITEM comes from the first juror that was sent anything, or from peer=N. It may choose holders=LIST.
func (s *stage) request(c *transcript.Command) {
	m := wire.Message{Kind: wire.Request, Period: s.sent[0].Period, Body: roletest.Item(c.Int("1", 0)).Pack(nil)}
	var chosen []roster.ID
	for _, holder := range c.Ints("holders") {
		chosen = append(chosen, roster.ID(holder))
	}
	m.Body = rules.AppendHolders(m.Body, chosen)
	proofs, _ := s.p.TakeRequest(m.Along(s.sent[0].Path, roster.ID(c.Int("peer", int(s.sent[0].To))), s.Seat.Self))
	for _, proof := range proofs {
		c.Printf("%v of %s", proof.Kind, roletest.Describe(rulestest.Must(network.ReadProof(proof)).Reports))
	}
}

// where says where the last proof went.
func (s *stage) where(c *transcript.Command) {
	jury := network.Juries(s.sent[0].Epoch)[0]
	var paths, seats, committees []int
	for _, m := range s.sent {
		to, _ := network.Layout.Place(m.To)
		paths, seats = append(paths, m.Path), append(seats, to.Seat)
		committees = append(committees, slices.Index(jury.Committees, to.Committee))
	}
	c.Printf("on path %s, to seat %s of the jury's committees %s", transcript.List(paths), transcript.List(seats), transcript.List(committees))
}

// named says whose reports the last proof had.
func (s *stage) named(c *transcript.Command) {
	c.Printf("%s", roletest.Describe(rulestest.Must(network.ReadProof(s.sent[0])).Reports))
}

// FuzzTakeRequest answers an offer of a choice. Whatever a juror asks for, it is sent nothing or a valid proof.
func FuzzTakeRequest(f *testing.F) {
	item, need := roletest.Item(1), network.Roster.Sizes.Need
	f.Add(item.Pack(nil))
	f.Add(rules.AppendHolders(item.Pack(nil), network.Roster.IDs()[:need]))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := &stage{}
		s.Begin(network.Layout.At(roletest.Home, 3), s, transcript.Verbs{})
		s.m.TakeShare(s.Now, roletest.Verified(network.Reports(item, 3*need, s.Now.Epoch)))
		for s.Tick(); s.sent[len(s.sent)-1].Kind != wire.Offer; s.Tick() {
			s.Now.Time = s.Now.Add(time.Second)
		}
		offer := s.sent[len(s.sent)-1]
		request := wire.Message{Kind: wire.Request, Period: offer.Period, Body: body}
		sent, _ := s.p.TakeRequest(request.Along(offer.Path, offer.To, offer.Origin))
		for _, m := range sent {
			if proof, err := network.ReadProof(m); err != nil || !network.VerifyProofs(proof)[0].Valid() {
				t.Errorf("%x brings a proof that is false: %v", body, err)
			}
		}
	})
}

// Flooders claim a campaign before anyone else has it. Their proof is not heard, and its retry waits behind all their junk.
func TestQuietHoldersTakeAnItemOutOfTheJunksQueue(t *testing.T) {
	s := &stage{}
	s.Begin(network.Layout.At(roletest.Home, 3), s, transcript.Verbs{})
	item, number := roletest.Item(1), 1000
	flood := func(d time.Duration) (offered bool) {
		for end := s.Now.Mono + d; s.Now.Mono < end; s.Now.Time = s.Now.Add(time.Second) {
			for made := 0; made < 200; number++ {
				if junk := rulestest.Item(number); network.Assign(junk).Home == roletest.Home {
					s.m.TakeShare(s.Now, roletest.Verified(network.Reports(junk, 4, s.Now.Epoch)))
					made++
				}
			}
			offered = slices.Contains(s.Tick(), "offer of item 1: 4 holders in epoch 5") || offered
		}
		return offered
	}
	flood(20 * time.Second)
	reports := network.Reports(item, 8, s.Now.Epoch)
	s.m.TakeShare(s.Now, roletest.Verified(reports[:4]))
	if flood(10 * time.Second) {
		t.Fatal("setting up: the flood holds no retry back")
	}
	s.m.TakeShare(s.Now, roletest.Verified(reports[4:]))
	if !flood(5 * time.Second) {
		t.Error("four quiet holders have had the item for 5 s, and the jury is not offered it")
	}
}
