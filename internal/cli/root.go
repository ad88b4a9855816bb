// Package cli holds tallyfold's commands, one in each file.
package cli

import (
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/program"
)

// Purpose says in a line what tallyfold is.
const Purpose = "A peer-to-peer network that tells which items are widespread, though a third of its peers lie"

// Main runs tallyfold, and returns its exit code.
func Main() int { return program.Run("tallyfold", Purpose, Commands()...) }

// Commands returns all of tallyfold's.
func Commands() []*cobra.Command {
	commands := []*cobra.Command{
		newSetup(),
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
		newConnect(),
		newSend(),
		newSenders(),
		newAllow(),
		newReport(),
		newWhy(),
		newFingerprint(),
		newReplay(),
		newObserve(),
		newCheck(),
		newPopular(),
		newWatch(),
		newSweep(),
		newExport(),
		newClear(),
		newExplain(),
		newVerify(),
		newStatus(),
		newDoctor(),
		newRoster(),
	}
	completeFolders(commands)
	return commands
}
