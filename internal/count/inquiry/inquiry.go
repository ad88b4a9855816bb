// Package inquiry asks an item's committees what they have, and answers others who ask.
//
// The count is the median of signed tallies, so it is only as good as the
// committee's majority. The reports are better: they are the union of every
// member's, each checked, so a captured majority can neither forge nor hide one.
package inquiry

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/member"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// Timeout bounds the wait for members that do not answer.
	Timeout = 2500 * time.Millisecond
	// MaxOpen bounds the questions that one peer has open in an epoch.
	MaxOpen = 64
	// laneBytesPerSecond bounds the answers that one lane can ask for. Questions come
	// down every lane and answers leave by every lane, so it is also what they can put on one link.
	laneBytesPerSecond = 256 << 10
	// messageBytes is about the length of a question, and of an answer without its reports.
	messageBytes = 128
	// longAnswerLanes is on how many lanes an answer goes if it is over longAnswerBytes; others go on all.
	longAnswerLanes, longAnswerBytes = 8, 4 << 10
	// maxAnswerBytes keeps an answer within a message. It has room for 16,384 stamps.
	maxAnswerBytes = 1200 << 10
)

// Result is what came back.
type Result struct {
	Nonce     uint64
	Epoch     uint64
	Item      evidence.Item
	Committee []roster.ID
	Tallies   []Tally // of the item's own committee, in the order of members
	Reports   []evidence.Report
}

// Tally is one member's signed count.
type Tally struct {
	Member    roster.ID
	Count     int
	Signature []byte
}

// Median returns the count by majority, if a majority has answered.
func (r Result) Median() (int, bool) {
	if len(r.Tallies) <= len(r.Committee)/2 {
		return 0, false
	}
	counts := make([]int, len(r.Tallies))
	for i, t := range r.Tallies {
		counts[i] = t.Count
	}
	slices.Sort(counts)
	return counts[len(counts)/2], true
}

// Inquiries is one epoch's questions, ours and others'.
type Inquiries struct {
	*role.View
	member   *member.Member
	open     []*question
	answered post.Meter[asked]
	lanes    post.Meter[int]
}

type asked struct {
	by    roster.ID
	nonce uint64
	item  evidence.Item
}

type question struct {
	nonce      uint64
	item       evidence.Item
	committees []int
	deadline   time.Duration
	tallies    map[roster.ID]Tally
	reports    map[roster.ID]evidence.Report
}

// New answers from a member's tally.
func New(m *member.Member) *Inquiries {
	return &Inquiries{View: m.View, member: m, answered: post.Meter[asked]{PerSecond: 1}, lanes: post.Meter[int]{PerSecond: laneBytesPerSecond}}
}

// Ask starts a question, unless too many are open, and returns its nonce.
func (in *Inquiries) Ask(item evidence.Item) (uint64, bool) {
	if len(in.open) == MaxOpen {
		return 0, false
	}
	q := &question{
		nonce: in.Random.Uint64(), item: item, deadline: in.Now.Mono + Timeout,
		tallies: map[roster.ID]Tally{}, reports: map[roster.ID]evidence.Report{},
	}
	message := &wire.Message_Question{Question: &wire.Question{Epoch: in.Epoch, Nonce: q.nonce, Item: []byte(item)}}
	for attempt := range in.Attempts() {
		c := in.Committee(item, attempt)
		q.committees = append(q.committees, c)
		in.Router.Send(post.ToAll(c), message, post.Now, in.Router.Pick(in.Random, c, in.Layout.Lanes())...)
	}
	in.open = append(in.open, q)
	return q.nonce, true
}

// TakeQuestion answers, once however many lanes the question comes down.
func (in *Inquiries) TakeQuestion(f post.Flow, w *wire.Question) {
	if !evidence.WellFormed(w.Item) || !in.member.Whole() || !in.lanes.Allow(in.Now.Mono, f.Lane, messageBytes) {
		return
	}
	item := evidence.Item(w.Item)
	if !in.answered.Allow(in.Now.Mono, asked{f.Origin, w.Nonce, item}, 1) {
		return
	}
	reports := in.member.Tally.Holders(item)
	if !in.member.Whole() {
		return // Reading them showed the disk to be damaged.
	}
	if len(reports) == 0 && in.Committee(item, 0) != in.Router.Home.Committee {
		return // Only the item's own committee gives a count.
	}
	a := &wire.Answer{Epoch: in.Epoch, Nonce: w.Nonce}
	if in.member.MayCount() { // Its reports prove themselves, but a count also says that there are no more.
		count := len(evidence.OnePerCopy(reports))
		a.Count, a.Signature = uint32(count), in.Sign(tally.Domain, tally.Body(in.Epoch, item, count))
	} else if len(reports) == 0 {
		return
	}
	for _, r := range reports {
		if len(a.Reports) < maxAnswerBytes {
			a.Reports = r.PackHolder(a.Reports)
		}
	}
	width := in.Layout.Lanes()
	if len(a.Reports) > longAnswerBytes {
		width = longAnswerLanes
	}
	asker, _ := in.Layout.Place(f.Origin)
	in.lanes.Allow(in.Now.Mono, f.Lane, width*(len(a.Reports)+messageBytes))
	in.Router.Send(post.ToPeer(asker), &wire.Message_Answer{Answer: a}, post.Now, in.Router.Pick(in.Random, asker.Committee, width)...)
}

// TakeAnswer adds a member's answer to its question.
func (in *Inquiries) TakeAnswer(f post.Flow, w *wire.Answer) {
	i := slices.IndexFunc(in.open, func(q *question) bool { return q.nonce == w.Nonce })
	place, _ := in.Layout.Place(f.Origin)
	if i < 0 || !slices.Contains(in.open[i].committees, place.Committee) {
		return
	}
	q := in.open[i]
	var news []evidence.Report
	for r := wire.NewReader(w.Reports); r.More(); {
		report, err := evidence.ReadHolder(r, q.item)
		if err != nil {
			in.Router.Close(f)
			return
		}
		if _, have := q.reports[report.Holder]; !have {
			news = append(news, report)
		}
	}
	for i, ok := range in.Rules.CheckEach(news) {
		if ok {
			q.reports[news[i].Holder] = news[i]
		} else {
			in.Router.Close(f)
		}
	}
	if len(w.Signature) == 0 {
		return // The member has not caught up.
	}
	// A liar on one lane can replay an older, lower tally, so the highest is kept.
	if old, have := q.tallies[f.Origin]; !have || old.Count < int(w.Count) {
		if in.Verify(f.Origin, tally.Domain, tally.Body(in.Epoch, q.item, int(w.Count)), w.Signature) {
			q.tallies[f.Origin] = Tally{f.Origin, int(w.Count), w.Signature}
		} else {
			in.Router.Close(f)
		}
	}
}

// Tick ends the questions whose time is up, or all of them. None ends early: an
// answer that has come may be a replay, with the true one still on its way.
func (in *Inquiries) Tick(all bool, finish func(Result)) {
	for ; len(in.open) > 0 && (all || in.open[0].deadline <= in.Now.Mono); in.open = in.open[1:] {
		q := in.open[0]
		r := Result{Nonce: q.nonce, Epoch: in.Epoch, Item: q.item, Committee: in.Layout.Members(q.committees[0])}
		for _, id := range slices.Sorted(slices.Values(r.Committee)) {
			if t, ok := q.tallies[id]; ok {
				r.Tallies = append(r.Tallies, t)
			}
		}
		r.Reports = slices.SortedFunc(maps.Values(q.reports), func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
		finish(r)
	}
}
