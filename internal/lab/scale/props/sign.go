// Package props has what a large simulation puts in place of signatures and disks.
package props

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// Sums counts the arithmetic that real signatures would have taken.
type Sums struct{ Signed, Checked, Batched int }

// Signer is a sig.Backend whose signatures are checksums of the usual size. It
// serves only where no liar tries to make one.
type Signer struct{ Sums }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key sig.PublicKey, message []byte) uint64 {
	return binary.BigEndian.Uint64(key[:]) ^ uint64(crc32.Checksum(message, castagnoli))
}

// Sign returns a checksum.
func (s *Signer) Sign(k *sig.PrivateKey, message []byte) []byte {
	s.Signed++
	return binary.BigEndian.AppendUint64(make([]byte, 0, sig.SignatureSize), checksum(k.Public(), message))[:sig.SignatureSize]
}

func wrong(s sig.Signed) bool {
	return len(s.Signature) != sig.SignatureSize || binary.BigEndian.Uint64(s.Signature) != checksum(s.Key, s.Message)
}

// Verify checks a checksum.
func (s *Signer) Verify(signed sig.Signed) bool {
	s.Checked++
	return !wrong(signed)
}

// VerifyAll checks several.
func (s *Signer) VerifyAll(batch []sig.Signed) bool {
	if len(batch) == 1 {
		return s.Verify(batch[0])
	}
	s.Batched += len(batch)
	return !slices.ContainsFunc(batch, wrong)
}

// Prices are the times that real signatures take, each.
type Prices struct {
	Sign, Check time.Duration
	// Batched is in a batch whose keys have been seen lately, and Strange in one whose keys have not.
	Batched, Strange time.Duration
}

// Of returns the time that some sums would take, with familiar keys.
func (p Prices) Of(s Sums) time.Duration {
	return time.Duration(s.Signed)*p.Sign + time.Duration(s.Checked)*p.Check + time.Duration(s.Batched)*p.Batched
}

// MeasurePrices times the node's own backend. Each price is the least of a few tries.
func MeasurePrices() Prices {
	const tries, batch = 9, 64
	backend := sig.NewEd25519()
	p := Prices{time.Second, time.Second, time.Second, time.Second}
	measure := func(price *time.Duration, work func()) {
		began := time.Now()
		work()
		*price = min(*price, time.Since(began)/batch)
	}
	for try := range tries {
		keys, signed := make([]*sig.PrivateKey, batch), make([]sig.Signed, batch)
		for i := range keys {
			keys[i] = sig.FromSeed([32]byte{byte(try), byte(i)})
			signed[i] = sig.Signed{Key: keys[i].Public(), Message: strconv.AppendInt(make([]byte, 96), int64(i), 10)}
		}
		measure(&p.Sign, func() {
			for i, key := range keys {
				signed[i].Signature = backend.Sign(key, signed[i].Message)
			}
		})
		measure(&p.Strange, func() { backend.VerifyAll(signed) })
		measure(&p.Batched, func() { backend.VerifyAll(signed) })
		measure(&p.Check, func() {
			for _, s := range signed {
				backend.Verify(s)
			}
		})
	}
	return p
}

// ThreadTime returns the CPU time that the calling thread has used.
func ThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every system that we run on has this clock.
	return time.Duration(t.Nano())
}
