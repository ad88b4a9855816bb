package founding

import (
	"errors"
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/nacl/box"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// MaxSealedSize is more than the bytes in a sealed share.
const MaxSealedSize = 256

// Seal encrypts a dealt share to its keeper's key, so that it can be published
// with genesis. It is libsodium's sealed box, to the key's X25519 form.
func Seal(rand io.Reader, share beacon.KeyShare, keeper sig.PublicKey) ([]byte, error) {
	public, ok := x25519.EdPublicKeyToX25519(keeper[:])
	if !ok {
		return nil, fmt.Errorf("%v is not an Ed25519 key", keeper)
	}
	return box.SealAnonymous(nil, share.Encode(), (*[32]byte)(public), rand)
}

// Unseal opens what Seal made. Anyone can seal, so check that the share Fits.
func Unseal(sealed []byte, keeper *sig.PrivateKey) (beacon.KeyShare, error) {
	private := x25519.PrivateKey(x25519.EdPrivateKeyToX25519([]byte(keeper.Std())))
	share, ok := box.OpenAnonymous(nil, sealed, (*[32]byte)(private.Public()), (*[32]byte)(&private))
	if !ok {
		return beacon.KeyShare{}, errors.New("the share is damaged, or sealed to another key")
	}
	return beacon.DecodeKeyShare(share)
}
