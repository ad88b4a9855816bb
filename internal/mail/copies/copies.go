// Package copies notes which messages a relay has received under which keys, so that they can be found once one is listed or cleared.
// It keeps no subject or text, and of an address only the domain and a hash.
package copies

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/node/spool"
)

const (
	maxAge = 7 * 24 * time.Hour
	// budgetBytes holds about 250,000 messages.
	budgetBytes = 160 << 20
	// A page ends with the part in which it reaches pageCopies.
	pageCopies = 2000
	// unjudged is among the keys of such a copy's line.
	unjudged = "unjudged"
)

// Record is a copy, with what it takes to judge it again. The rest is for no client.
type Record struct {
	client.Copy
	Trace allow.Trace `json:"trace,omitzero"`
	// Sparing has the further keys by which it can be allowed or cleared, in hex.
	Sparing []string `json:"sparing,omitempty"`
}

// Page has some records, in the order in which they were noted. If there are more, Next says from where.
type Page struct {
	Copies []Record
	Next   uint64
}

// Log is safe for concurrent use. Each line of its spool has a copy's keys, a tab, and the copy in JSON.
type Log struct {
	*spool.Spool
	// judging is read-locked from a message's lookup until it is added.
	judging sync.RWMutex

	finding sync.Mutex
	// indexes has the sorted hashes of each part's keys. It takes no memory until somebody asks.
	indexes map[spool.Part][]uint32
	// exempted has the copy keys of those that were found exempt, and when this process learnt that. It is nil until it is read.
	exempted map[string]time.Time
}

// New returns the log in dir.
func New(dir string) *Log {
	return &Log{Spool: spool.New(dir, budgetBytes, maxAge), indexes: map[spool.Part][]uint32{}}
}

// Begin must come before a message is looked up, and add be called after. So whoever sees a listing, and then
// calls Find, gets every message that was looked up too early for it. A nil log keeps nothing.
func (l *Log) Begin() (add func(Record)) {
	if l == nil {
		return func(Record) {}
	}
	l.judging.RLock()
	return func(c Record) {
		defer l.judging.RUnlock()
		keys := c.Keys
		if c.ScoredBy != "" && !slices.Contains(keys, c.ScoredBy) {
			keys = append(slices.Clip(keys), c.ScoredBy)
		}
		if len(keys) > 0 && c.Unjudged() {
			keys = append(slices.Clip(keys), unjudged)
		}
		if len(keys) > 0 && c.Delivery != (client.Delivery{}) {
			text, _ := json.Marshal(c) // Strings and a time of today always encode.
			l.Append(append([]byte(strings.Join(keys, " ")+"\t"), text...))
		}
	}
}

// Find returns a page of the copies that a query asks for. Its keys are in lower case.
func (l *Log) Find(q client.CopyQuery) (page Page, err error) {
	l.judging.Lock()
	page.Copies = []Record{}
	l.judging.Unlock()

	l.finding.Lock()
	defer l.finding.Unlock()
	parts, err := l.Parts(q.From)
	if err != nil {
		return page, err
	}
	maps.DeleteFunc(l.indexes, func(p spool.Part, _ []uint32) bool { return p.Number >= q.From && !slices.Contains(parts, p) })
	if q.Unjudged {
		q.Fingerprints = []string{unjudged}
	}
	wanted, hashes := map[string]bool{}, []uint32{}
	for _, key := range q.Fingerprints {
		wanted[key], hashes = true, append(hashes, crc32.ChecksumIEEE([]byte(key)))
	}
	for _, p := range parts {
		if len(page.Copies) >= pageCopies {
			page.Next = p.Number
			break
		}
		if index, built := l.indexes[p]; built && len(hashes) > 0 && !hasAny(index, hashes) {
			continue
		}
		found, err := l.search(p, wanted)
		if err != nil {
			return page, err
		}
		page.Copies = append(page.Copies, found...)
	}
	return page, nil
}

func hasAny(sorted, hashes []uint32) bool {
	return slices.ContainsFunc(hashes, func(hash uint32) bool {
		_, has := slices.BinarySearch(sorted, hash)
		return has
	})
}

// search reads a part, and indexes it.
func (l *Log) search(p spool.Part, wanted map[string]bool) (found []Record, err error) {
	lines, err := l.Read(p)
	if err != nil {
		return nil, err
	}
	var index []uint32
	for line := range bytes.Lines(lines) {
		keys, text, _ := bytes.Cut(line, []byte("\t"))
		matches := len(wanted) == 0
		for key := range bytes.SplitSeq(keys, []byte(" ")) {
			index, matches = append(index, crc32.ChecksumIEEE(key)), matches || wanted[string(key)]
		}
		if matches {
			if c := (Record{}); json.Unmarshal(text, &c) == nil { // A power cut may have left zeros.
				found = append(found, c)
			}
		}
	}
	slices.Sort(index)
	l.indexes[p] = slices.Clone(slices.Compact(index))
	return found, nil
}
