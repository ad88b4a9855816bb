// Package excerpt shows that a domain signed a mail, without showing the mail.
//
// A DKIM signature (RFC 6376) is on a hash of some header fields and, last, of
// its own field, whose tags name the domain, the body's hash and the time. An
// excerpt has the state of SHA-256 just ahead of those tags, and the bytes from
// there on. Fitting other bytes to a signed hash is no easier from a chosen state.
//
// An excerpt carries its public key, and the key is part of the fingerprint. So
// checking one needs no DNS and has the same result everywhere, and a made-up
// key only names an item that no relay will look up.
package excerpt

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxTailBytes is over twice what a signer of thirty fields needs.
	maxTailBytes = 1 << 10
	// MaxBytes bounds an excerpt: a key and its length, a signature, a state, a number of blocks and a tail.
	MaxBytes = 2 + 2*maxModulusBytes + sha256.Size + 5 + maxTailBytes

	// maxAge lets mail wait out greylisting, but nobody hoard copies until there are enough.
	maxAge = time.Hour
	// maxAhead is for the signer's clock.
	maxAhead = 5 * time.Minute
)

// Excerpt is what one signed copy of a mail shows to other peers.
type Excerpt struct {
	// Copy is the hash that was signed. Excerpts with the same one are of the same copy, however they differ.
	Copy [sha256.Size]byte

	statement
	key       Key
	signature []byte
}

// Cut returns the excerpt of some signed bytes, and from where on it shows them.
func Cut(key Key, signature, signed []byte) (excerpt []byte, from int, err error) {
	_, anchor, err := readTail(signed)
	if err != nil {
		return nil, 0, err
	}
	blocks := anchor / sha256.BlockSize
	from = blocks * sha256.BlockSize
	b := slices.Concat(wire.Append(nil, key), signature, stateAfter(signed[:from]))
	return append(wire.AppendUint32(b, uint32(blocks)), signed[from:]...), from, nil
}

var errMalformed = errors.New("the DKIM excerpt is malformed")

// Parse reads an excerpt, and checks nothing but its form.
func Parse(b []byte) (Excerpt, error) {
	e, tail, err := split(b)
	if err != nil {
		return Excerpt{}, err
	}
	said, anchor, err := readTail(tail)
	if err != nil {
		return Excerpt{}, err
	}
	if anchor >= sha256.BlockSize { // Or a liar could pad a proof with what came before.
		return Excerpt{}, errors.New("the DKIM excerpt shows more than it needs to")
	}
	e.statement = said
	return e, nil
}

// CopyOf returns an excerpt's Copy. It does not read the tags, which liars can make dear.
func CopyOf(b []byte) ([sha256.Size]byte, error) {
	e, _, err := split(b)
	return e.Copy, err
}

func split(b []byte) (e Excerpt, tail []byte, err error) {
	r := wire.NewReader(b)
	e.key = r.Sized()
	e.signature = r.Bytes(e.key.signatureBytes())
	state, blocks := r.Bytes(sha256.Size), r.Uint32()
	tail = r.Bytes(r.Left())
	if r.Err() != nil || !e.key.usable() || len(tail) > maxTailBytes {
		return Excerpt{}, nil, errMalformed
	}
	e.Copy = resume(state, blocks, tail)
	return e, tail, nil
}

// Check says why the excerpt is not of a mail with this fingerprint, freshly signed at that time.
func (e Excerpt) Check(fingerprint []byte, at time.Time) error {
	if string(Fingerprint(e.domain, e.key, e.bodyHash)) != string(fingerprint) {
		return errors.New("the DKIM excerpt is of another domain, key or body than the fingerprint")
	}
	if age := at.Sub(e.signedAt); age > maxAge || age < -maxAhead {
		return fmt.Errorf("the mail was signed at %v, and counts for %v from then", e.signedAt.UTC(), maxAge)
	}
	if !e.key.Verify(e.Copy, e.signature) {
		return errors.New("the DKIM signature does not hold")
	}
	return nil
}

// Fingerprint names a body as signed by a domain, which is in lower case, with one of its keys.
func Fingerprint(domain string, key Key, bodyHash []byte) []byte {
	b := wire.Append([]byte("tallyfold/v1/dkim\x00"), []byte(domain))
	sum := sha256.Sum256(append(wire.Append(b, key), bodyHash...))
	return sum[:]
}

// crypto/sha256 saves a hash as this prefix, its state, a block of unhashed bytes and a length.
// The standard library undertakes to go on reading that.
const savedPrefix = "sha\x03"

// stateAfter returns the state of SHA-256 after some whole blocks.
func stateAfter(blocks []byte) []byte {
	h := sha256.New()
	h.Write(blocks)
	saved, err := h.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		panic(err)
	}
	return saved[len(savedPrefix):][:sha256.Size]
}

// resume finishes a hash that had that state after so many blocks.
func resume(state []byte, blocks uint32, tail []byte) [sha256.Size]byte {
	saved := slices.Concat([]byte(savedPrefix), state, make([]byte, sha256.BlockSize))
	saved = binary.BigEndian.AppendUint64(saved, uint64(blocks)*sha256.BlockSize)
	h := sha256.New()
	if err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved); err != nil {
		panic(err) // Any state and length are well formed.
	}
	h.Write(tail)
	return [sha256.Size]byte(h.Sum(nil))
}
