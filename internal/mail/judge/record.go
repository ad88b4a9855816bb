package judge

import (
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/history"
)

// maxShownRunes of a sender or a subject are kept, and maxShownRecipients of a message.
const maxShownRunes, maxShownRecipients = 200, 100

// record is what has become of this relay's mail since the node started.
type record struct {
	mu          sync.Mutex
	byStatus    map[string]uint64
	local       uint64
	stale       uint64
	spamReports uint64
}

// add returns the message's number, if it is marked.
func (r *record) add(f verdict) (number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byStatus == nil {
		r.byStatus = map[string]uint64{}
	}
	r.byStatus[f.Status]++
	if f.Local {
		r.local++
	}
	if f.Status == client.Stale || f.blind && f.Local {
		r.stale++
	}
	return lo.Ternary(f.Marked(), r.marked(), 0)
}

func (r *record) marked() uint64 {
	return r.byStatus[client.Spam] + r.byStatus[client.Popular] + r.byStatus[client.Remembered] + r.byStatus[client.Reported]
}

// note counts a message, and adds it to the history if it has a score. One that was kept has had its header long before.
func (j *Judge) note(m client.Message, v verdict, now time.Time) {
	number, f := j.record.add(v), v.Finding
	if f.Score == 0 || m.Kept {
		return
	}
	mark := client.Mark{Finding: f, Number: number, At: now.UTC(), From: shown(m.From), Aligned: m.Aligned, Subject: shown(m.Subject)}
	mark.Server, mark.QueueID, mark.MessageID = shown(m.Server), shown(m.QueueID), shown(m.MessageID)
	for _, address := range lo.Subset(m.Recipients, 0, maxShownRecipients) {
		mark.Recipients = append(mark.Recipients, shown(address))
	}
	if mark.From == m.From { // The operator must see all of what they allow.
		mark.Entry, _ = allow.SenderEntry(m.From, m.Aligned)
	}
	mark.Match = j.matchOf(m, f.Fingerprint)
	j.History.Add(mark, m.Keys...) // A request to clear it goes by the first.
}

// shown cuts a stranger's text short, and blanks the characters that steer a terminal or reverse a line.
func shown(text string) string {
	var kept strings.Builder
	runes := 0
	for _, r := range text {
		if runes++; runes > maxShownRunes {
			break
		}
		if !unicode.IsPrint(r) {
			r = ' '
		}
		kept.WriteRune(r)
	}
	return kept.String()
}

// Scored searches the history. It returns the newest first, and says whether there are more.
func (j *Judge) Scored(q history.Query, now time.Time) (marks []client.Mark, more bool, err error) {
	marks, more, err = j.History.Search(q, now)
	list := j.Allowed.List()
	for i, mark := range marks {
		_, marks[i].Allowed = list.Match(client.Message{From: mark.From, Aligned: mark.Aligned})
		marks[i].Why = history.Reason(mark.Finding, mark.Match)
	}
	return marks, more, err
}

// CountSpamReport notes one that is on disk.
func (j *Judge) CountSpamReport() {
	j.record.mu.Lock()
	defer j.record.mu.Unlock()
	j.record.spamReports++
}

// Counters returns how many messages were checked, and what became of them.
func (j *Judge) Counters() map[string]uint64 {
	r := &j.record
	r.mu.Lock()
	defer r.mu.Unlock()
	var checked uint64
	for _, n := range r.byStatus {
		checked += n
	}
	return map[string]uint64{
		"mail_checked":        checked,
		"mail_marked":         r.marked(),
		"mail_hinted":         r.byStatus[client.Suspect] + r.byStatus[client.Similar] + r.byStatus[client.Related],
		"mail_exempt":         r.byStatus[client.Known] + r.byStatus[client.Allowed],
		"mail_remembered":     r.byStatus[client.Remembered],
		"mail_spam":           r.byStatus[client.Spam],
		"mail_spam_reports":   r.spamReports,
		"mail_scored_locally": r.local,
		"mail_known":          r.byStatus[client.Known],
		"mail_stale":          r.stale,
		"mail_unavailable":    r.byStatus[client.Unavailable],
		"mail_uncounted":      r.byStatus[client.Uncounted],
	}
}
