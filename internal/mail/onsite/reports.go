package onsite

// This file keeps the site's own reports of spam, and weighs them.

import (
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

const (
	// ReportLife is how long a report counts.
	ReportLife = 30 * 24 * time.Hour
	// Withdrawals, and the reports of traps and filters, give way beyond maxReports in all, since a stranger can cause any number.
	// Half as many of them are always kept.
	maxReports = 20_000
	// A person's report never gives way. The operator has room for maxPersonal, and so have all users together.
	maxPersonal = 100_000
	// So that no user shuts the others out, there is room for reserve more, by those who have fewer than fewReports.
	reserve, fewReports = 20_000, 1_000
	// messagesForATrait must have been reported, before a trait counts that wanted mail may well have too.
	messagesForATrait = 3
	// maxDescribed reports of one key are shown.
	maxDescribed = 100
)

// tellingKinds of key count from one message.
var tellingKinds = []string{client.Whole, client.Passage, client.File, client.Pyzor}

// Report is one reporter's word on one message, and a line of the file.
type Report struct {
	client.LocalReport
	Keys []client.Match `json:"keys,omitempty"`
	// Withdrawn ends an earlier one. It is kept too, so that a withdrawal can be told from a lapse.
	Withdrawn bool `json:"withdrawn,omitempty"`

	// since is when it was put in force, or read from the file.
	since int64
}

// name is the same in a report and in any that replaces it.
type name struct {
	client.Reporter
	message string
}

func (r *Report) name() name { return name{r.Reporter, r.Message} }

func (r *Report) stands(now time.Time) bool { return !r.Withdrawn && now.Sub(r.At) < ReportLife }

func (r *Report) isPersonal() bool {
	return !r.Withdrawn && r.By != client.ByTrap && r.By != client.ByFilter
}

// matters is true of a withdrawal for as long as the node may know a copy that its report has marked.
func (r *Report) matters(now time.Time) bool {
	return r.stands(now) || r.Withdrawn && now.Sub(r.At) < ReportLife+rememberedFor
}

// Reports is safe for concurrent use.
type Reports struct {
	users int

	// writing is held for the whole of a change, and mu only while that is put in force. Either allows reading.
	writing sync.Mutex
	file    reportFile
	// rewritten is how many lines the file had when it was last rewritten.
	rewritten int
	mu        sync.RWMutex
	index
	// changed is the latest since, in nanoseconds. It begins at the time, so that an earlier process's is lower.
	changed int64
}

type index struct {
	all map[name]*Report
	// byKey goes by the bytes of a key.
	byKey map[string]*listing
}

type listing struct {
	kind    string
	reports []*Report // Oldest first.
}

func indexOf(reports []*Report) index {
	x := index{map[name]*Report{}, map[string]*listing{}}
	for _, r := range reports {
		x.apply(r)
	}
	return x
}

func (x index) apply(r *Report) {
	if earlier := x.all[r.name()]; earlier != nil {
		x.remove(earlier)
	}
	x.all[r.name()] = r
	for _, match := range r.Keys {
		key := bytesOf(match)
		if x.byKey[key] == nil {
			x.byKey[key] = &listing{kind: match.Kind}
		}
		x.byKey[key].reports = append(x.byKey[key].reports, r)
	}
}

// remove leaves a listing that is empty until the file is next rewritten.
func (x index) remove(r *Report) {
	delete(x.all, r.name())
	for _, match := range r.Keys {
		l := x.byKey[bytesOf(match)]
		l.reports = slices.DeleteFunc(l.reports, func(other *Report) bool { return other == r })
	}
}

func bytesOf(match client.Match) string {
	key, _ := hex.DecodeString(match.Fingerprint) // One that is not hex matches no mail.
	return string(key)
}

func openReports(path string, users int) (*Reports, error) {
	s := &Reports{users: users, file: reportFile{path: path}, changed: time.Now().UnixNano()}
	lines, err := s.file.read()
	for _, r := range lines {
		r.since = s.changed
	}
	s.index = indexOf(lines)
	return s, err
}

// Add returns once a report is on disk and in force. It renews any by the same reporter of the same message.
func (s *Reports) Add(r Report) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	earlier := s.all[r.name()]
	r.Shared = r.Shared || earlier != nil && earlier.Shared
	if r.isPersonal() && earlier == nil && !s.hasRoom(r.Reporter, r.At) {
		return ErrFull
	}
	return s.commit([]*Report{&r}, r.At)
}

