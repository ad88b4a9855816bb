// Package cli holds tallylab's commands, one in each file.
package cli

import "tallyfold.org/tallyfold/internal/program"

// Main runs tallylab, and returns its exit code.
func Main() int {
	return program.Run("tallylab", "Local Tallyfold networks, workloads, liars and faults, and a check of the promises",
		demoCommand(),
		upCommand(),
		stampCommand(),
		traceCommand(),
		runCommand(), matrixCommand(),
		simCommand(),
		soakCommand(),
		scaleCommand(),
		checkCommand(), timeCommand(),
		compareCommand(), interfacesCommand(),
		scoreCommand(),
		liarCommand(), liarsCommand(),
	)
}
