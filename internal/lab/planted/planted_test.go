package planted

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/build"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/live"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const root = "../../.."

type bug struct {
	Name, Says, Test, In string
	Breaks               check.Key
	edit
	// Also takes out the rules that would make up for the bug.
	Also []edit
}

type edit struct{ Package, Old, New string }

func (b bug) edits() []edit { return append([]edit{b.edit}, b.Also...) }

func readBugs(t *testing.T, name string) []bug {
	var file struct{ Bug []bug }
	text, err := os.ReadFile(filepath.Join("testdata", name))
	if err = errors.Join(err, toml.Unmarshal(text, &file)); err != nil {
		t.Fatal(err)
	}
	return file.Bug
}

// hardships returns those that either counting plane can have, and those of the one that is built.
func hardships(t *testing.T) []bug {
	return slices.Concat(readBugs(t, "hardships.toml"), readBugs(t, "streams.toml"))
}

func TestEveryKeyHasABug(t *testing.T) {
	bugs := readBugs(t, "bugs.toml")
	for _, key := range check.Keys {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.Breaks == key }) {
			t.Errorf("no planted bug breaks %s", key)
		}
	}
}

// This takes no time, so it can be run after any change: go test -run StillFits ./internal/lab/planted
func TestEveryBugStillFitsTheCode(t *testing.T) {
	for _, b := range slices.Concat(readBugs(t, "bugs.toml"), hardships(t)) {
		for _, e := range b.edits() {
			if _, _, err := e.find(); err != nil {
				t.Errorf("%s: %v", b.Name, err)
			}
		}
	}
}

func TestCheckerCatchesPlantedBugs(t *testing.T) {
	sound, bugs := clustertest.Bin(t), readBugs(t, "bugs.toml")
	if testing.Short() {
		bugs = bugs[:1] // Enough for the race detector to see the lab at work.
	}
	// All are built first, so that no compiler competes with a network.
	bins := make([]string, len(bugs))
	for i := range bins {
		bins[i] = t.TempDir()
	}
	t.Run("plant", func(t *testing.T) {
		for i, b := range bugs {
			t.Run(b.Name, func(t *testing.T) {
				t.Parallel()
				if err := b.build(t.Context(), bins[i], sound); err != nil {
					t.Error(err)
				}
			})
		}
	})
	if t.Failed() {
		return
	}
	// The networks mostly wait, so they all run at once, whatever -parallel says.
	var runs sync.WaitGroup
	defer runs.Wait()
	run := func(name string, test func(*testing.T)) { runs.Go(func() { t.Run(name, test) }) }

	run("no bug", func(t *testing.T) {
		if res := play(t, sound); res.Err() != nil {
			t.Errorf("%v\n%v", res.Err(), res.Violations)
		}
	})
	for i, b := range bugs {
		run(b.Name, func(t *testing.T) {
			res := play(t, bins[i])
			found := slices.IndexFunc(res.Violations, func(v check.Violation) bool {
				return v.Key == b.Breaks && strings.Contains(v.Text, b.Says)
			})
			if found < 0 || res.Err() == nil {
				t.Fatalf("no violation of %s says %q; the verdict is %v\n%v", b.Breaks, b.Says, res.Err(), res.Violations)
			}
			t.Log(res.Violations[found])
		})
	}
}

// play runs testdata/trace.jsonl on the programs in bin, and checks the record.
func play(t *testing.T, bin string) *check.Result {
	file, err := os.Open("testdata/trace.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	lines, err := trace.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	clustertest.ShowLogsOnFailure(t, dir)
	h, err := live.Run(t.Context(), live.Options{
		Cluster: cluster.Options{Header: lines.Header, Bin: bin, Dir: dir}, Next: lines.Next, History: io.Discard,
	})
	if err != nil {
		t.Fatal(err)
	}
	return check.Run(h)
}

// plant writes into dir an overlay that gives the go command the bug, and returns its path.
func (b bug) plant(dir string) (string, error) {
	sources := map[string]string{}
	for _, e := range b.edits() {
		path, source, err := e.find()
		if err != nil {
			return "", err
		}
		sources[path] = strings.Replace(cmp.Or(sources[path], source), e.Old, e.New, 1)
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprintf("planted%d.go", len(replace)))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlayPath := filepath.Join(dir, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	return overlayPath, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
}

// build puts a tallyfold that has the bug into dir, beside a sound tallylab.
func (b bug) build(ctx context.Context, dir, sound string) error {
	overlayPath, err := b.plant(dir)
	if err = errors.Join(err, os.Symlink(filepath.Join(sound, "tallylab"), filepath.Join(dir, "tallylab"))); err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-overlay", overlayPath, "-o", dir, root+"/cmd/tallyfold")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// find returns the file that has the text to replace, and its contents.
func (e edit) find() (path, source string, err error) {
	files, err := filepath.Glob(filepath.Join(root, e.Package, "*.go"))
	if err != nil {
		return "", "", err
	}
	builder, found := build.Default, 0
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return "", "", err
		}
		built, _ := builder.MatchFile(filepath.Split(file)) // It has just been read.
		if n := strings.Count(string(text), e.Old); n > 0 && built && !strings.HasSuffix(file, "_test.go") {
			path, source, found = file, string(text), found+n
		}
	}
	if found != 1 {
		return "", "", fmt.Errorf("%s has %q %d times, not once: move the bug in testdata along with the code", e.Package, e.Old, found)
	}
	path, err = filepath.Abs(path)
	return path, source, err
}
