//go:build mail

package ops

import (
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/cli"
)

// maxExposure is in tenths, on systemd's scale from 0, safe, to 10.
const maxExposure = "15"

func TestThePackage(t *testing.T) {
	t.Parallel()
	out, root := t.TempDir(), t.TempDir()
	run(t, "", "env", "VERSION=v1.2.3", contrib+"dist.sh", out, runtime.GOARCH)
	name := "tallyfold_1.2.3_" + runtime.GOARCH
	run(t, "", "dpkg-deb", "--extract", filepath.Join(out, name+".deb"), root)
	program := filepath.Join(root, "usr/bin/tallyfold")

	t.Run("the program is static, and runs", func(t *testing.T) {
		f, err := elf.Open(program)
		must(t, err)
		defer f.Close()
		if libraries, _ := f.ImportedLibraries(); len(libraries) > 0 {
			t.Errorf("it needs %v", libraries)
		}
		if got := run(t, "", program, "--version"); got != "tallyfold version 1.2.3\n" {
			t.Errorf("it says %q", got)
		}
		run(t, "", program, "init", "--out", t.TempDir(), "--local", "5")
	})
	t.Run("the tarball has the same", func(t *testing.T) {
		run(t, "", "tar", "-C", out, "-xf", filepath.Join(out, name+".tar.gz"))
		run(t, "", "diff", "-r", root, filepath.Join(out, name))
	})
	t.Run("each module's licence is there", func(t *testing.T) {
		info, err := buildinfo.ReadFile(program)
		must(t, err)
		copyright := read(t, filepath.Join(root, "usr/share/doc/tallyfold/copyright"))
		for _, module := range info.Deps {
			if !strings.Contains(copyright, module.Path+"@"+module.Version) {
				t.Errorf("%s is missing", module.Path)
			}
		}
	})
	t.Run("each command has a manual page", func(t *testing.T) {
		for _, command := range cli.Commands() {
			page := run(t, "", "gzip", "-dc", filepath.Join(root, "usr/share/man/man1/tallyfold-"+command.Name()+".1.gz"))
			if !strings.Contains(page, "SYNOPSIS") {
				t.Errorf("that of %s is %q", command.Name(), page)
			}
		}
	})
	t.Run("the documents have no dead links", func(t *testing.T) { checkLinks(t, filepath.Join(root, "usr/share/doc/tallyfold")) })
	t.Run("it has nothing that only developers need", func(t *testing.T) {
		if found := run(t, "", "find", root, "-name", "journal", "-o", "-name", "*.py", "-o", "-name", "*.go"); found != "" {
			t.Errorf("it has %s", found)
		}
	})
	t.Run("the image runs by itself", func(t *testing.T) { checkImage(t, filepath.Join(out, name+".oci.tar")) })
	t.Run("the scripts parse", func(t *testing.T) {
		run(t, "", "bash", "-n", filepath.Join(root, "usr/share/bash-completion/completions/tallyfold"))
		for _, script := range []string{"postinst", "prerm", "postrm"} {
			run(t, run(t, "", "dpkg-deb", "--info", filepath.Join(out, name+".deb"), script), "sh", "-n")
		}
	})
	t.Run("a newcomer gets to a scored message by the README", func(t *testing.T) { checkNewcomer(t, out) })
	t.Run("systemd finds the units sound and confined", func(t *testing.T) { checkUnits(t, root) })
}

// systemd removes a user's and a group's files there when the last unit that has them stops, and Docker a container's.
func TestNoRestartLosesTheMemosInSharedMemory(t *testing.T) {
	units, _ := filepath.Glob(contrib + "systemd/*.service")
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		if setting := regexp.MustCompile(`(?m)^(RemoveIPC|DynamicUser|TemporaryFileSystem)=.*`).FindString(read(t, unit)); setting != "" {
			t.Errorf("%s has %s", unit, setting)
		}
	}
	nodes := regexp.MustCompile(`command: \[(?:run|follow),.*\n.*`).FindAllString(read(t, contrib+"container/compose.yaml"), -1)
	if len(nodes) != 2 {
		t.Fatalf("the nodes in compose.yaml are %q", nodes)
	}
	for _, node := range nodes {
		if !strings.Contains(node, `"/dev/shm:/dev/shm"`) {
			t.Errorf("compose.yaml has %s", node)
		}
	}
}

func checkLinks(t *testing.T, doc string) {
	link := regexp.MustCompile(`\]\(([^)#:]+)[)#]`)
	documents, _ := filepath.Glob(filepath.Join(doc, "docs/*.md"))
	for _, path := range append(documents, filepath.Join(doc, "README.md"), filepath.Join(doc, "CHANGELOG.md")) {
		for _, match := range link.FindAllStringSubmatch(read(t, path), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

// checkImage follows the image's digests, and runs its entry point in a chroot of its one layer, as its user.
func checkImage(t *testing.T, archive string) {
	image, root := t.TempDir(), t.TempDir()
	run(t, "", "tar", "-C", image, "-xf", archive)
	type reference struct{ Digest string }
	blob := func(r reference) string {
		path := filepath.Join(image, "blobs", strings.Replace(r.Digest, ":", "/", 1))
		if got := fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(read(t, path)))); got != r.Digest {
			t.Fatalf("%s has the digest %s", path, got)
		}
		return path
	}
	var parts struct {
		Manifests, Layers []reference
		Config            struct {
			reference
			User       string
			Entrypoint []string
		}
	}
	must(t, json.Unmarshal([]byte(read(t, filepath.Join(image, "index.json"))), &parts))
	must(t, json.Unmarshal([]byte(read(t, blob(parts.Manifests[0]))), &parts))
	must(t, json.Unmarshal([]byte(read(t, blob(parts.Config.reference))), &parts))
	run(t, "", "tar", "-C", root, "-xf", blob(parts.Layers[0]))
	must(t, os.Chmod(root, 0o755))
	run(t, "", "chroot", "--userspec", parts.Config.User, root, parts.Config.Entrypoint[0], "init", "--out", "/data/trial", "--local", "5")
}

func checkUnits(t *testing.T, root string) {
	// The units name programs by their installed paths, which verify wants to find.
	moved := strings.NewReplacer("=/usr/bin/", "="+root+"/usr/bin/", "=/bin/kill", "=/bin/true")
	units, _ := filepath.Glob(filepath.Join(root, "lib/systemd/system/*"))
	if len(units) != 3 {
		t.Fatalf("the units are %v", units)
	}
	for _, unit := range units {
		must(t, os.WriteFile(unit, []byte(moved.Replace(read(t, unit))), 0o644))
	}
	for _, unit := range units {
		// A misspelt setting earns only a complaint, and exit code 0.
		if complaints := run(t, "", "systemd-analyze", "verify", "--recursive-errors=no", unit); strings.Contains(complaints, "tallyfold") {
			t.Error(complaints)
		}
		run(t, "", "systemd-analyze", "security", "--offline=true", "--threshold="+maxExposure, unit)
	}
}
