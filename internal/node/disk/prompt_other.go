//go:build !linux

package disk

func waitsItsTurn() bool { return false }

func wakeFirst() {}
