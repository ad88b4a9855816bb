// Tallyfold runs a node, and holds its operator's commands.
package main

import (
	"os"

	"tallyfold.org/tallyfold/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
