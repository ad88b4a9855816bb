// Tallyfold runs a node, and holds its operator's commands.
package main

import (
	"os"
	"slices"

	"tallyfold.org/tallyfold/internal/cli"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

func init() {
	if len(os.Args) > 1 && slices.Contains([]string{"run", "join", "follow"}, os.Args[1]) {
		thrift.Slacken()
		thrift.Start()
	} else if len(os.Args) > 1 && slices.Contains([]string{"milter", "replay"}, os.Args[1]) {
		thrift.FitMail()
	}
}

func main() {
	os.Exit(cli.Main())
}
