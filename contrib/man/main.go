// Man writes a manual page for each of tallyfold's commands, from its help, into the folder that it is given.
package main

import (
	"log"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"

	"tallyfold.org/tallyfold/internal/cli"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: man FOLDER")
	}
	root := &cobra.Command{Use: "tallyfold", Short: cli.Purpose, DisableAutoGenTag: true}
	root.AddCommand(cli.Commands()...)
	header := &doc.GenManHeader{Section: "1", Source: "Tallyfold", Manual: "Tallyfold Manual"}
	if err := doc.GenManTree(root, header, os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
