package cli

import (
	"testing"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/node/home"
)

func TestRostersAreFetchedFromTheFoldersOwnNode(t *testing.T) {
	t.Setenv("TALLYFOLD_API", "")
	const own, named = "127.0.0.1:17401", "127.0.0.1:27401"
	node := t.TempDir()
	if err := home.WriteConfig(node, home.Config{API: own, Listen: "127.0.0.1:17400"}); err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		dir, want string
		args      []string
	}{{node, own, nil}, {node, named, []string{"--api", named}}, {t.TempDir(), home.DefaultAPI, nil}} {
		cmd, api := new(cobra.Command), new(endpoint)
		apiFlag(cmd, api)
		if err := cmd.ParseFlags(tc.args); err != nil || api.orFolders(cmd, tc.dir).address != tc.want {
			t.Errorf("with %v it does not ask %s (%v)", tc.args, tc.want, err)
		}
	}
}
