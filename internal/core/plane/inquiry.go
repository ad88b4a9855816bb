package plane

// This file is the asker's part in a tally: rule 12. The count is the number of holders whose reports the asker has
// verified, so no majority can raise it. The testimonies only show that none is missing.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Tally is what an item's committees said of it.
type Tally struct {
	Question uint64
	Epoch    uint64
	Item     evidence.Item
	// Committee is the item's home under RosterVersion.
	RosterVersion uint64
	Committee     []roster.ID
	// Count is the number of Reports, unless those are CutShort. It means something only with a Majority.
	Count int
	// Majority says that most of the Committee have signed counts that Reports bear out, and that Since covers the window.
	Majority bool
	// Since is the first epoch from which Reports lacks no saved report, or Never.
	Since   uint64
	Tallies []SignedTally
	// Reports has true ones only, once for each holder, in the order of holders.
	Reports []evidence.Report
	// CutShort says that there are more than an answer carries. Count is then the highest that a majority has signed, if that is more.
	CutShort bool
}

// SignedTally is one member's count.
type SignedTally struct {
	Member    roster.ID
	Count     int
	Signature []byte
}

type inquiry struct {
	Question
	epoch   uint64
	home    []roster.ID
	askedAt time.Duration
	repeats int
	// asked has the members of the item's choices under the versions from oldest on.
	asked   []roster.ID
	oldest  uint64
	answers map[roster.ID]Answer
	reports map[roster.ID]evidence.Report // by relay
	// shown has, for members of the home, the reports that their questions carry.
	shown map[roster.ID][]byte
	// correcting has the members whose signed counts stand only until they have answered again. It is nil before they are asked to.
	correcting map[roster.ID]bool
	// changed says that something has come since the answers were last weighed.
	changed bool
}

// Inquire begins a tally, which a later Output has. It returns false if too many are open.
func (p *Plane) Inquire(now role.Moment, item evidence.Item, epoch uint64) (nonce uint64, ok bool) {
	if len(p.inquiries) >= params.MaxQuestions || !p.seated() {
		return 0, false
	}
	p.now = now
	q := &inquiry{Question: Question{p.Random.Uint64(), item}, epoch: epoch, askedAt: now.Mono}
	p.askAnew(q)
	return q.Nonce, true
}

// endEarly ends a tally that only waits for its last answers, when the version changes. It may have no time left to ask anew.
func (p *Plane) endEarly(q *inquiry) bool {
	t := p.result(q, q.borneOut())
	if t.Majority {
		p.out.Tallies = append(p.out.Tallies, t)
	}
	return t.Majority
}

// askAnew opens an inquiry under the version in force.
func (p *Plane) askAnew(q *inquiry) {
	v := p.seat.Rules
	if !p.seated() {
		p.out.Tallies = append(p.out.Tallies, Tally{Question: q.Nonce, Epoch: q.epoch, Item: q.Item, RosterVersion: p.version(), Since: Never})
		return
	}
	q = &inquiry{
		Question: q.Question, epoch: q.epoch, askedAt: q.askedAt, home: v.Layout.Members(v.Assign(q.Item).Home),
		oldest: p.version() + 1, answers: map[roster.ID]Answer{}, reports: map[roster.ID]evidence.Report{}, shown: map[roster.ID][]byte{},
	}
	p.inquiries = append(p.inquiries, q)
	p.askEarlier(q)
	if p.era().Past > v.FirstCounted(q.epoch) { // The home has then probably not inherited either.
		p.askEarlier(q)
	}
}

func choicesOf(item evidence.Item) func(*rules.Version) scope {
	return func(v *rules.Version) scope {
		assigned := v.Assign(item)
		all := lo.Times(assigned.Choices(), assigned.Committee)
		keepers := min(rules.Keepers, len(all))
		return scope{keepers: all[:keepers], spares: all[keepers:], heirs: all[:1]}
	}
}

// askEarlier questions the item's choices under one more version.
func (p *Plane) askEarlier(q *inquiry) {
	v := p.rulesOf(q.oldest - 1)
	if v == nil {
		return
	}
	q.oldest--
	s := choicesOf(q.Item)(v)
	for _, committee := range slices.Concat(s.keepers, s.spares) {
		for _, id := range v.Layout.Members(committee) {
			if _, seated := p.seat.Rules.Layout.Place(id); seated && !slices.Contains(q.asked, id) {
				q.asked = append(q.asked, id)
				p.question(q, id)
			}
		}
	}
}

