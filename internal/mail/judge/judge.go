// Package judge decides, inside a node, what is said of each message that its relay receives.
//
// In order: mail from a known sender is neither reported nor looked up. All other mail is
// reported: a familiar sender's under keys of its own. It is then marked if its copy key is listed or remembered,
// unless it is signed or spared, or the allow list has it. A listing of its traits only hints.
// Reports of spam are counted under other keys, and outweigh sightings. The site's own evidence is weighed beside the network's.
//
// Senders and subjects are kept only of mail that has a score, and only for a week.
package judge

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/mail/stock"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

var (
	stamp = evidence.Stamp.String()
	claim = evidence.Claim.String()
)

// ErrPutOff is among the errors of a kept message that must be sent again. It is judged only once it is taken.
var ErrPutOff = errors.New("send the message again")

// Network is the node's view of the network, while one message is judged.
type Network interface {
	Schemes() []string
	// Observe waits for the disk only if the message is kept: one sighting is not worth delaying mail for.
	// It returns an error, or nil, for each observation.
	Observe([]client.Observation) []error
	// Read calls read until its lookups are all of one moment.
	Read(read func())
	// LookUp may leave the fingerprint out. Nearly all of a message's verdicts are dropped.
	LookUp(scheme string, fingerprint []byte) client.Verdict
	// ClearedBy says whether a key that is cleared would be so by those requests alone whose keys fit.
	ClearedBy(key []byte, fit func(keys []string) bool) bool
	// Keep asks that a remembered listing be among the last to be forgotten.
	Keep(scheme string, fingerprint []byte)
}

// Judge is safe for concurrent use.
type Judge struct {
	Allowed *allow.File
	Senders *known.File
	Stock   stock.Stock
	Copies  *copies.Log
	History history.Log
	// Site is nil if only the network's evidence is to count.
	Site   *onsite.Evidence
	record record
}

// Judge reports a message, and finds out whether it is bulk. The finding stands even
// if there is an error, which says why a key was not reported as asked.
func (j *Judge) Judge(n Network, m client.Message, now time.Time) (f client.Finding, unreported error) {
	if j.knows(m, now) {
		f.Status = client.Known
		j.learnFromKnown(m, now)
		j.note(m, verdict{Finding: f}, now)
		return f, nil
	}
	s, list := j.suitFor(m, now), j.Allowed.List()
	stamps, claims := Observations(n.Schemes(), s.plan.Report)
	unreported = errors.Join(append(n.Observe(stamps), n.Observe(claims)...)...)
	if errors.Is(unreported, ErrPutOff) {
		return f, unreported
	}
	var v verdict
	add := j.Copies.Begin()
	defer func() { add(copyOf(s, v.asDelivered(m), list, now)) }()
	j.countCopy(m, s.plan.Report, now)
	v = j.decide(n, list, s, now)
	j.learn(m, s.plan, v.weighed, now)
	j.note(m, v.asDelivered(m), now)
	return v.Finding, unreported
}

// Forecast returns what a message would get now, and all the keys that could give it a score. It changes nothing.
func (j *Judge) Forecast(n Network, m client.Message, now time.Time) (client.Finding, []client.Match) {
	keys := lo.Values(j.matchesOf(m))
	slices.SortFunc(keys, func(a, b client.Match) int { return strings.Compare(a.Fingerprint, b.Fingerprint) })
	return j.decide(n, j.Allowed.List(), j.suitFor(m, now), now).Finding, keys
}

// Observations claims a key even if it has a stamp. Each scheme is counted apart, so a campaign
// that reaches both gateways and other relays would otherwise be split between the two.
func Observations(schemes []string, keys []client.Key) (stamps, claims []client.Observation) {
	for _, key := range keys {
		name := hex.EncodeToString(key.Fingerprint)
		if key.Stamp != nil {
			stamps = append(stamps, client.Observation{Fingerprint: name, Scheme: stamp, Evidence: key.Stamp})
		}
		claims = append(claims, client.Observation{Fingerprint: name, Scheme: claim})
	}
	if slices.Contains(schemes, claim) {
		return stamps, claims
	}
	return stamps, nil
}
