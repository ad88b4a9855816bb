package link

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A knock is the first thing that a dialler sends: a greeting, its key, the time, and its signature on the time and on
// whom it is dialling. TLS would show who has dialled only a round trip later, and a stranger could stall it there.
// A knock only earns a handshake. It can be copied, so TLS still has both ends prove their keys.
const (
	knockDomain sig.Domain = "knock"

	// greeting lets a node hang up at once on what speaks another protocol.
	greeting = "tlyf"

	// These are where a knock's parts start, and its length.
	keyAt       = len(greeting)
	dateAt      = keyAt + len(sig.PublicKey{})
	signatureAt = dateAt + 8
	knockBytes  = signatureAt + sig.SignatureSize
)

func newKnock(network *sig.Network, key *sig.PrivateKey, to roster.ID, at time.Time) []byte {
	return signedGreeting(greeting, knockDomain, network, key, to, at)
}

func signedGreeting(greeting string, domain sig.Domain, network *sig.Network, key *sig.PrivateKey, to roster.ID, at time.Time) []byte {
	public, dated := key.Public(), uint64(at.UnixNano())
	knock := binary.BigEndian.AppendUint64(append([]byte(greeting), public[:]...), dated)
	return append(knock, network.Sign(key, domain, knockBody(to, dated))...)
}

// knockBody names the peer that is dialled, or a lying neighbour could pass our knocks on to others.
func knockBody(to roster.ID, dated uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(to)), dated)
}

// checkKnock returns which neighbour made a knock, and its date.
func (m *Mesh) checkKnock(knock []byte) (id roster.ID, dated uint64, err error) {
	key, signature := sig.PublicKey(knock[keyAt:]), knock[signatureAt:]
	dated = binary.BigEndian.Uint64(knock[dateAt:])
	known := m.credentials.Load()
	id, ok := known.admitted[key]
	if !ok || !m.network.Verify(key, knockDomain, knockBody(known.self, dated), signature) {
		return 0, 0, errStranger
	}
	return id, dated, nil
}
