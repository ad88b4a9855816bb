//go:build !linux

package disk

import "os"

// ReadCached finds nothing: only Linux has a call for it.
func ReadCached(*os.File, []byte, int64) bool { return false }
