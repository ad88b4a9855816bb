package process

import (
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// A hastyKey signs with one nonce, and so in a ninth of the time. That gives the key away, which costs a lab's liar nothing.
// The signatures are true, and take as long to verify as any.
type hastyKey struct {
	secret, nonce *scalar.Scalar
	// prefix is the nonce's point and the public key.
	prefix []byte
}

// hastyKeys has a *hastyKey for each sig.PublicKey.
var hastyKeys sync.Map

func newHastyKey(k *sig.PrivateKey) *hastyKey {
	seed, public := k.Seed(), k.Public()
	expanded := sha512.Sum512(seed[:])
	nonce := lo.Must(scalar.NewFromBytesModOrder(expanded[32:]))
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64 // As in RFC 8032.
	var point curve.CompressedEdwardsY
	point.SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce))
	return &hastyKey{lo.Must(scalar.NewFromBytesModOrder(expanded[:32])), nonce, slices.Concat(point[:], public[:])}
}

func (trusting) Sign(k *sig.PrivateKey, message []byte) []byte {
	known, found := hastyKeys.Load(k.Public())
	if !found {
		known, _ = hastyKeys.LoadOrStore(k.Public(), newHastyKey(k))
	}
	key := known.(*hastyKey)
	hash := sha512.Sum512(slices.Concat(key.prefix, message))
	s := lo.Must(scalar.NewFromBytesModOrderWide(hash[:]))
	signature := slices.Clone(key.prefix)
	lo.Must0(s.Add(s.Mul(s, key.secret), key.nonce).ToBytes(signature[scalar.ScalarSize:]))
	return signature
}
