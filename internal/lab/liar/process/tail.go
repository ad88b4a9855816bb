package process

import (
	"bufio"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tail is a file of JSON Lines that others append to.
type tail struct {
	from    *bufio.Reader
	partial []byte
}

func newTail(f *os.File) tail { return tail{from: bufio.NewReader(cachedFile(f.Fd()))} }

// cachedFile is the descriptor of a file that has just been written, and so is read without waiting.
// An ordinary read, in each tick, would wake the runtime's monitor thread.
type cachedFile uintptr

func (f cachedFile) Read(into []byte) (int, error) {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(f), uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)))
	if errno != 0 || n == 0 {
		return 0, io.EOF // It is tried again in the next tick.
	}
	return int(n), nil
}

// follow takes the lines that are new and whole.
func (t *tail) follow(take func(line []byte)) {
	for {
		more, err := t.from.ReadBytes('\n')
		if t.partial = append(t.partial, more...); err != nil {
			return
		}
		take(t.partial)
		t.partial = t.partial[:0]
	}
}
