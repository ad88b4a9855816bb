package evidence

import (
	"encoding/hex"
	"fmt"
)

// Scheme is a kind of evidence. It is part of an item's name, so that one
// scheme's reports never count in another.
type Scheme byte

// The schemes. Their numbers are on the wire.
const (
	// Stamp is a trusted source's signature that it delivered the item to the holder.
	Stamp Scheme = 1
	// Claim is the holder's own word. Enough liars to make a proof can list any claim, but see rules.Bar.
	Claim Scheme = 2
)

var schemeNames = [...]string{Stamp: "stamp", Claim: "claim"}

func (s Scheme) known() bool { return s != 0 && int(s) < len(schemeNames) }

func (s Scheme) String() string {
	if !s.known() {
		return fmt.Sprintf("scheme %d", byte(s))
	}
	return schemeNames[s]
}

// ParseScheme is the inverse of String.
func ParseScheme(name string) (Scheme, error) {
	for s := Stamp; s.known(); s++ {
		if s.String() == name {
			return s, nil
		}
	}
	return 0, fmt.Errorf("unknown scheme %q", name)
}

// The bounds on a fingerprint's length.
const (
	MinFingerprintBytes = 16
	MaxFingerprintBytes = 64
)

// Item is what gets counted: a scheme's byte, then a fingerprint.
type Item string

// NewItem names a fingerprint under a scheme.
func NewItem(s Scheme, fingerprint []byte) (Item, error) {
	if n := len(fingerprint); n < MinFingerprintBytes || n > MaxFingerprintBytes {
		return "", fmt.Errorf("a fingerprint is %d to %d bytes, not %d", MinFingerprintBytes, MaxFingerprintBytes, n)
	}
	if !s.known() {
		return "", fmt.Errorf("unknown %v", s)
	}
	return Item(string([]byte{byte(s)}) + string(fingerprint)), nil
}

// WellFormed says whether bytes from the wire can be an Item.
func WellFormed(item []byte) bool {
	return len(item) > MinFingerprintBytes && len(item) <= 1+MaxFingerprintBytes && Scheme(item[0]).known()
}

// Scheme returns the kind of evidence that the item rests on.
func (i Item) Scheme() Scheme { return Scheme(i[0]) }

// Fingerprint returns the item without its scheme.
func (i Item) Fingerprint() []byte { return []byte(i[1:]) }

func (i Item) String() string { return i.Scheme().String() + ":" + hex.EncodeToString(i.Fingerprint()) }
