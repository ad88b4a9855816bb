//go:build !linux

package thrift

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}

func useHugePages() {}
