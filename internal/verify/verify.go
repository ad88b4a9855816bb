// Package verify checks what a node has exported, without asking any node.
//
// It trusts genesis and the rosters, and nothing in the file: the beacon is
// checked, and the jury or committee is drawn from it again. What passes was
// signed by a majority of that jury or committee. The "epoch" and "stale" that
// every answer carries are the exporting node's own word, and are not read.
package verify

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// MaxFileBytes has room for the largest edition or leaf, with the largest jury's signatures.
const MaxFileBytes = 4 << 20

// Verifier checks one network's files.
type Verifier struct{ kit *role.Kit }

// New takes the rosters' signatures as checked.
func New(g *genesis.Genesis, rosters *roster.Chain) Verifier {
	return Verifier{&role.Kit{Genesis: g, Network: sig.NewNetwork(g.ID()), Rosters: rosters}}
}

// File checks a certificate or a saved report, in JSON, and returns in words what it shows.
func (v Verifier) File(data []byte) (string, error) {
	var has struct{ Edition, State json.RawMessage }
	if err := json.Unmarshal(data, &has); err != nil {
		return "", fmt.Errorf("it is not a JSON object: %w", err)
	}
	switch {
	case has.Edition != nil && has.State == nil:
		return decode(data, v.certificate)
	case has.State != nil && has.Edition == nil:
		return decode(data, v.report)
	}
	return "", errors.New("it is neither a certificate from `tallyfold explain --out` nor an answer of GET /v1/reports")
}

func decode[T client.Certificate | client.Report](data []byte, check func(T) (string, error)) (string, error) {
	var file T
	if err := json.Unmarshal(data, &file); err != nil {
		return "", fmt.Errorf("a field is malformed: %w", err)
	}
	return check(file)
}

// view checks an epoch's beacon, and returns what it fixes.
func (v Verifier) view(epoch uint64, value []byte) (*role.View, error) {
	k := v.kit
	r := k.Rosters.At(epoch)
	if epoch == 0 || !beacon.BLS.Verify(r.Beacon, k.Network.ID, epoch, value) {
		return nil, fmt.Errorf("the beacon is not that of epoch %d under roster %d of this network", epoch, r.Version)
	}
	return role.NewView(k, epoch, value, overlay.New(k.Genesis, k.Network.ID, r), nil), nil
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

// panel is a jury or a committee, and what a majority of it should have signed.
type panel struct {
	name     string
	has      func(roster.ID) bool
	majority int
	domain   sig.Domain
	body     []byte
}

func (p panel) check(v *role.View, signatures []role.Signature) error {
	seen := map[roster.ID]bool{}
	for _, s := range signatures {
		switch {
		case seen[s.Signer]:
			return fmt.Errorf("peer %d has signed twice", s.Signer)
		case !p.has(s.Signer):
			return fmt.Errorf("peer %d is not on the %s", s.Signer, p.name)
		case !v.Verify(s.Signer, p.domain, p.body, s.Bytes):
			return fmt.Errorf("the signature of peer %d is not for this %s: one or the other has been altered", s.Signer, p.domain)
		}
		seen[s.Signer] = true
	}
	if len(signatures) < p.majority {
		return fmt.Errorf("it has %d signatures, and a majority of the %s is %d", len(signatures), p.name, p.majority)
	}
	return nil
}
