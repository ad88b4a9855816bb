package change

import (
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

const standingDomain sig.Domain = "standing"

// maxStandingBytes has room for the names of a ballot's votes.
const maxStandingBytes = 20 * MaxChanges

// Standing is an authority's word on which of its operator's votes stood at some time. Unlike a ballot, it is for no one version.
type Standing struct {
	At        time.Time `json:"at"`
	Votes     string    `json:"votes,omitempty"` // their names, which mean something only to that authority
	Signature []byte    `json:"signature,omitempty"`
}

// Sign returns the Standing as that of the authority with this key.
func (s Standing) Sign(net *sig.Network, key *sig.PrivateKey) Standing {
	s.Signature = nil
	s.Signature = net.Sign(key, standingDomain, encode(s))
	return s
}

// Verify reports whether it is within its limit, and is that authority's.
func (s Standing) Verify(net *sig.Network, authority sig.PublicKey) bool {
	signature := s.Signature
	s.Signature = nil
	return len(s.Votes) <= maxStandingBytes && net.Verify(authority, standingDomain, encode(s), signature)
}
