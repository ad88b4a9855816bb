// Package ledger is how the liars of one machine, and the lab that stamps their mail, tell each other which signatures hold.
//
// It gives the real arithmetic's answers, and leaves more of a shared machine to the honest.
package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// size has room for most of the signatures that a network of 1,000 makes in two epochs.
const size = 1 << 22

// Ledger is a sig.Backend.
type Ledger struct {
	sig.Backend
	slots []atomic.Uint64 // in a file that all of them map
}

// Open opens the ledger in a folder, or starts one.
func Open(dir string) (*Ledger, error) {
	f, err := os.OpenFile(filepath.Join(dir, "ledger"), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(8 * size); err != nil {
		return nil, err
	}
	mapped, err := syscall.Mmap(int(f.Fd()), 0, 8*size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &Ledger{sig.NewEd25519(), unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapped[0])), size)}, nil
}

type entry struct {
	slot *atomic.Uint64
	tag  uint64
}

func (l *Ledger) entry(s sig.Signed) entry {
	b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 256), s.Key[:]...), uint32(len(s.Signature)))
	sum := sha256.Sum256(append(append(b, s.Signature...), s.Message...))
	return entry{&l.slots[binary.BigEndian.Uint32(sum[:])%size], binary.BigEndian.Uint64(sum[8:]) | 1}
}

// Sign enters what it signs.
func (l *Ledger) Sign(k *sig.PrivateKey, message []byte) []byte {
	signature := l.Backend.Sign(k, message)
	e := l.entry(sig.Signed{Key: k.Public(), Message: message, Signature: signature})
	e.slot.Store(e.tag)
	return signature
}

// Verify checks a signature, unless it has been entered.
func (l *Ledger) Verify(s sig.Signed) bool { return l.VerifyAll([]sig.Signed{s}) }

// VerifyAll checks those that have not been entered, and enters them if they hold.
func (l *Ledger) VerifyAll(batch []sig.Signed) bool {
	var unknown []sig.Signed
	var entries []entry
	for _, s := range batch {
		if e := l.entry(s); e.slot.Load() != e.tag {
			unknown, entries = append(unknown, s), append(entries, e)
		}
	}
	if !l.Backend.VerifyAll(unknown) {
		return false
	}
	for _, e := range entries {
		e.slot.Store(e.tag)
	}
	return true
}
