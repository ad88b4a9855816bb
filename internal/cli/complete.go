package cli

import "github.com/spf13/cobra"

// completeWith has the shell offer these values for a flag.
func completeWith(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// completeFolders has the shell offer only folders for --dir, in these commands and those under them.
func completeFolders(commands []*cobra.Command) {
	for _, cmd := range commands {
		if cmd.Flags().Lookup("dir") != nil {
			cobra.CheckErr(cmd.MarkFlagDirname("dir"))
		}
		completeFolders(cmd.Commands())
	}
}
