// Package evidence says what shows that a peer holds an item.
//
// Evidence is bound to its item, holder and date, and anyone with genesis and
// the roster can check it. So a report needs no other signature: a forwarder
// can drop or repeat one, but cannot make one.
package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	stampDomain sig.Domain = "stamp"
	claimDomain sig.Domain = "claim"
)

// Evidence is a source's index (0 but in a stamp), a date in Unix milliseconds and a signature.
// In the dkim scheme an excerpt follows.
const (
	headerBytes = 1 + 6
	// SignedBytes is the length of all but the excerpt.
	SignedBytes = headerBytes + sig.SignatureSize
)

// fits says whether a scheme's evidence can have this length.
func (s Scheme) fits(evidence []byte) bool {
	return len(evidence) == SignedBytes || s == DKIM && len(evidence) > SignedBytes && len(evidence) <= SignedBytes+excerpt.MaxBytes
}

// Report is a holder's word that it holds an item, with its evidence.
type Report struct {
	Item     Item
	Holder   roster.ID
	Evidence []byte
}

// NewStamp is what genesis's source number `source` signs on delivering a message.
func NewStamp(net *sig.Network, source int, key *sig.PrivateKey, fingerprint []byte, recipient roster.ID, at time.Time) []byte {
	h := header(source, at)
	return append(h, net.Sign(key, stampDomain, signed(h, recipient, string(fingerprint)))...)
}

// NewClaim is what a holder signs on seeing a message.
func NewClaim(net *sig.Network, key *sig.PrivateKey, fingerprint []byte, holder roster.ID, at time.Time) []byte {
	h := header(0, at)
	return append(h, net.Sign(key, claimDomain, signed(h, holder, string(fingerprint)))...)
}

func header(source int, at time.Time) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, SignedBytes+1), uint64(at.UnixMilli()))[1:]
	b[0] = byte(source)
	return b
}

func signed(header []byte, holder roster.ID, fingerprint string) []byte {
	b := append(make([]byte, 0, headerBytes+4+len(fingerprint)), header...)
	return append(binary.BigEndian.AppendUint32(b, uint32(holder)), fingerprint...)
}

// Date returns the time that evidence names, unchecked; the zero time if it names none.
func Date(evidence []byte) time.Time {
	if len(evidence) < headerBytes {
		return time.Time{}
	}
	var ms [8]byte
	copy(ms[2:], evidence[1:headerBytes])
	return time.UnixMilli(int64(binary.BigEndian.Uint64(ms[:])))
}

// ErrForged is evidence whose signature does not hold.
var ErrForged = errors.New("the evidence is not signed for this fingerprint and this peer")

// Rules checks evidence for one epoch. All honest peers come to the same
// result, so whoever vouches for a report that fails is a liar.
type Rules struct {
	Genesis *genesis.Genesis
	Network *sig.Network
	Rosters *roster.Chain
	// Epoch is 0 to judge each report in the epoch of its own date.
	Epoch uint64
}

// Check returns why the report does not count in the epoch, or nil.
func (r Rules) Check(report Report) error {
	c, err := r.claim(report)
	if err == nil && !r.Network.Verify(c.Key, c.Domain, c.Body, c.Signature) {
		return ErrForged
	}
	return err
}

// CheckOwn is Check for a report whose signature the caller has just made, with its key in the roster.
func (r Rules) CheckOwn(report Report) error {
	_, err := r.claim(report)
	return err
}

// CheckEach says which reports count. It costs half of what Check does for each.
func (r Rules) CheckEach(reports []Report) []bool {
	counts := make([]bool, len(reports))
	claims := make([]sig.Claim, 0, len(reports))
	for i, report := range reports {
		if c, err := r.claim(report); err == nil {
			claims, counts[i] = append(claims, c), true
		}
	}
	signed := r.Network.VerifyEach(claims)
	for i := range counts {
		if counts[i] {
			counts[i], signed = signed[0], signed[1:]
		}
	}
	return counts
}

// CheckAll says whether every report counts. Unlike CheckEach it does not look for the false ones, so liars cannot make it dear.
func (r Rules) CheckAll(reports []Report) bool {
	claims := make([]sig.Claim, len(reports))
	for i, report := range reports {
		var err error
		if claims[i], err = r.claim(report); err != nil {
			return false
		}
	}
	return r.Network.VerifyAll(claims)
}

// Live says whether evidence is dated so as to count in the epoch.
func (r Rules) Live(evidence []byte) bool {
	dated := r.Genesis.EpochAt(Date(evidence))
	return dated != 0 && (r.Epoch == 0 || dated <= r.Epoch && r.Epoch < dated+uint64(r.Genesis.Hold))
}

// Possible says whether a report's date counts in the epoch, and its holder was on the roster then. It costs next to nothing.
func (r Rules) Possible(report Report) bool {
	if !r.Live(report.Evidence) {
		return false
	}
	_, enrolled := r.Rosters.At(r.Genesis.EpochAt(Date(report.Evidence))).Key(report.Holder)
	return enrolled
}

// claim checks all but the signature of the source or holder, which it returns: those can be checked in batches.
func (r Rules) claim(report Report) (sig.Claim, error) {
	scheme, ev := report.Item.Scheme(), report.Evidence
	if !slices.Contains(r.Genesis.Schemes, scheme.String()) {
		return sig.Claim{}, fmt.Errorf("this network does not accept %v; it accepts %v", scheme, r.Genesis.Schemes)
	}
	if !scheme.fits(ev) {
		return sig.Claim{}, fmt.Errorf("evidence for a %v cannot be %d bytes", scheme, len(ev))
	}
	if !r.Live(ev) {
		return sig.Claim{}, fmt.Errorf("evidence dated %v does not count in epoch %d", Date(ev).UTC(), r.Epoch)
	}
	key, enrolled := r.Rosters.At(r.Genesis.EpochAt(Date(ev))).Key(report.Holder)
	if !enrolled {
		return sig.Claim{}, fmt.Errorf("peer %d was not on the roster at the evidence's date", report.Holder)
	}
	c := sig.Claim{
		Key: key, Domain: claimDomain,
		Body:      signed(ev[:headerBytes], report.Holder, string(report.Item[1:])),
		Signature: ev[headerBytes:SignedBytes],
	}
	switch scheme {
	case DKIM:
		c.Domain, c.Body = dkimDomain, append(c.Body, ev[SignedBytes:]...)
		return c, checkExcerpt(report)
	case Stamp:
		if int(ev[0]) >= len(r.Genesis.Sources) {
			return sig.Claim{}, fmt.Errorf("genesis has no source %d", ev[0])
		}
		c.Key, c.Domain = r.Genesis.Sources[ev[0]], stampDomain
	}
	return c, nil
}
