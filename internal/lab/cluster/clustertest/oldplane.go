//go:build !streams

package clustertest

// Tag is the build tag that gives programs the counting plane of this test.
const Tag = ""
