package disk

import (
	"cmp"
	"os"
)

// MemoDirVariable is the environment variable that names another folder for memos. That too must be in memory.
// With it an authority or a member that has no /dev/shm can tell a restart from a reboot; that gain was not measured. It is off because
// nothing checks that the folder is in memory, and a memo on the disk lets a snapshot pass for the latest state.
// Set it where /dev/shm is missing, and in tests. See journal/bugs/the-memo-could-be-on-the-disk.md.
const MemoDirVariable = "TALLYFOLD_MEMO_DIR"

// MemoDir returns the folder for what must outlast a process, and be in no snapshot of a disk.
func MemoDir() string { return cmp.Or(os.Getenv(MemoDirVariable), "/dev/shm") }
