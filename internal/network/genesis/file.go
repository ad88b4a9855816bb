package genesis

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/plaintext"
)

// MaxSize is the most bytes in a genesis.json.
const MaxSize = 64 << 10

// file is the layout of genesis.json.
type file struct {
	// Network repeats the id, for people to compare and to catch an edited file.
	Network     string          `json:"network"`
	Start       time.Time       `json:"start"`
	Epoch       string          `json:"epoch"`
	Schemes     []string        `json:"schemes"`
	Distrusts   Trust           `json:"distrusts,omitzero"`
	Sources     []sig.PublicKey `json:"sources"`
	Authorities []sig.PublicKey `json:"authorities"`
	Quorum      int             `json:"quorum"`
	Protocol    int             `json:"protocol,omitempty"`
	FirstRoster string          `json:"first_roster"`
}

// MarshalJSON writes genesis.json.
func (g Genesis) MarshalJSON() ([]byte, error) {
	id := g.ID()
	return json.Marshal(file{
		Network: hex.EncodeToString(id[:]), Start: g.Start.UTC(), Epoch: g.Epoch.String(),
		Schemes: g.Schemes, Sources: g.Sources, Authorities: g.Authorities, Quorum: g.Quorum, Protocol: g.Protocol,
		Distrusts: g.Distrusts, FirstRoster: hex.EncodeToString(g.FirstRoster[:]),
	})
}

// UnmarshalJSON reads genesis.json, and refuses one that was edited.
func (g *Genesis) UnmarshalJSON(data []byte) error {
	var f file
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil {
		return err
	}
	epoch, err := time.ParseDuration(f.Epoch)
	if err != nil {
		return fmt.Errorf("epoch: %w", err)
	}
	first, err := hex.DecodeString(f.FirstRoster)
	if err != nil || len(first) != len(g.FirstRoster) {
		return fmt.Errorf("first_roster %.80q is not 64 hex digits", f.FirstRoster)
	}
	*g = Genesis{
		Start: f.Start, Epoch: epoch,
		Policy:      Policy{Schemes: f.Schemes, Sources: f.Sources, Authorities: f.Authorities, Quorum: f.Quorum, Protocol: f.Protocol},
		FirstRoster: [32]byte(first),
	}
	g.Distrusts = f.Distrusts
	if id := g.ID(); f.Network != hex.EncodeToString(id[:]) {
		return errors.New("the parameters do not hash to the network's id; genesis cannot be edited, so fetch a fresh copy")
	}
	return g.Validate()
}

// Encode returns the contents of genesis.json. g must be valid.
func (g *Genesis) Encode() []byte {
	data, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("genesis: encoding invalid parameters: %v", err))
	}
	return append(data, '\n')
}

// Decode reads the contents of genesis.json.
func Decode(data []byte) (*Genesis, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("genesis: %d bytes is over the limit of %d", len(data), MaxSize)
	}
	g := new(Genesis)
	if err := plaintext.Unmarshal(data, g); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return g, nil
}