// question asks a member on its path, and on detours if others are in between.
// Liars may have the very seats in this peer's committee that honest members have in that one.
func (p *Plane) question(q *inquiry, id roster.ID) {
	layout, router := p.seat.Rules.Layout, p.seat.Router
	place := layout.PlaceOf(id)
	m := wire.Message{Kind: wire.Question, Period: p.seat.Rules.Period(q.epoch), Body: append(q.Question.Pack(), q.shown[id]...)}
	m = m.Along(place.Seat, p.seat.Self, id)
	p.out.Send(m)
	if p.heard(id) && (id == p.seat.Self || router.IsNeighbour(id)) {
		return
	}
	for _, via := range lo.Slice(p.vias(place.Committee), 0, params.Detours) {
		p.out.Send(m.Through(via))
	}
	if q.repeats > 0 { // Then a mate of the member passes it on.
		p.out.Send(m.Along(p.Random.IntN(layout.Paths()), p.seat.Self, id))
	}
}

// takeAnswer returns false if anything in it does not hold.
func (p *Plane) takeAnswer(m wire.Message) (work params.Work, honest bool) {
	asked := readQuestion(wire.NewReader(m.Body))
	q, found := lo.Find(p.inquiries, func(q *inquiry) bool { return q.Question == asked && q.epoch == m.Epoch })
	if !found {
		return 0, true
	}
	a, err := ReadAnswer(m.Body)
	if err != nil {
		return 0, false
	}
	q.changed = true
	if a.Testimony == nil {
		return p.takeReports(q.reports, q.epoch, a.Reports)
	}
	if known, heard := q.answers[m.Origin]; heard && q.settled(m.Origin, known) && !q.corrects(m.Origin, a) || !slices.Contains(q.asked, m.Origin) {
		return 0, true
	}
	v := p.seat.Rules
	honest = v.SignedBy(rules.Signature{Member: m.Origin, Bytes: a.Signature}, TestimonyDomain, a.Testified(m.Period))
	if honest && a.CountSignature != nil {
		count := rules.TallyBody(q.Nonce, m.Period, a.Testimony.Count, q.Item)
		honest = v.SignedBy(rules.Signature{Member: m.Origin, Bytes: a.CountSignature}, rules.TallyDomain, count)
	}
	if honest {
		a.CountSignature = slices.Clone(a.CountSignature)
		q.answers[m.Origin] = a
		delete(q.correcting, m.Origin)
	}
	return 3 * params.SignatureWork, honest
}

// settled says whether a member has said all that it is asked for.
func (q *inquiry) settled(member roster.ID, a Answer) bool {
	return a.CountSignature != nil || !slices.Contains(q.home, member)
}

// corrects says whether an answer takes the place of a count that was short.
func (q *inquiry) corrects(member roster.ID, a Answer) bool {
	return q.correcting[member] && a.CountSignature != nil && a.Testimony.Count > q.answers[member].Testimony.Count
}

// takeReports adds those that count in an epoch, by relay. It verifies a few at a time, which is the most that a forgery can waste.
func (p *Plane) takeReports(have map[roster.ID]evidence.Report, epoch uint64, reports []evidence.Report) (work params.Work, honest bool) {
	const together = 16
	v := p.seat.Rules
	first := v.FirstCounted(epoch)
	for few := range slices.Chunk(reports, together) {
		news := lo.Reject(few, func(r evidence.Report, _ int) bool { return lo.HasKey(have, v.RelayOf(r.Holder)) })
		truths, verifying := p.Truths(news)
		work += verifying
		for i, r := range news {
			if dated := v.EpochOf(r); !truths[i] || dated < first || dated > epoch {
				return work, false
			}
			r.Evidence = slices.Clone(r.Evidence)
			have[v.RelayOf(r.Holder)] = r
		}
	}
	return work, true
}

// borneOut returns the statements of the members whose holders' reports have all come.
func (q *inquiry) borneOut() hearing {
	h := hearing{}
	for member, a := range q.answers {
		if !slices.ContainsFunc(a.Testimony.Holders, func(id roster.ID) bool { return !lo.HasKey(q.reports, id) }) {
			h[member] = a.Testimony.Statement
		}
	}
	return h
}

// inquire ends the tallies that have every answer, or whose time is up, and asks again for what the others lack.
func (p *Plane) inquire() {
	p.inquiries = slices.DeleteFunc(p.inquiries, func(q *inquiry) bool {
		// A question with many reports gets the time that they take to verify. Only true ones buy any.
		verifying := time.Duration(min(len(q.reports), params.MaxAnswerReports)) * time.Millisecond
		repeat := p.now.Mono >= q.askedAt+time.Duration(1+q.repeats)*params.QuestionLife/2
		if !repeat && !q.changed {
			return false
		}
		q.changed = false
		heard := q.borneOut()
		t := p.result(q, heard)
		whole := t.Majority && len(heard) == len(q.asked) && len(t.Tallies) == len(q.home)
		late := p.now.Mono >= q.askedAt+params.QuestionLife && (t.Majority || p.now.Mono >= q.askedAt+verifying)
		if !late && t.Majority && (whole || repeat) && q.correcting == nil {
			p.correct(q, t)
		}
		if whole && len(q.correcting) == 0 || late {
			p.out.Tallies = append(p.out.Tallies, t)
			return true
		}
		if repeat && !t.Majority {
			p.repeat(q, heard)
		} else if repeat {
			q.repeats++
		}
		if t.Since > p.seat.Rules.FirstCounted(q.epoch) && p.lacksPast(q, heard) {
			p.askEarlier(q)
		}
		if t.Since <= p.seat.Rules.FirstCounted(q.epoch) && !t.Majority {
			p.show(q, t)
		}
		return false
	})
}

