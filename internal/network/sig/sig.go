// Package sig signs and checks every signature in Tallyfold. There are three kinds:
// Ed25519 signatures; votes, which are BLS signatures that add up to one; and draws,
// which are random values that their maker cannot choose.
//
// Each covers "tallyfold/v1/" + domain + 0x00 + network id + body, so it means
// nothing for another purpose or in another network. Single and batch checks of
// Ed25519 follow one rule set, ZIP-215, so that no crafted signature can split
// honest peers.
package sig

// SignatureSize is the length of a signature in bytes.
const SignatureSize = 64

// Signature is an Ed25519 signature, for those who store many.
type Signature = [SignatureSize]byte

// Domain names the purpose of a signature. It holds no zero byte. Each package
// declares its own.
type Domain string

// Claim says that Key signed Body in Domain.
type Claim struct {
	Key             PublicKey
	Domain          Domain
	Body, Signature []byte
}

// Network signs and verifies within one network. It is safe for concurrent use.
type Network struct {
	ID      [32]byte
	backend Backend
}

// NewNetwork returns the signer for the network with this id.
func NewNetwork(id [32]byte) *Network { return NewNetworkWith(id, NewEd25519()) }

// NewNetworkWith is NewNetwork with the arithmetic supplied by the caller.
func NewNetworkWith(id [32]byte, backend Backend) *Network {
	return &Network{ID: id, backend: backend}
}

// Sign returns k's signature over body in domain d.
func (n *Network) Sign(k *PrivateKey, d Domain, body []byte) []byte {
	return n.backend.Sign(k, n.message(d, body))
}

// Verify reports whether signature, of any length, is k's over body in domain d.
func (n *Network) Verify(k PublicKey, d Domain, body, signature []byte) bool {
	return n.backend.Verify(Signed{k, n.message(d, body), signature})
}

// VerifyAll reports whether every claim holds. It is true of no claims.
func (n *Network) VerifyAll(claims []Claim) bool {
	return n.backend.VerifyAll(n.batch(claims))
}

// VerifyEach reports which claims hold. It is quickest when all do.
func (n *Network) VerifyEach(claims []Claim) []bool {
	batch := n.batch(claims)
	all := n.backend.VerifyAll(batch)
	valid := make([]bool, len(batch))
	for i, s := range batch {
		valid[i] = all || len(batch) > 1 && n.backend.Verify(s)
	}
	return valid
}

// VoteKey returns the key that checks k's votes. It is k.VoteKey() except in simulations.
func (n *Network) VoteKey(k *PrivateKey) VoteKey { return n.backend.VoteKey(k) }

// Vote returns k's vote for body in domain d.
func (n *Network) Vote(k *PrivateKey, d Domain, body []byte) []byte {
	return n.backend.Vote(k, n.message(d, body))
}

// Aggregate adds up votes for one body. It fails if there are none, or one is
// malformed. A vote that is well formed but false gives a false aggregate.
func (n *Network) Aggregate(votes [][]byte) ([]byte, bool) { return n.backend.Aggregate(votes) }

// VerifyVotes reports whether aggregate, of any length, is the sum of one vote by each
// of the signers for body in domain d. It is false of none.
func (n *Network) VerifyVotes(by Signers, d Domain, body, aggregate []byte) bool {
	return by.Len() > 0 && n.backend.VerifyVotes(by, n.message(d, body), aggregate)
}

// VerifyAllVotes reports whether VerifyVotes is true of each, with its Message for the body. Each after the first takes under half the time.
func (n *Network) VerifyAllVotes(d Domain, batch []Voted) bool {
	whole := make([]Voted, len(batch))
	for i, v := range batch {
		whole[i] = Voted{v.By, n.message(d, v.Message), v.Aggregate}
	}
	return n.backend.VerifyAllVotes(whole)
}

func (n *Network) batch(claims []Claim) []Signed {
	batch := make([]Signed, len(claims))
	for i, c := range claims {
		batch[i] = Signed{c.Key, n.message(c.Domain, c.Body), c.Signature}
	}
	return batch
}

func (n *Network) message(d Domain, body []byte) []byte {
	const prefix = "tallyfold/v1/"
	m := make([]byte, 0, len(prefix)+len(d)+1+len(n.ID)+len(body))
	m = append(append(m, prefix...), d...)
	m = append(append(m, 0), n.ID[:]...)
	return append(m, body...)
}
