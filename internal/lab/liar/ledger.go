package liar

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// ledgerSlots has room for all the signatures that a network of 1,000 passes round in some seconds.
const ledgerSlots = 1 << 18

// ledger is a sig.Backend with which the liars of one machine tell each other which signatures
// hold. It gives the real one's answers, and leaves more of a shared machine to the honest.
type ledger struct {
	sig.Backend
	slots []atomic.Uint64 // in a file that all of them map
}

func openLedger(path string) (*ledger, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(8 * ledgerSlots); err != nil {
		return nil, err
	}
	mapped, err := syscall.Mmap(int(f.Fd()), 0, 8*ledgerSlots, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &ledger{sig.NewEd25519(), unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapped[0])), ledgerSlots)}, nil
}

type ledgerEntry struct {
	slot *atomic.Uint64
	tag  uint64
}

func (l *ledger) entry(s sig.Signed) ledgerEntry {
	b := binary.BigEndian.AppendUint32(append(make([]byte, 0, 256), s.Key[:]...), uint32(len(s.Signature)))
	sum := sha256.Sum256(append(append(b, s.Signature...), s.Message...))
	return ledgerEntry{&l.slots[binary.BigEndian.Uint32(sum[:])%ledgerSlots], binary.BigEndian.Uint64(sum[8:]) | 1}
}

func (l *ledger) Verify(s sig.Signed) bool { return l.VerifyAll([]sig.Signed{s}) }

func (l *ledger) VerifyAll(batch []sig.Signed) bool {
	var unknown []sig.Signed
	var entries []ledgerEntry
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
