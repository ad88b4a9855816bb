//go:build mail

package ops

import (
	"errors"
	"net"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/d--j/go-milter"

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
	// The node's address is its cluster's alone, so any port there is free.
	api, err := url.Parse(c.API(0))
	must(t, err)
	address := net.JoinHostPort(api.Hostname(), "7402")
	stopMilter := startTraced(t, "milter", "--dir", dir, "--listen", address)
	eventually(t, func() error { return offerMail(address) })
	checkCalls(t, "tallyfold-milter.service", stopMilter())
	checkCalls(t, "tallyfold.service", stopNode())
}

// offerMail does as Postfix would.
func offerMail(address string) error {
	session, err := milter.NewClient("tcp", address).Session(nil)
	if err != nil {
		return err
	}
	defer session.Close()
	failed := func(_ *milter.Action, err error) error { return err }
	err = errors.Join(
		failed(session.Conn("mx.example.org", milter.FamilyInet, 25, "192.0.2.1")), failed(session.Helo("mx.example.org")),
		failed(session.Mail("<a@example.org>", "")), failed(session.Rcpt("<b@example.net>", "")), failed(session.DataStart()),
		failed(session.HeaderField("Subject", "Offer", nil)), failed(session.HeaderEnd()),
	)
	_, _, refused := session.BodyReadFrom(strings.NewReader(strings.Repeat("Our watches are cheap this week.\r\n", 20)))
	return errors.Join(err, refused)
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
