package link

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	noteGreeting            = "tlyN"
	noteDomain   sig.Domain = "note"

	noteDateAt      = 4
	noteSignatureAt = noteDateAt + 8
	noteBytes       = noteSignatureAt + sig.SignatureSize
)

// A Note is a member's word that it is running: its id, the time in seconds since 1970, and its signature on those.
// Others carry it to an authority that the member cannot reach. Like a seal, it is given to anyone without waiting.
type Note []byte

// NewNote signs one.
func NewNote(network *sig.Network, key *sig.PrivateKey, id roster.ID, now time.Time) Note {
	body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id)), uint64(now.Unix()))
	return append(body, network.Sign(key, noteDomain, body)...)
}

// Says returns whose it is and when it was signed, unchecked. If it is malformed, the time is zero.
func (n Note) Says() (roster.ID, time.Time) {
	if len(n) != noteBytes {
		return 0, time.Time{}
	}
	return roster.ID(binary.BigEndian.Uint32(n)), time.Unix(int64(binary.BigEndian.Uint64(n[noteDateAt:])), 0)
}

// Verify reports whether the member of r that it names has signed it.
func (n Note) Verify(network *sig.Network, r *roster.Roster) bool {
	id, _ := n.Says()
	key, enrolled := r.Key(id)
	return len(n) == noteBytes && enrolled && network.Verify(key, noteDomain, n[:noteSignatureAt], n[noteSignatureAt:])
}

// ownNote signs at most one a second, however many ask.
func (m *Mesh) ownNote(now time.Time) Note {
	m.noting.Lock()
	defer m.noting.Unlock()
	own := m.credentials.Load()
	if _, signed := m.note.Says(); own.key != nil && signed.Unix() != now.Unix() {
		m.note = NewNote(m.network, own.key, own.self, now)
	}
	return m.note
}

// FetchNote asks the member at an address for its note. The caller must check it.
func FetchNote(ctx context.Context, address string) (Note, error) {
	note := make(Note, noteBytes)
	return note, dialer{}.fetch(ctx, address, noteGreeting, func(from io.Reader) error {
		_, err := io.ReadFull(from, note)
		return err
	})
}
