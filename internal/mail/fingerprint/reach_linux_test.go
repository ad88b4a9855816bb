package fingerprint

import (
	"runtime/debug"
	"syscall"
	"testing"
)

// All but the message's start is in memory that cannot be read, so no way of searching it goes unnoticed.
func TestTheSearchForABoundaryReadsLittleOfAHostileMessage(t *testing.T) {
	const mostBytes = 64 << 10
	raw, err := syscall.Mmap(-1, 0, maxMessageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Munmap(raw)
	copy(raw, hostile()["no boundary"]())
	if err := syscall.Mprotect(raw[mostBytes:], syscall.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			t.Errorf("it read beyond the first %d bytes: %v", mostBytes, fault)
		}
	}()
	shownBoundary(raw)
}
