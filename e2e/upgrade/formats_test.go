package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/wire"
)

// A golden file ties a mark to a format. If today's program writes it otherwise, the format
// has changed: give that a new mark, a migration and a golden file, and keep this one.
type golden struct {
	mark    string
	of      machine
	pattern string
	// rewrite reads the file at path, in the folder dir, and writes it again.
	rewrite func(n *network, dir, path string) error
}

var goldenFiles = []golden{
	// These marks are in the file's name, or in what is hashed and signed.
	{"genesis 1", peers[0], "genesis.json", func(n *network, dir, _ string) error {
		return home.WriteGenesis(dir, n.genesis())
	}},
	{"roster 1", peers[0], "rosters/*.roster", func(n *network, dir, path string) error {
		r, err := roster.Decode(n.read(path))
		n.must(err)
		return home.WriteRoster(dir, r)
	}},
	{"roster 1", peers[0], "rosters/2.difference", func(n *network, dir, path string) error {
		_, chain, err := home.ReadChain(dir)
		n.must(err)
		return os.WriteFile(path, chain.Difference(2), 0o600)
	}},

	// These are in formats.json.
	{"log 4", peers[0], "data/*.v[34].log", rewriteLog}, // It writes the records of 3 as that did.
	{"keys 1", peers[0], "keys/*.key", func(n *network, dir, path string) error {
		keys, err := home.ReadKeys(dir)
		n.must(errors.Join(err, os.Remove(path)))
		return home.WriteKey(dir, keys[0])
	}},
	{"contacts 1", peers[0], "authorities.json", func(n *network, dir, _ string) error {
		directory, err := remote.OpenDirectory(dir, n.genesis())
		n.must(err)
		return remote.WriteDirectory(dir, directory.Contacts())
	}},
	{"senders 1", peers[0], "senders.txt", func(n *network, _, path string) error {
		senders, err := known.Open(path)
		n.must(errors.Join(err, os.Remove(path)))
		outAndIn := []client.SenderEdit{{Domain: "bank.example", Forget: true}, {Domain: "bank.example", Rule: client.RuleKnown}}
		return errors.Join(senders.Edit(outAndIn), senders.Save())
	}},
	{"past listings 1", peers[0], "data/remembered/*.listed", func(n *network, dir, path string) error {
		past := openPast(n, dir)
		past.Note(n.item(lapsed[0]), time.Unix(1, 0)) // The file has a later time.
		return errors.Join(os.Remove(path), past.Flush())
	}},
	{"pledges 1", authorities[0], "signed/*-2*", func(n *network, dir, path string) error {
		id, r := n.genesis().ID(), n.awaitVersion(2, authorities[0])
		return errors.Join(os.Remove(path), home.Pledge(dir, id, r), home.PledgeDraw(dir, id, r))
	}},
	{"votes 1", authorities[0], "votes.json", rewriteJSON[struct {
		Version uint64          `json:"version"`
		Votes   council.Votes   `json:"votes"`
		Witness json.RawMessage `json:"witness"`
	}]},
	{"motions 1", authorities[0], "motions/*.json", rewriteJSON[struct {
		change.Change
		Version uint64    `json:"version,omitempty"`
		Given   time.Time `json:"given,omitzero"`
		Copy    string    `json:"copy,omitempty"`
	}]},
	{"records 1", authorities[0], "records/*.json", rewriteJSON[change.Record]},
	{"attendance 1", authorities[0], "attendance.json", rewriteJSON[registry.Attendance]},

	// So are these, but an operator writes the files. They are only read.
	{"settings 1", peers[0], "node.toml", func(_ *network, dir, _ string) error {
		config, err := home.ReadConfig(dir)
		return errors.Join(err, same("api", config.API, peers[0].apiAddress()))
	}},
	{"settings 1", authorities[0], "authority.toml", func(_ *network, dir, _ string) error {
		config, err := service.ReadConfig(dir)
		return errors.Join(err, same("address", config.Address, authorities[0].address()))
	}},
	{"allow list 1", peers[0], "allow.txt", func(_ *network, _, path string) error {
		_, err := allow.Open(path, slog.New(slog.DiscardHandler))
		return err
	}},
}

