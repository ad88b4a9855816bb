//go:build streams

package planted

const planeBugs = "streams.toml"
