//go:build !linux

package disk

import "os"

// actAs can only give path away once it is made: only Linux lets one thread act as another user.
func actAs(uid, gid int, path string) (done func()) {
	return func() { _ = os.Lchown(path, uid, gid) }
}
