package cli

import (
	"strings"
	"testing"
)

func TestAStoppedSoakNamesItsRunningSeeds(t *testing.T) {
	var out strings.Builder
	cmd := soakCommand()
	cmd.SetArgs([]string{"--from", "200269", "--seeds", "2", "--for", "1ns"})
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	if err := cmd.ExecuteContext(t.Context()); err == nil {
		t.Error("a soak that finished no seed passed")
	}
	if !strings.Contains(out.String(), "tallylab soak --replay 200269") {
		t.Errorf("it did not name seed 200269:\n%s", &out)
	}
}
