// Tallylab runs local Tallyfold networks, plays workloads, liars and faults on
// them, and checks the promises from outside.
package main

import (
	"os"

	"tallyfold.org/tallyfold/internal/lab/cli"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "liar" {
		thrift.Slacken()
		thrift.Start()
	} else if len(os.Args) > 1 && os.Args[1] == "liars" {
		thrift.Slacken()
	}
}

func main() {
	os.Exit(cli.Main())
}
