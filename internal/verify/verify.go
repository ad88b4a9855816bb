// Package verify checks what a node has exported, without asking any node.
//
// It trusts genesis and the rosters, and nothing in the file: the jury or committee is
// drawn again from the roster version that the file names, and judged by the rules that
// peers use. What passes was signed by a majority of it. The "epoch" and "stale" that
// every answer carries, and a listing's "cleared", are the exporting node's own word, and are not read.
package verify

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// MaxFileBytes has room for the pleas behind any clearing.
const MaxFileBytes = 64 << 20

// Verifier checks one network's files.
type Verifier struct {
	// Past returns a version that is before the chain's, or nil if there is none. It may be nil.
	Past func(version uint64) *roster.Roster
	// Present is the latest chain, which is not the one given to New if the file is old.
	Present *roster.Chain

	genesis *genesis.Genesis
	network *sig.Network
	rosters *roster.Chain
	now     time.Time
}

// New takes the rosters' signatures as checked. It accepts no certificate from later than now.
func New(g *genesis.Genesis, rosters *roster.Chain, now time.Time) Verifier {
	return Verifier{Present: rosters, genesis: g, network: sig.NewNetwork(g.ID()), rosters: rosters, now: now}
}

// File checks a certificate, a clearing, a head or a saved report, in JSON, and returns in words what it shows.
func (v Verifier) File(data []byte) (string, error) {
	var has struct{ Update, State, Sound, Head, Pleas, Summaries json.RawMessage }
	if err := json.Unmarshal(data, &has); err != nil {
		return "", fmt.Errorf("it is not a JSON object: %w", err)
	}
	switch {
	case has.Update != nil && has.State == nil:
		return decode(data, v.certificate)
	case has.State != nil && has.Update == nil:
		return decode(data, v.report)
	case has.Pleas != nil:
		return decode(data, v.clearing)
	case has.Summaries != nil:
		return decode(data, v.memory)
	case has.Sound != nil:
		return decode(data, v.head)
	case has.Head != nil && has.State == nil:
		return "", errors.New("it only names a head; GET /v1/head?digest=DIGEST gives that with its signatures")
	}
	return "", errors.New("it is neither a certificate from `tallyfold explain --out` nor an answer of GET /v1/reports or /v1/head")
}

// RosterVersion returns the version that a file names, or 0.
func RosterVersion(data []byte) uint64 {
	var named struct {
		Version uint64 `json:"roster_version"`
		Head    client.Head
	}
	_ = json.Unmarshal(data, &named) // File says what is wrong with it.
	return cmp.Or(named.Version, named.Head.RosterVersion)
}

func decode[T any](data []byte, check func(T) (string, error)) (string, error) {
	var file T
	if err := json.Unmarshal(data, &file); err != nil {
		return "", fmt.Errorf("a field is malformed: %w", err)
	}
	return check(file)
}

// under returns the rules under a roster version.
func (v Verifier) under(version uint64) (*rules.Version, error) {
	r := v.rosters.Version(version)
	if r == nil {
		return nil, fmt.Errorf("it needs roster %d, which is not here; try `tallyfold roster fetch`", version)
	}
	under := rules.New(v.genesis, v.network, r)
	under.Previous = v.rosters.Version(version - 1)
	return under, nil
}

// governing returns the version that is in force in an epoch, or if that is not known, an earlier one.
func (v Verifier) governing(epoch uint64) (_ *roster.Roster, known bool) {
	low, high := v.rosters.At(epoch), v.Present.At(epoch)
	if high.FromEpoch <= epoch {
		return high, true
	}
	for low.Version >= v.rosters.Latest().Version && high.Version > low.Version+1 {
		switch between := v.past((low.Version + high.Version) / 2); {
		case between == nil:
			return low, false
		case between.FromEpoch <= epoch:
			low = between
		default:
			high = between
		}
	}
	return low, true
}

func (v Verifier) past(version uint64) *roster.Roster {
	if v.Past == nil {
		return nil
	}
	return v.Past(version)
}

func parseItem(scheme, fingerprint string) (evidence.Item, error) {
	s, err := evidence.ParseScheme(scheme)
	if err != nil {
		return "", err
	}
	raw, err := hex.DecodeString(fingerprint)
	if err != nil {
		return "", fmt.Errorf("the fingerprint is not in hex: %w", err)
	}
	return evidence.NewItem(s, raw)
}

func sameIDs(ids []roster.ID, inFile []uint32) bool {
	return slices.EqualFunc(ids, inFile, func(a roster.ID, b uint32) bool { return uint32(a) == b })
}
