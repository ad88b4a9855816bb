//go:build !streams

package knownbug

const oldPlane = true
