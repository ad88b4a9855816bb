//go:build !linux

package node

// Relax does nothing here: timer slack is Linux's.
func Relax() {}