// show asks again those of the home whose counts are short of reports that have yet to be dealt to them, and sends them those.
func (p *Plane) show(q *inquiry, t Tally) {
	for _, member := range q.home {
		a := q.answers[member]
		if a.CountSignature == nil || slices.ContainsFunc(t.Tallies, func(s SignedTally) bool { return s.Member == member }) {
			continue
		}
		if p.showMore(q, t, member) {
			delete(q.answers, member)
		}
	}
}

// correct does that once for those whose counts stand. Lying mates may have kept a report from an honest member, whose count clients are shown.
func (p *Plane) correct(q *inquiry, t Tally) {
	q.correcting = map[roster.ID]bool{}
	for _, signed := range t.Tallies {
		if signed.Count < t.Count && p.showMore(q, t, signed.Member) {
			q.correcting[signed.Member] = true
		}
	}
}

// showMore says whether it has asked a member again, with the reports that its answer lacks.
func (p *Plane) showMore(q *inquiry, t Tally, member roster.ID) bool {
	shown := q.shown[member]
	for _, r := range t.Reports {
		if _, has := slices.BinarySearch(q.answers[member].Testimony.Holders, p.seat.Rules.RelayOf(r.Holder)); !has {
			shown = r.PackHolder(shown)
		}
	}
	if len(shown) == len(q.shown[member]) || len(q.Question.Pack())+len(shown) > params.MaxCarriedBytes {
		return false
	}
	q.shown[member] = shown
	p.question(q, member)
	return true
}

// lacksPast says whether the oldest version that has been asked has answered, and has not inherited all that the tally needs.
func (p *Plane) lacksPast(q *inquiry, heard hearing) bool {
	v := p.rulesOf(q.oldest)
	home, first := p.committeeOf(heard, v, v.Assign(q.Item).Home), p.seat.Rules.FirstCounted(q.epoch)
	return home.vouches(pastOf) > first && (home.vouches(pastOf) != Never || q.repeats > 0)
}

// repeat asks once more those who have not answered. They may have been catching up only a moment ago.
// Each time it also asks one whose reports have not all come. If a hot item's come from all at once, most are dropped.
func (p *Plane) repeat(q *inquiry, heard hearing) {
	q.repeats++
	var owing []roster.ID
	for _, id := range q.asked {
		switch a, answered := q.answers[id]; {
		case answered && !lo.HasKey(heard, id):
			owing = append(owing, id)
		case q.repeats == 1 && (!answered || !q.settled(id, a)):
			p.question(q, id)
		}
	}
	if len(owing) > 0 {
		p.question(q, owing[q.repeats%len(owing)])
	}
}

func (p *Plane) result(q *inquiry, heard hearing) Tally {
	v := p.seat.Rules
	first, majority := v.FirstCounted(q.epoch), len(q.home)/2+1
	t := Tally{
		Question: q.Nonce, Epoch: q.epoch, Item: q.Item, RosterVersion: p.version(), Committee: q.home,
		Count: len(q.reports), Since: p.covers(heard, p.version(), first, choicesOf(q.Item)), CutShort: len(q.reports) >= params.MaxAnswerReports,
	}
	t.Reports = slices.SortedFunc(maps.Values(q.reports), func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
	borneOut := 0
	for _, member := range q.home {
		a := q.answers[member]
		if a.CountSignature == nil {
			continue
		}
		// A member that has yet to inherit cannot know that its count is whole, but the asker can.
		if a.Testimony.Under(v.Roster).Past <= first || t.Since <= first && a.Testimony.Count >= t.Count {
			t.Tallies = append(t.Tallies, SignedTally{member, a.Testimony.Count, a.CountSignature})
			borneOut += lo.Ternary(lo.HasKey(heard, member), 1, 0)
		}
	}
	slices.SortFunc(t.Tallies, func(a, b SignedTally) int {
		return cmp.Or(cmp.Compare(a.Count, b.Count), cmp.Compare(a.Member, b.Member))
	})
	t.Majority = borneOut >= majority && t.Since <= first
	if t.CutShort && t.Majority {
		t.Count = max(t.Count, min(t.Tallies[len(t.Tallies)-majority].Count, v.Roster.Len()))
	}
	return t
}