// ErrFull is the error of a person's report for which there is no room.
var ErrFull = errors.New("the node keeps no more reports by this reporter; send this one again once some have lapsed")

func (s *Reports) hasRoom(by client.Reporter, now time.Time) bool {
	if len(s.all) < maxPersonal {
		return true
	}
	pooled, own := 0, 0
	for _, r := range s.all {
		if r.isPersonal() && r.stands(now) && (r.By == client.ByOperator) == (by.By == client.ByOperator) {
			pooled++
			if r.Reporter == by {
				own++
			}
		}
	}
	return pooled < maxPersonal || own < fewReports && pooled < maxPersonal+reserve
}

// Withdraw ends those reports with a key that fit, and returns them once that is on disk.
func (s *Reports) Withdraw(key []byte, fit func(client.LocalReport) bool, now time.Time) ([]client.LocalReport, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	ended, lines := []client.LocalReport{}, []*Report(nil)
	for _, r := range s.listingOf(key).reports {
		if r.stands(now) && fit(r.LocalReport) {
			ended, lines = append(ended, r.LocalReport), append(lines, &Report{LocalReport: r.LocalReport, Keys: r.Keys, Withdrawn: true})
		}
	}
	if len(lines) == 0 && !s.file.unsure { // Otherwise it may be the file that has one, from a write that failed.
		return ended, nil
	}
	return ended, s.commit(lines, now)
}

// Withdrawn says whether a report with a key has been.
func (s *Reports) Withdrawn(key []byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.listingOf(key).reports, func(r *Report) bool { return r.Withdrawn })
}

func (s *Reports) commit(lines []*Report, now time.Time) error {
	if s.file.unsure || s.file.lines == 0 || s.file.lines >= max(maxReports, s.rewritten)*5/4 {
		if err := s.rewrite(now); err != nil {
			return err
		}
	}
	if err := s.file.append(lines); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed++
	for _, r := range lines {
		r.since = s.changed
		s.apply(r)
	}
	return nil
}

// rewrite leaves out what has been replaced, has lapsed, or finds no room.
func (s *Reports) rewrite(now time.Time) error {
	byAge := func(a, b *Report) int { return a.At.Compare(b.At) }
	mattering := lo.Filter(slices.SortedFunc(maps.Values(s.all), byAge), func(r *Report, _ int) bool { return r.matters(now) })
	kept, others := lo.FilterReject(mattering, func(r *Report, _ int) bool { return r.isPersonal() })
	room := max(maxReports-len(kept), maxReports/2)
	kept = append(kept, others[max(0, len(others)-room):]...)
	slices.SortFunc(kept, byAge)
	if err := s.file.replace(kept); err != nil {
		return err
	}
	fresh := indexOf(kept)
	s.rewritten = len(kept)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index = fresh
	return nil
}

func (x index) listingOf(key []byte) listing {
	if l := x.byKey[string(key)]; l != nil {
		return *l
	}
	return listing{}
}

// status is Popular if the operator, a trap or enough users have reported a key, and Reported if only fewer have, of this very message.
func (s *Reports) status(key []byte, now time.Time) string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l := s.listingOf(key)
	if len(l.reports) == 0 {
		return client.NotPopular
	}
	needed := lo.Ternary(slices.Contains(tellingKinds, l.kind), 1, messagesForATrait)
	reporters, messages, trusted := map[client.Reporter]bool{}, map[string]bool{}, false
	for _, r := range slices.Backward(l.reports) {
		if !r.stands(now) {
			continue
		}
		trusted = trusted || r.By == client.ByOperator || r.By == client.ByTrap
		reporters[r.Reporter] = true
		if len(messages) < needed {
			messages[r.Message] = true
		}
		if len(messages) == needed && (trusted || len(reporters) >= s.users) {
			return client.Popular
		}
	}
	return lo.Ternary(l.kind == client.Whole && len(reporters) > 0, client.Reported, client.NotPopular)
}

func (s *Reports) latest(key []byte, now time.Time) []client.LocalReport {
	s.mu.RLock()
	defer s.mu.RUnlock()
	found := []client.LocalReport{}
	for _, r := range slices.Backward(s.listingOf(key).reports) {
		if r.stands(now) && len(found) < maxDescribed {
			found = append(found, r.LocalReport)
		}
	}
	return found
}
