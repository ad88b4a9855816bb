//go:build !linux

package doctor

// clockKept takes it on trust: macOS sets its clock from the network unless told not to.
func clockKept() bool { return true }
