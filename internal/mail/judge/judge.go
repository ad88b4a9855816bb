// Package judge decides, inside a node, what is said of each message that its relay receives.
//
// In order: mail from a known sender is neither reported nor looked up. All other mail is
// reported: a familiar sender's under keys of its own. It is then marked if one of its keys is listed or remembered, unless the allow list has it.
//
// Senders and subjects are kept only for the latest marks, and only in memory.
package judge

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The scores are below the 5 at which SpamAssassin calls a message spam, and the 4 at which Rspamd
// first acts. A memory scores less, since it also prolongs a listing that liars made.
// A new sender scores least, since its newsletter cannot be told from one more copy of a clone.
const (
	popularScore    = 3
	rememberedScore = 2
	newSenderScore  = 1
)

// Why a message is uncounted.
const (
	reasonEmpty    = "empty"
	reasonNoScheme = "no_scheme" // The network accepts neither stamps nor claims.
)

var (
	stamp = evidence.Stamp.String()
	claim = evidence.Claim.String()
)

// Network is the node's view of the network, while one message is judged.
type Network interface {
	Schemes() []string
	// Observe does not wait for the disk: one sighting is not worth delaying mail for.
	// It returns an error, or nil, for each observation.
	Observe([]client.Observation) []error
	// Read calls read until its lookups are all of one moment.
	Read(read func())
	LookUp(scheme string, fingerprint []byte) client.Verdict
	// Keep asks that a remembered listing be among the last to be forgotten.
	Keep(scheme string, fingerprint []byte)
}

// Judge is safe for concurrent use.
type Judge struct {
	Allowed *allow.File
	Senders *known.File
	record  record
}

// Judge reports a message, and finds out whether it is bulk. The finding stands even
// if there is an error, which says why a key was not reported as asked.
func (j *Judge) Judge(n Network, m client.Message, now time.Time) (f client.Finding, unreported error) {
	domain := m.From[strings.LastIndexByte(m.From, '@')+1:]
	if m.Aligned && j.Senders.Knows(domain, now) {
		f.Status = client.Known
	} else {
		f, unreported = j.count(n, m, domain, now)
	}
	if kind, ok := j.Allowed.List().Match(m); ok && f.Status != client.Known {
		f = client.Finding{Status: client.Allowed, Reason: kind, Scheme: f.Scheme, Fingerprint: f.Fingerprint}
	}
	j.record.add(m, f, now)
	return f, unreported
}

// count reports and looks up the keys that apply to a sender that is not known.
func (j *Judge) count(n Network, m client.Message, domain string, now time.Time) (f client.Finding, unreported error) {
	familiar := m.Aligned && len(m.FamiliarKeys) > 0 && j.Senders.Familiar(domain, now)
	keys := m.Keys
	if familiar {
		keys = m.FamiliarKeys
	}
	unreported = report(n, keys)
	n.Read(func() { f = lookUp(n, keys) })
	if f.Marked() && m.Named && !familiar && !j.Senders.Shared(domain) {
		f.Score, f.Reason = newSenderScore, client.NewSender
	}
	return f, unreported
}

// report claims a key even if it has a stamp. Each scheme is counted apart, so a campaign
// that reaches both gateways and other relays would otherwise be split between the two.
func report(n Network, keys []client.Key) error {
	var stamps, claims []client.Observation
	for _, key := range keys {
		name := hex.EncodeToString(key.Fingerprint)
		if key.Stamp != nil {
			stamps = append(stamps, client.Observation{Fingerprint: name, Scheme: stamp, Evidence: key.Stamp})
		}
		claims = append(claims, client.Observation{Fingerprint: name, Scheme: claim})
	}
	failures := n.Observe(stamps)
	if slices.Contains(n.Schemes(), claim) {
		failures = append(failures, n.Observe(claims)...)
	}
	return errors.Join(failures...)
}

// lookUp returns the gravest finding of any key. Among equals, a stamp comes before a claim.
func lookUp(n Network, keys []client.Key) client.Finding {
	if len(keys) == 0 {
		return client.Finding{Status: client.Uncounted, Reason: reasonEmpty}
	}
	gravest := client.Finding{Status: client.Uncounted, Reason: reasonNoScheme}
	for _, scheme := range []string{stamp, claim} {
		if !slices.Contains(n.Schemes(), scheme) {
			continue
		}
		for _, key := range keys {
			f := findingOf(n.LookUp(scheme, key.Fingerprint))
			if f.Status == client.Remembered {
				n.Keep(scheme, key.Fingerprint)
			}
			if gravity(f) > gravity(gravest) {
				gravest = f
			}
		}
	}
	return gravest
}

func findingOf(v client.Verdict) client.Finding {
	f := client.Finding{Status: v.Status, Scheme: v.Scheme, Fingerprint: v.Fingerprint, Count: v.Count}
	switch {
	case v.Status == client.Popular:
		f.Score = popularScore
	case v.Remembered != nil:
		f.Status, f.Score, f.AgeSeconds = client.Remembered, rememberedScore, v.Remembered.AgeSeconds
	case v.MemoryUnread: // It may be remembered, and then its sender must not be learnt.
		f.Status = client.Stale
	}
	return f
}

var mildestFirst = []string{client.Uncounted, client.NotPopular, client.Stale, client.Remembered, client.Popular}

func gravity(f client.Finding) int { return slices.Index(mildestFirst, f.Status) }
