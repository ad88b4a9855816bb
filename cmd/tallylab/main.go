// Tallylab runs local Tallyfold networks, plays workloads, liars and faults on
// them, and checks the promises from outside.
package main

import (
	"os"

	"tallyfold.org/tallyfold/internal/lab/cli"
)

func main() {
	os.Exit(cli.Main())
}
