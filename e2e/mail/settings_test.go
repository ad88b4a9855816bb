//go:build mail

package mail

import (
	"fmt"
	"reflect"
	"testing"

	"tallyfold.org/tallyfold/internal/node/home"
)

func TestTheseNetworksHaveTheSizesWindowAndTrustOfInit(t *testing.T) {
	t.Parallel()
	settings := func(dir string) []any {
		g, err := home.ReadGenesis(dir)
		must(t, err)
		_, rosters, err := home.ReadRosters(dir)
		must(t, err)
		return []any{g.Trusted(), len(g.Sources), rosters[0].Sizes}
	}
	n, dir := start(t, "stamp", "claim"), t.TempDir()
	_, err := run(t, "", "tallyfold", "init", "--out", dir, "--local", fmt.Sprint(peers), "--schemes", "stamp,claim")
	must(t, err)
	if got, want := settings(n.nodeDir(0)), settings(home.NodeDir(dir, 0)); !reflect.DeepEqual(got, want) {
		t.Errorf("the tests have\n%+v\nand init gives\n%+v", got, want)
	}
}
