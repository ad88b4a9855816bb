//go:build streams

package juror

const eager = true
