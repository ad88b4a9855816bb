package change

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	invitationDomain sig.Domain = "invitation"
	passDomain       sig.Domain = "pass"

	linkPrefix = "tallyfold:"
)

// Link tells a stranger where to find a network, and how to know it. With an Invitation, it is a secret.
type Link struct {
	Addresses  []string // of authorities
	Network    [32]byte
	Invitation *Invitation
}

// Terms is the public part of an invitation.
type Terms struct {
	Giver    sig.PublicKey `json:"giver"`    // an authority
	Serial   sig.PublicKey `json:"serial"`   // a key made for this invitation alone
	Expires  int64         `json:"expires"`  // in seconds since 1970
	Approval bool          `json:"approval"` // the giver's ballot must be among those that admit
}

// Invitation lets one peer join.
type Invitation struct {
	Grant
	// Version is the giver's latest when it made the invitation, which no version up to that can have spent; or 0.
	Version uint64
}

// Grant is the part of an invitation that every link has.
type Grant struct {
	Terms
	Signature sig.Signature // the giver's, over the Terms and any Version
	Secret    [32]byte      // the seed of the Serial
}

// Pass is an invitation as it is shown to the authorities: bound to one
// applicant's key, and without its secret, so that none of them can steal it.
type Pass struct {
	Terms
	Version   uint64 `json:"version,omitempty"`
	Signature []byte `json:"signature"`
	Binding   []byte `json:"binding"` // the Serial's signature over the applicant's key
}

// Invite makes an invitation out of a random secret.
func Invite(net *sig.Network, giver *sig.PrivateKey, secret [32]byte, expires time.Time, approval bool) *Invitation {
	terms := Terms{giver.Public(), sig.FromSeed(secret).Public(), expires.Unix(), approval}
	return Invitation{Grant: Grant{Terms: terms, Secret: secret}}.After(net, giver, 0)
}

// After returns the invitation as one that was made after a version.
func (i Invitation) After(net *sig.Network, giver *sig.PrivateKey, version uint64) *Invitation {
	i.Version, i.Signature = version, sig.Signature(net.Sign(giver, invitationDomain, appendVersion(pack(i.Terms), version)))
	return &i
}

func appendVersion(b []byte, version uint64) []byte {
	if version == 0 {
		return b
	}
	return binary.AppendUvarint(b, version)
}

// Apply returns the change by which the holder of a card joins.
func (i *Invitation) Apply(net *sig.Network, c card.Card) Change {
	binding := net.Sign(sig.FromSeed(i.Secret), passDomain, c.Key[:])
	return Change{Kind: Join, Key: c.Key, Card: &c, Pass: &Pass{i.Terms, i.Version, i.Signature[:], binding}}
}

// Verify reports whether the giver made the invitation, and its holder bound it to this key.
func (p *Pass) Verify(net *sig.Network, applicant sig.PublicKey) bool {
	return net.Verify(p.Giver, invitationDomain, appendVersion(pack(p.Terms), p.Version), p.Signature) &&
		net.Verify(p.Serial, passDomain, applicant[:], p.Binding)
}

func pack(value any) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, value) // It fails only for a type of no fixed size.
	return data
}

// String returns the link as one word: tallyfold:ADDRESS,.../NETWORK[/INVITATION].
// People paste it into a shell, so it leaves out whatever is not an address.
func (l Link) String() string {
	addresses := slices.DeleteFunc(slices.Clone(l.Addresses), func(a string) bool { return card.CheckAddress(a) != nil })
	text := fmt.Sprintf("%s%s/%x", linkPrefix, strings.Join(addresses, ","), l.Network)
	if l.Invitation != nil {
		text += "/" + base64.RawURLEncoding.EncodeToString(appendVersion(pack(l.Invitation.Grant), l.Invitation.Version))
	}
	return text
}

// IsLink reports whether text is meant as a Link.
func IsLink(text string) bool { return strings.HasPrefix(text, linkPrefix) }

// ParseLink reads what String wrote.
func ParseLink(text string) (Link, error) {
	malformed := fmt.Errorf("that is not a whole invitation or link, which begins with %q and has no spaces", linkPrefix)
	parts := strings.Split(strings.TrimPrefix(text, linkPrefix), "/")
	if !IsLink(text) || len(parts) < 2 || len(parts) > 3 {
		return Link{}, malformed
	}
	network, err := hex.DecodeString(parts[1])
	if err != nil || len(network) != len(Link{}.Network) {
		return Link{}, malformed
	}
	l := Link{Addresses: strings.Split(parts[0], ","), Network: [32]byte(network)}
	if len(parts) == 2 {
		return l, nil
	}
	l.Invitation = new(Invitation)
	packed, err := base64.RawURLEncoding.DecodeString(parts[2])
	size, short := binary.Decode(packed, binary.BigEndian, &l.Invitation.Grant)
	if err != nil || short != nil {
		return Link{}, malformed
	}
	l.Invitation.Version, _ = binary.Uvarint(packed[size:]) // If that is damaged, the signature does not hold.
	return l, nil
}
