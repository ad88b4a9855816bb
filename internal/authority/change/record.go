package change

import (
	"crypto/sha256"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	// maxEvents is the most in a record. A version with more has several.
	maxEvents = 2000
	// MaxRecordSize is in bytes of JSON. It has room for the longest addresses, with every byte escaped.
	MaxRecordSize = maxEvents * 2 << 10
)

// A Record says who came and went in a version, and how. Records outlast their rosters: they tell which invitations
// are spent, and who may return. Each names the one before, and a roster names the latest. So whoever
// has the roster can tell whether it has them all, and can take any that it lacks from anyone.
type Record struct {
	Version  uint64   `json:"version"`
	Previous [32]byte `json:"previous,omitzero"` // the SHA-256 of its encoding
	Events   []Event  `json:"events"`
}

// Event is what must be remembered of a change: what last became of a peer's key.
type Event struct {
	Admitted *Terms        `json:"admitted,omitempty"` // on this invitation
	Peer     sig.PublicKey `json:"peer,omitzero"`
	Dropped  string        `json:"dropped,omitempty"` // its address, if it went for absence and so may return
	Became   sig.PublicKey `json:"became,omitzero"`   // its next key
	Returned bool          `json:"returned,omitempty"`
}

// Events returns those of a version's changes.
func Events(changes []Change) (events []Event) {
	for _, c := range changes {
		switch {
		case c.Kind == Join && c.Pass != nil:
			events = append(events, Event{Admitted: &c.Pass.Terms, Peer: c.Key})
		case c.Kind == Drop:
			events = append(events, Event{Peer: c.Key, Dropped: c.Address})
		case c.Kind == Rekey && c.Card != nil:
			events = append(events, Event{Peer: c.Key, Became: c.Card.Key})
		case c.Kind == Rekey, c.Kind == Leave, c.Kind == Expel, c.Kind == Return:
			events = append(events, Event{Peer: c.Key, Returned: c.Kind == Return})
		}
	}
	return events
}

// record returns the encoded records of a version's events, which follow the one with a digest, and the digest of the last.
func record(version uint64, last [32]byte, events []Event) (records [][]byte, _ [32]byte) {
	for events := range slices.Chunk(events, maxEvents) {
		record := encode(Record{version, last, events})
		records, last = append(records, record), sha256.Sum256(record)
	}
	return records, last
}
