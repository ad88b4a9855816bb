package member

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// questions are those that wait for the member's count.
//
// It may have been paused or cut off a moment ago, and a majority may have saved reports without it. So it signs only once
// a majority, itself included, has answered a roll that it called after the question came. One roll serves all that wait.
type questions struct {
	// They wait first for the roll, and then for what its answers have announced.
	rolling, fetching flow.FIFO[question]
	// Then their senders take turns. A count may have to bring more reports than its question was charged for.
	ready    *flow.Fair[question]
	calledAt time.Duration
	// uncalled says that some have come since then.
	uncalled bool
	// oldest is the first epoch whose reports are kept. It can move on while a question waits.
	oldest uint64
}

type question struct {
	inquiry.Question
	came wire.Message // without its body
	from flow.Sender
	at   time.Duration
	// rolledAt is when a majority had answered, and rolled the mates among those.
	rolledAt time.Duration
	rolled   []roster.ID
	// atEnd says that this member is the one that was addressed, and shown is how many holders it had then.
	atEnd bool
	shown int
}

// maxWaitingQuestions is about as many as their class of work admits in a question's life. Any more get no count.
const maxWaitingQuestions = 1 << 14

// TakeQuestion returns the messages that a Question calls for at once, and the work that it causes besides sending those, and Checked.
// The member at the end of its path sends its reports. At the item's home it passes the question
// to its mates, whose own paths may have liars on them, and each signs its count in a later tick.
func (m *Member) TakeQuestion(now role.Moment, from flow.Sender, came wire.Message) (out []wire.Message, work params.Work) {
	asked, err := inquiry.ReadQuestion(came.Body)
	if err != nil {
		return nil, 0
	}
	holders := m.Holders(asked.Item, came.Epoch)
	q := question{Question: asked, came: came, from: from, at: now.Mono, atEnd: slices.Contains(m.seat.Router.Serves, came.Path), shown: len(holders)}
	q.came.Body = nil
	if q.atEnd {
		out = m.show(q, holders)
	}
	atHome := m.seat.Rules.Assign(q.Item).Home == m.seat.Committee()
	if q.atEnd && !atHome && len(out) == 0 && m.CaughtUp(came.Epoch) { // Silence would look like a cut.
		out = append(out, came.Reply(wire.Answer, inquiry.Answer{Question: asked}.Pack()))
	}
	if atHome && m.maySign(came.Epoch) && m.questions.rolling.Len()+m.questions.fetching.Len() < maxWaitingQuestions {
		m.questions.rolling.Push(q)
		m.questions.uncalled = true
	}
	for _, mate := range m.seat.Router.Mates {
		if q.atEnd && atHome && mate != came.Origin && !came.Detoured {
			out = append(out, came.Along(came.Path, came.Origin, mate))
		}
	}
	return out, params.SignatureWork + params.MessageWork + 2*params.NameWork*params.Work(len(holders))
}

// show returns the answers that carry some holders' reports. Each member begins with
// another part, since the asker of a hot item has no time to read all that all of them send.
func (m *Member) show(q question, holders []Holder) (out []wire.Message) {
	const reportsInAPart = params.MaxCarriedBytes / (evidence.MaxReportBytes - evidence.Bytes) // None is both renewed and drawn.
	parts := slices.Collect(slices.Chunk(m.Reports(q.Item, holders[:min(len(holders), params.MaxAnswerReports)]), reportsInAPart))
	for i := range parts {
		out = append(out, q.came.Reply(wire.Answer, inquiry.Answer{Question: q.Question, Reports: parts[(i+q.came.Path)%len(parts)]}.Pack()))
	}
	return out
}

func (q question) expired(now role.Moment) bool { return now.Mono > q.at+params.QuestionLife }

// signCounts answers the questions that have waited for a roll, and calls the next.
func (m *Member) signCounts(now role.Moment) {
	qs := &m.questions
	for qs.rolling.Len() > 0 {
		q := qs.rolling.Front()
		if q.rolled = m.answeredSince(q.at); !q.expired(now) && !m.isMajority(1+len(q.rolled)) {
			break
		}
		qs.rolling.Pop()
		q.rolledAt = now.Mono
		qs.fetching.Push(q)
	}
	for qs.fetching.Len() > 0 {
		q := qs.fetching.Front()
		if !q.expired(now) && !m.fetchedFor(now, q) {
			m.Batches.Hurry(now.Mono - params.RollPatience/4)
			break
		}
		qs.ready.Push(q.from, qs.fetching.Pop(), waitingBytes)
	}
	for room := now.Budget(params.TickReports); room > 0 && qs.ready.Len() > 0; {
		q := qs.ready.Pop()
		whole := max(1, rules.Before(q.came.Epoch, rules.Hold-1)) >= qs.oldest && (m.Window == nil || m.Window.HasAll(q.Item, q.came.Epoch))
		if whole && !q.expired(now) && m.maySign(q.came.Epoch) && !m.awaitsHandover(now, q.came.Epoch) {
			work := m.signCount(q)
			qs.ready.Charge(int64(work))
			room -= work
		}
	}
	// A roll is called again for mates whose links were down.
	if qs.rolling.Len() > 0 && (qs.uncalled && !now.Pressed || now.Mono >= qs.calledAt+params.Heartbeat/2) {
		m.send(m.Batches.CallRoll(now.Mono)...)
		qs.calledAt, qs.uncalled = now.Mono, false
	}
}

func (m *Member) isMajority(members int) bool {
	return members >= m.seat.Rules.Layout.Majority(m.seat.Committee())
}

// answeredSince returns the mates that have answered a roll since some time.
func (m *Member) answeredSince(since time.Duration) []roster.ID {
	return slices.DeleteFunc(slices.Clone(m.seat.Router.Mates), func(mate roster.ID) bool { return !m.Batches.Answered(mate, since) })
}

// fetchedFor says whether the member has what those who answered the roll had. Liars can announce what does not exist, so
// after a while a majority will do. With less it knows that it lacks something, for want of room perhaps, and signs nothing.
func (m *Member) fetchedFor(now role.Moment, q question) bool {
	present, fetched := 1, 1
	for _, mate := range m.answeredSince(q.at) {
		by := now.Mono
		if slices.Contains(q.rolled, mate) { // What it has announced well after its answer need not be waited for.
			by = q.rolledAt + params.RollPatience/2
		}
		if present++; m.Batches.Fetched(mate, by) {
			fetched++
		}
	}
	return m.isMajority(fetched) && (fetched == present || now.Mono >= q.rolledAt+params.RollPatience)
}

// signCount sends a count, after the reports if there are more by now: the asker believes no count that it has not seen borne out.
// It returns its work, in reports.
func (m *Member) signCount(q question) (work int) {
	const lookedAt = 256 // holders, in the time of one report
	holders := m.Holders(q.Item, q.came.Epoch)
	work = 1 + len(holders)/lookedAt
	if q.atEnd && len(holders) > q.shown && q.shown < params.MaxAnswerReports {
		m.send(m.show(q, holders)...)
		work += len(holders)
	}
	count, read := m.countWithOtherSeats(q.Item, q.came.Epoch, holders)
	body := rules.TallyBody(q.Nonce, m.seat.Rules.Period(q.came.Epoch), count, q.Item)
	answer := inquiry.Answer{Question: q.Question, Count: count, Signature: m.seat.Rules.Network.Sign(m.seat.Key, rules.TallyDomain, body)}
	m.send(q.came.Reply(wire.Answer, answer.Pack()))
	return work + read
}
