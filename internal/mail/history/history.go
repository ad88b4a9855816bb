// Package history keeps a week of the mail that a site has scored, with senders, recipients and subjects, and searches it.
//
// Promise: adding never waits for the disk. A crash loses the last second.
package history

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/spool"
)

// DirName is where a node's data folder keeps it.
const DirName = "scored.v1"

const (
	maxAge = 7 * 24 * time.Hour
	// budgetBytes holds about 150,000 messages.
	budgetBytes = 128 << 20
)

// Log is safe for concurrent use. Each line of its spool has the words that a search looks at, in lower case and
// with the status first; then a tab, and the message in JSON.
type Log struct{ *spool.Spool }

// New returns the log in dir. The zero value keeps nothing.
func New(dir string) Log { return Log{spool.New(dir, budgetBytes, maxAge)} }

// Add takes a message whose texts have only printable characters. A search finds it by these keys too.
func (l Log) Add(m client.Mark, keys ...client.Key) {
	words := append([]string{m.Status, m.Fingerprint, m.Server, m.QueueID, m.MessageID, m.From, m.Subject}, m.Recipients...)
	for _, key := range keys {
		if text := hex.EncodeToString(key.Fingerprint); text != m.Fingerprint {
			words = append(words, text)
		}
	}
	text, _ := json.Marshal(m) // Strings and a time of today always encode.
	l.Append(append([]byte(strings.ToLower(strings.Join(words, " "))+"\t"), text...))
}

// Query asks for the latest messages that have all of some words, or parts of words, in either case.
type Query struct {
	Words string
	Limit int
	// OnlyMarks leaves out what was only hinted at.
	OnlyMarks bool
}

// Search returns them newest first, and says whether there are more.
func (l Log) Search(q Query, now time.Time) (found []client.Mark, more bool, err error) {
	parts, err := l.Parts(0)
	if err != nil {
		return nil, false, err
	}
	found, wanted := []client.Mark{}, bytes.Fields([]byte(strings.ToLower(q.Words)))
	for _, part := range slices.Backward(parts) {
		lines, err := l.Read(part)
		if err != nil {
			return nil, false, err
		}
		for _, line := range slices.Backward(slices.Collect(bytes.Lines(lines))) {
			var m client.Mark
			words, text, _ := bytes.Cut(line, []byte("\t"))
			if !matches(words, wanted, q.OnlyMarks) || json.Unmarshal(text, &m) != nil || now.Sub(m.At) > maxAge { // A power cut may have left zeros.
				continue
			}
			if len(found) == q.Limit {
				return found, true, nil
			}
			found = append(found, m)
		}
	}
	return found, false, nil
}

func matches(words []byte, wanted [][]byte, onlyMarks bool) bool {
	if status, _, _ := bytes.Cut(words, []byte(" ")); onlyMarks && !(client.Finding{Status: string(status)}).Marked() {
		return false
	}
	return !slices.ContainsFunc(wanted, func(word []byte) bool { return !bytes.Contains(words, word) })
}
