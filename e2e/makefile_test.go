package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// goCalls makes target on what seems to be a machine of two cores, with a `go` that only says
// how it was called. It returns those calls, and the error of make.
func goCalls(t *testing.T, target string, goFails bool) (string, error) {
	if _, err := exec.LookPath("make"); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	makefile, err := filepath.Abs("../Makefile")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"nproc":     "#!/bin/sh\necho 2",
		"nice":      "#!/bin/sh\necho nice \"$@\"",
		"go":        "#!/bin/sh\n[ $1 = list ] || echo go \"$@\"\n" + map[bool]string{true: "exit 1"}[goFails],
		"a_test.go": "func FuzzFirst(f)\nfunc FuzzSecond(f)",
		"Makefile":  "include " + makefile,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	cmd := exec.Command("make", "--silent", "-C", dir, target)
	cmd.Env = []string{"PATH=" + dir + ":" + os.Getenv("PATH")}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestOnTwoCoresNoTestYieldsToOtherWork(t *testing.T) {
	calls, err := goCalls(t, "test", false)
	if err != nil || !strings.Contains(calls, "go test") || strings.Contains(calls, "nice") {
		t.Errorf("%v\n%s", err, calls)
	}
}

func TestOnTwoCoresOneNetworkGrowsAtATime(t *testing.T) {
	if calls, err := goCalls(t, "test-growth", false); err != nil || !strings.Contains(calls, " -parallel 1 ") {
		t.Errorf("%v\n%s", err, calls)
	}
}

func TestOneFuzzTargetThatFailsStopsNoOther(t *testing.T) {
	if calls, err := goCalls(t, "fuzz", true); err == nil || strings.Count(calls, "go test") != 2 {
		t.Errorf("%v\n%s", err, calls)
	}
}
