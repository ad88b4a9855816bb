package hugepage

import (
	"testing"
	"unsafe"
)

var kept []byte

func TestTheHeapIsFoundAndSurvives(t *testing.T) {
	kept = make([]byte, 8<<20)
	for i := range kept {
		kept[i] = byte(i)
	}
	Gather(t.Context(), len(kept))
	first := uintptr(unsafe.Pointer(&kept[0]))
	if start, end := mappingAt(first); start == 0 || start > first || end <= first {
		t.Errorf("%x is said to lie in %x-%x", first, start, end)
	}
	for i, b := range kept {
		if b != byte(i) {
			t.Fatalf("byte %d has changed", i)
		}
	}
}
