//go:build streams

package wal

// newestFormat is the last that Open reads.
const newestFormat = manifestFormat
