package home

import (
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/node/disk"
)

const begunFile = "begun.v1"

// ReadBegun returns the proof that the node's roster version has begun, unchecked. If that cannot be read it returns none: any neighbour has it too.
func ReadBegun(dir string) []byte {
	proof, _ := os.ReadFile(filepath.Join(dir, begunFile))
	return proof
}

// WriteBegun replaces it.
func WriteBegun(dir string, proof []byte) error {
	return disk.Write(filepath.Join(dir, begunFile), proof, disk.Public)
}
