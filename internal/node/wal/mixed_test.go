package wal

import (
	"strings"
	"testing"
)

// The node's own folder has keys, of which there is no second copy.
func TestTheAdviceForMixedLogsNamesTheLogsFolder(t *testing.T) {
	err := CheckNames([]string{"00000000000000000007-ABCDEFGHIJKL.v3.log", "00000000000000000007-BCDEFGHIJKLM.v3.log"})
	if err == nil || !strings.Contains(err.Error(), "data/") {
		t.Errorf("got %v", err)
	}
}
