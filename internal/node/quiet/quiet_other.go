//go:build !linux

package quiet

import "net"

// Listener returns l: only Linux allows raw system calls.
func Listener(l net.Listener) net.Listener { return l }
