package judge

// This file scores mail by the site's own evidence, and adds to that. The same rules apply as to a network's.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Alone is the [Network] of a node that has none. It takes every key, and lists nothing.
type Alone struct{}

// Schemes has one, or no key would be looked up.
func (Alone) Schemes() []string { return []string{claim} }

// Observe discards.
func (Alone) Observe(observations []client.Observation) []error {
	return make([]error, len(observations))
}

// Read calls read once.
func (Alone) Read(read func()) { read() }

// LookUp names no scheme.
func (Alone) LookUp(string, []byte) client.Verdict {
	return client.Verdict{Status: client.NotPopular}
}

// ClearedBy is never asked, as nothing is cleared.
func (Alone) ClearedBy([]byte, func([]string) bool) bool { return false }

// Keep has nothing to keep.
func (Alone) Keep(string, []byte) {}

// siteView lists what the site's own evidence does. The network's clearings hold for that too.
type siteView struct {
	Alone
	evidence *onsite.Evidence
	network  Network
	now      time.Time
}

func (j *Judge) siteView(n Network, now time.Time) Network {
	if j.Site == nil {
		return Alone{}
	}
	return siteView{evidence: j.Site, network: n, now: now}
}

func (s siteView) LookUp(_ string, key []byte) client.Verdict {
	v := s.evidence.Verdict(key, s.now)
	if v.Status != client.NotPopular || v.Remembered != nil {
		v.Cleared = lastCleared(s.network, key, s.network.LookUp(s.network.Schemes()[0], key))
	}
	return v
}

// sightedHere returns what the site's count of recipients says of a message. A post to a list has many too,
// so that is only a hint until somebody has reported the message.
func sightedHere(site Network, s *suit) client.Finding {
	f := s.plan.lookUp(site, s.Named)
	if f.Score > relatedScore && gravestOf(site, s.spam.marks()).Score == 0 {
		f.Status, f.Score = client.Related, relatedScore
	}
	return f
}

// countCopy takes each Message-ID for another recipient, if a filter names none.
func (j *Judge) countCopy(m client.Message, keys []client.Key, now time.Time) {
	if j.Site == nil || m.Outgoing {
		return
	}
	recipients := lo.CoalesceSliceOrEmpty(m.Readers, m.Recipients)
	if len(recipients) == 0 {
		recipients = []string{hex.EncodeToString([]byte(m.MessageID))}
	}
	j.Site.Counts.Add(keys, recipients, now.Add(-time.Duration(m.WaitedMS)*time.Millisecond))
}

// NoteReport puts a report in force at this site, under the keys that [Judge.Denounce] gave. It returns once that is on disk.
func (j *Judge) NoteReport(r client.SpamReport, keys []client.Key, shared bool, now time.Time) error {
	if j.Site == nil {
		return nil
	}
	name, matches := hex.EncodeToString(nameOf(r.Message)), j.matchesOf(r.Message)
	report := onsite.Report{LocalReport: client.LocalReport{Reporter: filledIn(r.Reporter), At: now.UTC(), Message: name, Shared: shared}}
	reported := lo.Map(keys, func(key client.Key, _ int) string { return hex.EncodeToString(key.Fingerprint) })
	for _, key := range lo.Uniq(append(reported, name)) {
		report.Keys = append(report.Keys, client.Match{Fingerprint: key, Kind: matches[key].Kind})
	}
	if !r.Message.Spared || r.Message.Tailored { // Otherwise reports only hint, and the ports know only hit and miss.
		for _, digest := range r.Digests {
			report.Keys = append(report.Keys, client.Match{Fingerprint: hex.EncodeToString(digest), Kind: client.Pyzor})
		}
	}
	return j.Site.Reports.Add(report)
}

// nameOf returns what stands for a reported message, whatever the stock: the key of its whole, or if it has none, a hash of its header.
func nameOf(m client.Message) []byte {
	if own := SpamPlanFor(m, false, new(stock.Stock)).Own; len(own) > 0 {
		return own[0]
	}
	return nameByHeader(m)
}

func nameByHeader(m client.Message) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", m.From, m.Subject, m.MessageID))
	return sum[:fingerprint.Size]
}

func filledIn(r client.Reporter) client.Reporter {
	r.By = cmp.Or(r.By, client.ByUser)
	r.User = lo.Ternary(r.By == client.ByUser, strings.ToLower(shown(r.User)), "") // A login may be typed in either case.
	return r
}

// Withdraw ends the reports of a message, and those of other copies that mark it. If there is none, it ends all that have a key.
// Only the operator can end another's.
func (j *Judge) Withdraw(by client.Reporter, m *client.Message, key []byte, now time.Time) ([]client.LocalReport, error) {
	theirs := func(r client.LocalReport) bool { return by.By == client.ByOperator || r.Reporter == filledIn(by) }
	if m == nil {
		return j.Site.Reports.Withdraw(key, theirs, now)
	}
	marks, ended := j.suitFor(*m, now).spam.marks(), []client.LocalReport{}
	var err error
	for _, key := range append([][]byte{nameOf(*m), nameByHeader(*m)}, marks...) { // It may have had no whole when it was reported.
		marksIt := slices.ContainsFunc(marks, func(mark []byte) bool { return bytes.Equal(mark, key) })
		more, failed := j.Site.Reports.Withdraw(key, func(r client.LocalReport) bool {
			return theirs(r) && (marksIt || r.Message == hex.EncodeToString(key))
		}, now)
		ended, err = append(ended, more...), cmp.Or(err, failed)
	}
	return ended, err
}
