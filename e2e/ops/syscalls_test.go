//go:build mail

package ops

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestTheUnitsAllowTheSystemCallsThatAreMade(t *testing.T) {
	t.Parallel()
	c := start(t)
	must(t, c.Kill(0))
	dir := home.NodeDir(c.Dir(), 0)
	stopNode := startTraced(t, "run", "--dir", dir)
	listSomething(t, c)
	checkCalls(t, "tallyfold.service", stopNode())
}

// startTraced runs tallyfold under strace. Stop ends it as systemd would, and returns the trace.
func startTraced(t *testing.T, args ...string) (stop func() string) {
	path := filepath.Join(t.TempDir(), "trace")
	cmd := exec.Command("strace", append([]string{"-f", "-qq", "-s", "0", "-o", path, filepath.Join(clustertest.Bin(t), "tallyfold")}, args...)...)
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.ProcessState == nil {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // The test has failed already.
			_ = cmd.Wait()
		}
	})
	return func() string {
		pid, err := strconv.Atoi(strings.Fields(read(t, path))[0])
		must(t, err)
		must(t, syscall.Kill(pid, syscall.SIGTERM))
		must(t, cmd.Wait())
		return read(t, path)
	}
}

func checkCalls(t *testing.T, unitName, trace string) {
	unit := read(t, contrib+"systemd/"+unitName)
	allowed := map[string]bool{}
	for _, filter := range regexp.MustCompile(`(?m)^SystemCallFilter=(~?)(.*)`).FindAllStringSubmatch(unit, -1) {
		for _, call := range expand(t, filter[2]) {
			allowed[call] = filter[1] == ""
		}
	}
	made := map[string]bool{}
	for _, call := range regexp.MustCompile(`(?m)^\d+ +([a-z]\w+)\(`).FindAllStringSubmatch(trace, -1) {
		if !allowed[call[1]] && !made[call[1]] {
			t.Errorf("%s forbids %s", unitName, call[1])
		}
		made[call[1]] = true
	}
	if !made["accept4"] {
		t.Errorf("the trace shows no client, only %v", made)
	}
	families := regexp.MustCompile(`(?m)^RestrictAddressFamilies=.*`).FindString(unit)
	for _, family := range regexp.MustCompile(`socket\((AF_\w+)`).FindAllStringSubmatch(trace, -1) {
		if !strings.Contains(families+" ", family[1]+" ") {
			t.Errorf("%s forbids sockets of %s", unitName, family[1])
		}
	}
}

// expand replaces the sets in a filter, such as @system-service, by their calls.
func expand(t *testing.T, filter string) (calls []string) {
	for name := range strings.FieldsSeq(filter) {
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		listing := run(t, "", "env", "SYSTEMD_COLORS=0", "systemd-analyze", "syscall-filter", name)
		for _, member := range regexp.MustCompile(`(?m)^ +([@\w-]+)$`).FindAllStringSubmatch(listing, -1) {
			calls = append(calls, expand(t, member[1])...)
		}
	}
	return calls
}
