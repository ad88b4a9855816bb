//go:build !streams

package wal

// newestFormat is the last that Open reads. Only the new counting plane has shelves.
const newestFormat = format
