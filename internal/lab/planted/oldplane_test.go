//go:build !streams

package planted

const planeBugs = "oldplane.toml"
