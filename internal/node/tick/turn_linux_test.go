package tick

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestSteppingAsideLetsAReaderIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var read atomic.Bool
	go func() {
		_, err := r.Read(make([]byte, 1))
		read.Store(err == nil)
	}()
	stepAside() // The reader now waits.
	if _, err := w.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	for !read.Load() {
		stepAside() // A bell that rang only once would hang here.
	}
	stepAside()
}
