package home

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

var config = Config{Listen: "127.0.0.1:7400", API: DefaultAPI}

func foundNode(t testing.TB) (string, *founding.Network) {
	t.Helper()
	params := genesis.Defaults()
	params.Start = time.Unix(1e9, 5)
	w, err := founding.New(rand.NewChaCha8([32]byte{}), params, roster.DefaultSizes(8, 0, 0), 8, nil)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := FoundNode(dir, w, 3, config); err != nil {
		t.Fatal(err)
	}
	return dir, w
}

func TestOpenReadsWhatWasFounded(t *testing.T) {
	dir, w := foundNode(t)
	h, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if h.Config.Listen != config.Listen || h.Genesis.ID() != w.Genesis.ID() || h.Keys[0].Seed() != w.Keys[3].Seed() {
		t.Errorf("opened %+v", h)
	}
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "already using") {
		t.Errorf("a second Open gave %v", err)
	}

	next, _ := w.Next(w.Roster, 9)
	if err := WriteRoster(dir, next); err != nil {
		t.Fatal(err)
	}
	h.Close()
	if h, err = Open(dir); err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	if _, chain, err := ReadChain(dir); err != nil || chain.At(9).Digest() != next.Digest() || len(h.Rosters) != 2 {
		t.Errorf("version 2 was not kept: %v", err)
	}
}

func TestAFolderKeepsOnlyTheLatestVersions(t *testing.T) {
	dir, w := foundNode(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, latest uint64) {
		t.Helper()
		if _, read, err := ReadChain(dir); err != nil || read.Latest().Version != latest {
			t.Fatalf("%s, it lacks version %d: %v", when, latest, err)
		}
	}
	_, chain, err := ReadChain(dir)
	must(err)
	for range 3 * roster.Kept {
		next, err := w.Next(chain.Latest(), chain.Latest().FromEpoch+1)
		must(err)
		must(chain.Add(next))
	}
	for _, r := range chain.Versions()[:roster.Kept-1] {
		must(WriteRoster(dir, r))
		expect("after a crash in the middle of a later chain", 1)
	}
	must(WriteChain(dir, chain))
	expect("after all of it", chain.Latest().Version)
	if files, _ := filepath.Glob(filepath.Join(dir, rostersDir, "*"+rosterSuffix)); len(files) != roster.Kept {
		t.Errorf("it keeps %v", files)
	}
	// Beside those it has their differences, and the one version that it had before the gap.
	if files, _ := os.ReadDir(filepath.Join(dir, rostersDir)); len(files) != 2*roster.Kept {
		t.Errorf("it keeps %v", files)
	}
}

func TestOpenNamesTheBadFile(t *testing.T) {
	for _, tc := range []struct{ file, contents, want string }{
		{"node.toml", "listen = ':1'\nlisen = 2", "lisen"},
		{"node.toml", "listen = 'nowhere'", "host and port"},
		{"node.toml", "listen = ':1'\napi = ':2'", "line 2: api: \":2\" is beyond loopback"},
		{"node.toml", "listen = ':1'\napi_allow_from = ['office']", "line 2: api_allow_from"},
		{"node.toml", strings.Repeat("#", maxSmallFile+1), "at most"},
		{"genesis.json", "{}", "epoch"},
		{"rosters/2.roster", "tallyfold", "malformed roster"},
		{"keys/extra.key", "secret", "PEM"},
	} {
		dir, _ := foundNode(t)
		if err := os.WriteFile(filepath.Join(dir, tc.file), []byte(tc.contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), tc.want) || !strings.Contains(err.Error(), tc.file) {
			t.Errorf("with a bad %s, got %v; want %q", tc.file, err, tc.want)
		}
	}
}

func TestTheSourceGetsTheTicketSecret(t *testing.T) {
	dir, w := foundNode(t)
	if err := FoundSigners(dir, w); err != nil {
		t.Fatal(err)
	}
	if secret, err := ReadTicketSecret(SourceDir(dir)); err != nil || secret != w.TicketSecret {
		t.Errorf("read another secret: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	dir, w := foundNode(f)
	if err := WriteTicketSecret(dir, w.TicketSecret); err != nil {
		f.Fatal(err)
	}
	for _, pattern := range []string{"*.toml", "keys/*", "*.secret"} {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		data, _ := os.ReadFile(paths[0])
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeConfig(data)
		_, _ = decodeKey(data)
		_, _ = decodeTicketSecret(data)
	})
}
