package judge

import (
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
)

const (
	// maxMarks are kept. An older one gives way to a newer.
	maxMarks = 100
	// maxShownRunes of a sender or a subject are kept.
	maxShownRunes = 200
)

// record is what has become of this relay's mail since the node started.
type record struct {
	mu          sync.Mutex
	byStatus    map[string]uint64
	marks       []client.Mark // Oldest first.
	spamReports uint64
}

func (r *record) add(m client.Message, f client.Finding, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byStatus == nil {
		r.byStatus = map[string]uint64{}
	}
	r.byStatus[f.Status]++
	if !f.Marked() {
		return
	}
	mark := client.Mark{Finding: f, Number: r.marked(), At: now.UTC(), From: shown(m.From), Aligned: m.Aligned, Subject: shown(m.Subject)}
	if mark.From == m.From { // The operator must see all of what they allow.
		mark.Entry, _ = allow.SenderEntry(m.From, m.Aligned)
	}
	if r.marks = append(r.marks, mark); len(r.marks) > maxMarks {
		r.marks = slices.Delete(r.marks, 0, 1)
	}
}

func (r *record) marked() uint64 {
	return r.byStatus[client.Spam] + r.byStatus[client.Popular] + r.byStatus[client.Remembered] + r.byStatus[client.Reported]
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

// Marks returns the latest, newest first.
func (j *Judge) Marks() []client.Mark {
	j.record.mu.Lock()
	marks := append([]client.Mark{}, j.record.marks...)
	j.record.mu.Unlock()
	slices.Reverse(marks)
	list := j.Allowed.List()
	for i, mark := range marks {
		_, marks[i].Allowed = list.Match(client.Message{From: mark.From, Aligned: mark.Aligned})
	}
	return marks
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
		"mail_checked":      checked,
		"mail_marked":       r.marked(),
		"mail_hinted":       r.byStatus[client.Suspect] + r.byStatus[client.Similar] + r.byStatus[client.Related],
		"mail_exempt":       r.byStatus[client.Known] + r.byStatus[client.Allowed],
		"mail_remembered":   r.byStatus[client.Remembered],
		"mail_spam":         r.byStatus[client.Spam],
		"mail_spam_reports": r.spamReports,
		"mail_known":        r.byStatus[client.Known],
		"mail_stale":        r.byStatus[client.Stale],
		"mail_unavailable":  r.byStatus[client.Unavailable],
		"mail_uncounted":    r.byStatus[client.Uncounted],
	}
}
