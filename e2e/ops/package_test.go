//go:build mail

package ops

import (
	"debug/buildinfo"
	"debug/elf"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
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
	t.Run("the scripts parse", func(t *testing.T) {
		run(t, "", "bash", "-n", filepath.Join(root, "usr/share/bash-completion/completions/tallyfold"))
		for _, script := range []string{"postinst", "prerm", "postrm"} {
			run(t, run(t, "", "dpkg-deb", "--info", filepath.Join(out, name+".deb"), script), "sh", "-n")
		}
	})
	t.Run("systemd finds the units sound and confined", func(t *testing.T) { checkUnits(t, root) })
}

func checkUnits(t *testing.T, root string) {
	// The units name programs by their installed paths, which verify wants to find.
	moved := strings.NewReplacer("=/usr/bin/", "="+root+"/usr/bin/", "=/bin/kill", "=/bin/true")
	units, _ := filepath.Glob(filepath.Join(root, "lib/systemd/system/*"))
	if len(units) != 2 {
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
