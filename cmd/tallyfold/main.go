// Tallyfold runs a node, and holds its operator's commands.
package main

import (
	"os"

	"tallyfold.org/tallyfold/internal/cli"
	"tallyfold.org/tallyfold/internal/node"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "run" {
		node.Relax()
	}
	os.Exit(cli.Main())
}
