package disk

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// actAs has this goroutine alone use files as another user, until it calls done.
// A root that may not do so, as in some containers, stays itself.
func actAs(uid, gid int, _ string) (done func()) {
	runtime.LockOSThread()
	_ = unix.Setfsgid(gid) // The kernel reports no failure of these.
	_ = unix.Setfsuid(uid)
	return func() {
		_ = unix.Setfsuid(os.Geteuid())
		_ = unix.Setfsgid(os.Getegid())
		runtime.UnlockOSThread()
	}
}
