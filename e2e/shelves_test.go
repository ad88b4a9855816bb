//go:build !streams

package e2e

// hasShelves says that reports outlast their epochs, until the horizon.
const hasShelves = false
