//go:build !linux

package wal

// Evict does nothing: only Linux has a call for it.
func (osFile) Evict() error { return nil }

func (osFile) bypassCache(bool) {}
