// Package cli holds tallyfold's commands, one in each file.
package cli

import (
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/program"
)

// Main runs tallyfold, and returns its exit code.
func Main() int {
	commands := []*cobra.Command{
		newKeygen(),
		newInit(),
		newInstall(),
		newJoin(),
		newLeave(),
		newMove(),
		newRekey(),
		newAuthority(),
		newRun(),
		newFollow(),
		newMilter(),
		newSenders(),
		newFingerprint(),
		newReplay(),
		newObserve(),
		newCheck(),
		newPopular(),
		newExplain(),
		newVerify(),
		newStatus(),
		newDoctor(),
		newRoster(),
	}
	completeFolders(commands)
	return program.Run("tallyfold", "A peer-to-peer network that tells which items are widespread, though a third of its peers lie", commands...)
}
