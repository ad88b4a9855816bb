package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The packaged milter is another user in the node's group. As a stamping gateway it reads
// genesis.json and rosters/. Those files are made public whatever the umask; so must their folder be.
func TestRostersArePublicUnderAnyUmask(t *testing.T) {
	dir := t.TempDir()
	cmd := exec.Command("sh", "-c", "umask 077; tallyfold init --out trial --local 5 && tallyfold keygen --dir node --address 127.0.0.1:7400 && tallyfold install --dir node trial/node-0000")
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for path, needed := range map[string]os.FileMode{"genesis.json": 0o040, "rosters": 0o050, "rosters/1.roster": 0o040} {
		info, err := os.Stat(filepath.Join(dir, "node", path))
		if err != nil {
			t.Fatal(err)
		}
		if info.Mode()&needed != needed {
			t.Errorf("%s has mode %v, so the milter's user cannot read it", path, info.Mode())
		}
	}
}