func rewriteJSON[T any](n *network, _, path string) error {
	var value T
	n.must(json.Unmarshal(n.read(path), &value))
	text, err := json.Marshal(value)
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

// rewriteLog empties the file and appends its records again. Its epoch and marker stay, as the records depend on those.
func rewriteLog(n *network, _, path string) error {
	from, to, name := n.TempDir(), n.TempDir(), filepath.Base(path)
	n.must(errors.Join(os.Rename(path, filepath.Join(from, name)), os.WriteFile(filepath.Join(to, name), nil, 0o600)))
	open := func(dir string, visit func(epoch uint64, offset int64, record []byte)) *wal.Log {
		log, err := wal.Open(wal.OS(dir), n.genesis().ID())
		n.must(err)
		n.Cleanup(func() { log.Close() })
		_, err = log.Replay(visit)
		n.must(err)
		return log
	}
	fresh := open(to, nil)
	open(from, func(epoch uint64, _ int64, record []byte) {
		m, err := wire.Decode(record)
		n.must(err)
		_, err = fresh.Append(epoch, m.Encode())
		n.must(err)
	})
	return errors.Join(fresh.Sync(), fresh.Close(), os.Rename(filepath.Join(to, strings.Replace(name, ".v3.", ".v4.", 1)), path))
}

func TestEachFormatIsWrittenAsItsGoldenFileHasIt(t *testing.T) {
	eachRelease(t, eachFormatIsWrittenAsItsGoldenFileHasIt)
}

func eachFormatIsWrittenAsItsGoldenFileHasIt(t *testing.T, release string) {
	for _, g := range goldenFiles {
		t.Run(g.mark, func(t *testing.T) {
			n, _ := unpack(t, release)
			paths, err := filepath.Glob(filepath.Join(n.dir(g.of), g.pattern))
			if len(paths) == 0 {
				t.Fatalf("no golden file is %s (%v)", g.pattern, err)
			}
			for _, path := range paths {
				want := n.read(path)
				n.must(g.rewrite(n, n.dir(g.of), path))
				if got := n.read(path); !slices.Equal(got, want) {
					t.Errorf("%s is now written as\n%.500q\nand not as\n%.500q", filepath.Base(path), got, want)
				}
			}
		})
	}
}

func TestEachMarkHasAGoldenFile(t *testing.T) {
	for format, version := range home.Formats() {
		mark := fmt.Sprint(format, " ", version)
		if fmt.Sprint("testdata/", format, "-", version) != goldenShelves && !slices.ContainsFunc(goldenFiles, func(g golden) bool { return g.mark == mark }) {
			t.Errorf("%q has none", mark)
		}
	}
}

func TestAFolderIsMarkedAndALaterFormatIsRefused(t *testing.T) {
	eachRelease(t, aFolderIsMarkedAndALaterFormatIsRefused)
}

func aFolderIsMarkedAndALaterFormatIsRefused(t *testing.T, release string) {
	n, _ := unpack(t, release)
	for m, command := range map[machine][]string{peers[0]: {"run"}, follower: {"run"}, authorities[0]: {"authority", "run"}} {
		path, marks := filepath.Join(n.dir(m), "formats.json"), map[string]int{}
		n.start(m, command...)
		n.within(patience, func() error {
			text, err := os.ReadFile(path)
			return errors.Join(err, json.Unmarshal(text, &marks), same(m.name+"'s marks", marks, home.Formats()))
		})
		n.stop(m)
		for text, want := range map[string]string{`{"keys": 2}`: "a newer tallyfold has written the keys", `{"ke`: "remove that file"} {
			n.must(os.WriteFile(path, []byte(text), 0o600))
			n.expectRefusal(m, want, command...)
		}
	}
}

func (n *network) expectRefusal(m machine, want string, command ...string) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.Context(), patience)
	defer cancel()
	refusal, err := exec.CommandContext(ctx, n.program, append(command, "--dir", n.dir(m))...).CombinedOutput()
	if err == nil || !strings.Contains(string(refusal), want) {
		n.Errorf("%s does not say %q: %v: %s", m.name, want, err, refusal)
	}
}
