// Tallylab runs local Tallyfold networks, plays workloads, liars and faults on
// them, and checks the promises from outside.
package main

import (
	"os"

	"tallyfold.org/tallyfold/internal/lab/cli"
	"tallyfold.org/tallyfold/internal/node"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "liar" {
		node.Relax()
	}
	os.Exit(cli.Main())
}
