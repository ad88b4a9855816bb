package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

// operatorsEpoch outlasts a test, so that a report is still kept at its end.
const operatorsEpoch = 5 * time.Minute

func TestATokenGuardsEveryPath(t *testing.T) {
	t.Parallel()
	n := start(t, operatorsEpoch)
	dir := n.node(0).Dir
	get := func(path, host string) int {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.API(0)+path, nil)
		n.must(err)
		req.Host, req.Close = host, true
		answer, err := http.DefaultClient.Do(req)
		n.must(err)
		answer.Body.Close()
		return answer.StatusCode
	}
	if code := get("/v1/status", "rebound.example"); code != http.StatusForbidden {
		t.Errorf("under a stranger's name it answered %d", code)
	}

	const token = "an-operators-own-long-token"
	config, err := home.ReadConfig(dir)
	n.must(err)
	config.APITokenFile = "api.token"
	n.must(home.WriteConfig(dir, config))
	n.must(os.WriteFile(config.TokenPath(dir), []byte(token+"\n"), 0o600))
	n.must(n.Kill(0))
	n.runByHand(0)
	n.eventually(func() error { return n.client(0).WithToken(token).Ready(t.Context()) })
	for _, path := range []string{"/", "/metrics", "/v1/popular", "/debug/pprof/"} {
		if code := get(path, "localhost"); code != http.StatusUnauthorized {
			t.Errorf("without the token, %s answered %d", path, code)
		}
	}
	n.expect(`wants its token: give --token-file`, "status", "--api", n.API(0))
	n.expect(`Peer: +0`, "status", "--api", n.API(0), "--token-file", config.TokenPath(dir))
	n.expect(`State: +current`, "status", "--dir", dir, "--wait", "1m")
	n.expect(`ok +node +current`, "doctor", "--dir", dir)
}

func TestDoctorBesideARealNode(t *testing.T) {
	t.Parallel()
	n := start(t, operatorsEpoch)
	dir := n.node(0).Dir
	n.expect(`ok +roster +peer 0 of 7(?s:.*)ok +ports.*\nok +majority.*\nok +neighbours +6 of 6.*\nok +node +current`, "doctor", "--dir", dir)
	n.each(n.Kill, 1, 2, 3)
	n.expect(`warn +neighbours .*3 of 6(?s:.*)ok +node +current`, "doctor", "--dir", dir)
	n.each(n.Kill, 4)
	n.expect(`FAIL +neighbours .* 2 of 6 .*\n +Fix: .*\nFAIL +node +it is stale(?s:.*)a check failed`, "doctor", "--dir", dir)
	n.expect(`State: +stale(?s:.*)not ready within 1s`, "status", "--dir", dir, "--wait", "1s")
	if err := n.client(0).Ready(t.Context()); codeOf(err) != http.StatusServiceUnavailable {
		t.Errorf("cut off, and asked if ready, it said %v", err)
	}
}

func TestAServiceStartsAndStopsCleanly(t *testing.T) {
	t.Parallel()
	n := start(t, operatorsEpoch)
	socket := filepath.Join(n.Dir(), "notify")
	systemd, err := net.ListenPacket("unixgram", socket)
	n.must(err)
	defer systemd.Close()
	n.must(n.Kill(0))
	node, log := n.runByHand(0, "NOTIFY_SOCKET="+socket)
	said := make([]byte, 64)
	n.must(systemd.SetDeadline(time.Now().Add(patience)))
	if size, _, err := systemd.ReadFrom(said); string(said[:size]) != "READY=1" {
		t.Fatalf("systemd heard %q, %v", said[:size], err)
	}
	n.current(0)
	letter := newMessage("letter")
	epoch := n.deliver(letter, client.WaitNone, 0)
	n.must(node.Process.Signal(syscall.SIGTERM))
	n.must(node.Wait())

	var last struct{ Time, Level, Msg string }
	for line := range strings.Lines(log.String()) {
		n.must(json.Unmarshal([]byte(line), &last))
	}
	if last.Msg != "stopped" {
		t.Errorf("its log is:\n%s", log)
	}
	n.must(n.Restart(0))
	n.eventually(func() error {
		_, err := n.client(0).Report(t.Context(), letter.fingerprint, "", epoch)
		return err
	})
}

// runByHand starts node i outside the cluster's care, logging JSON.
func (n network) runByHand(i int, env ...string) (*exec.Cmd, *strings.Builder) {
	command, log := n.node(i).Command, new(strings.Builder)
	cmd := exec.CommandContext(n.t.Context(), command[0], append(command[1:], "--log-format", "json")...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), log
	n.must(cmd.Start())
	n.t.Cleanup(func() { _ = cmd.Wait() }) // The context has killed it, unless the test ended it first.
	return cmd, log
}

// expect runs a command until it prints what is wanted.
func (n network) expect(want string, args ...string) {
	n.t.Helper()
	n.eventually(func() error {
		if output, _ := n.tallyfold("", args...); !regexp.MustCompile(want).MatchString(output) {
			return fmt.Errorf("tallyfold %v printed:\n%swant %s", args, output, want)
		}
		return nil
	})
}
