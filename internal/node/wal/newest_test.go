//go:build !streams

package wal_test

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/node/wal"
)

func TestABuildWithoutShelvesRefusesTheirFolder(t *testing.T) {
	fs, _ := filled(t)
	if _, err := wal.Open(fs, network); err == nil || !strings.Contains(err.Error(), "a newer tallyfold wrote it") {
		t.Errorf("it opens with %v", err)
	}
}
