//go:build !linux

package access

import (
	"net/netip"
	"os"
)

// socketOwner takes every client for this process's user, since only Linux is asked.
func socketOwner(_, _ netip.AddrPort) (uid uint32, err error) { return uint32(os.Geteuid()), nil }
