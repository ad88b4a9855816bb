// Package change says what may be asked of the authorities, and turns their
// ballots into the next roster version.
//
// Promise: the version follows from the ballots alone, and has a change only if a
// quorum of the authorities support it. So each may judge by what it has seen itself,
// and none has to check another's evidence. The package performs no I/O.
package change

import (
	"encoding/json"
	"fmt"

	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Kind is what a Change does.
type Kind string

// What the holder of a key may ask for.
const (
	Join   Kind = "join"   // with a Card and a Pass
	Return Kind = "return" // with a Card, after a Drop
	Leave  Kind = "leave"
	Move   Kind = "move"  // to Address
	Rekey  Kind = "rekey" // to the keys on Card, with their Consent
)

// Drop removes the peer at Address for its absence.
const Drop Kind = "drop"

// What the authorities' operators may vote for.
const (
	Expel           Kind = "expel"
	AddAuthority    Kind = "add-authority"
	RemoveAuthority Kind = "remove-authority"
	AddSource       Kind = "add-source"
	RetireSource    Kind = "retire-source"
	RaiseProtocol   Kind = "protocol"   // to Number
	SetQuorum       Kind = "quorum"     // to Number
	SetSchemes      Kind = "schemes"    // to Schemes
	SetTrust        Kind = "trust"      // to Trust
	SetThresholds   Kind = "thresholds" // to PopularPPM and RarePPM
	SetSize         Kind = "size"       // the one named Size, to Number
)

// Change is one difference between a version and the next.
type Change struct {
	Kind Kind          `json:"kind"`
	Key  sig.PublicKey `json:"key,omitzero"` // of the peer, authority or source concerned
	Card *card.Card    `json:"card,omitempty"`
	Pass *Pass         `json:"pass,omitempty"`
	// Consent is the new key's signature over the old. A card is public, and so shows no wish to take this peer's place.
	Consent *sig.Signature `json:"consent,omitempty"`
	Address string         `json:"address,omitempty"`
	// Giver is the authority that once invited a peer that returns, if one did. An authority adds it to the request.
	Giver sig.PublicKey `json:"giver,omitzero"`

	Number  int           `json:"number,omitempty"`
	Size    string        `json:"size,omitempty"`    // a name among roster.Sizes.Fields
	Schemes string        `json:"schemes,omitempty"` // with commas between them
	Trust   genesis.Trust `json:"trust,omitzero"`
	// These are as for roster.DefaultSizes, but in millionths.
	PopularPPM int `json:"popular_ppm,omitempty"`
	RarePPM    int `json:"rare_ppm,omitempty"`
}

const consentDomain sig.Domain = "rekey"

// NewRekey returns the change by which a peer takes the next key, whose card that is.
func NewRekey(net *sig.Network, peer sig.PublicKey, next *sig.PrivateKey, c card.Card) Change {
	consent := sig.Signature(net.Sign(next, consentDomain, peer[:]))
	return Change{Kind: Rekey, Key: peer, Card: &c, Consent: &consent}
}

// Consented reports whether the holder of the key on a Rekey's card is for it.
func (c Change) Consented(net *sig.Network) bool {
	return c.Consent != nil && net.Verify(c.Card.Key, consentDomain, c.Key[:], c.Consent[:])
}

// share returns the authority whose share of the roster the change adds to, if any.
func (c Change) share() (giver sig.PublicKey, adds bool) {
	if c.Pass != nil {
		return c.Pass.Giver, true
	}
	return c.Giver, c.Giver != sig.PublicKey{}
}

// Encode returns the change as JSON, which is the same for equal changes.
func (c Change) Encode() []byte { return encode(c) }

func (c Change) String() string {
	switch c.Kind {
	case RaiseProtocol, SetQuorum:
		return fmt.Sprintf("set %s %d", c.Kind, c.Number)
	case SetSchemes:
		return fmt.Sprintf("set %s %s", c.Kind, c.Schemes)
	case SetTrust:
		return fmt.Sprintf("set %s %v", c.Kind, c.Trust)
	case SetThresholds:
		popular, rare := c.thresholds()
		return fmt.Sprintf("set %s %g,%g", c.Kind, popular, rare)
	case SetSize:
		if c.Size == "window" && c.Number > 0 {
			return "set window " + roster.FormatWindow(roster.Window{Seconds: c.Number}.Chosen())
		}
		return fmt.Sprintf("set %s %s=%d", c.Kind, c.Size, c.Number)
	}
	return fmt.Sprintf("%s %v", c.Kind, c.Key)
}

func (c Change) thresholds() (popular, rare float64) {
	return float64(c.PopularPPM) / roster.Million, float64(c.RarePPM) / roster.Million
}

func encode(value any) []byte {
	data, _ := json.Marshal(value) // Strings, numbers and bytes always encode.
	return data
}
