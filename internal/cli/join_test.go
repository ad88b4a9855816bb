package cli

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/node/home"
)

// The guide puts a follower's service and a member's in the same folder. So a follower
// that is later invited runs `join` on the folder that `follow` made.
func TestAFollowerCanJoin(t *testing.T) { joinLater(t, false, false) }

// The guide's next command does nothing to a service that is running.
func TestARunningFollowerBecomesTheMemberThatJoined(t *testing.T) { joinLater(t, true, false) }

func TestARunningNodeThatIsAloneJoinsAndKeepsItsReports(t *testing.T) { joinLater(t, true, true) }

const phish = "Subject: Locked\n\nwe have locked your account, and you must sign in at once to have it opened again\n"

func joinLater(t *testing.T, keepRunning, alone bool) {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "tallyfold", args...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "TALLYFOLD_MEMO_DIR="+dir)
		return cmd
	}
	run := func(args ...string) string {
		t.Helper()
		output, err := command(args...).CombinedOutput()
		if err != nil {
			t.Fatalf("tallyfold %s: %v\n%s", args[0], err, output)
		}
		return string(output)
	}
	start := func(args ...string) (stop func()) {
		cmd := command(args...)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(stop)
		return stop
	}
	await := func(what string, done func() bool) {
		t.Helper()
		for ; !done(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("waited in vain for", what)
			}
		}
	}
	hosts := byte(0)
	free := func() string {
		hosts++
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 251, 0, hosts)})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		return l.Addr().String()
	}

	// One authority and five founders, of which one runs.
	address := free()
	run("keygen", "--dir", "authority", "--role", "authority", "--address", address, "--listen", address)
	found := []string{"init", "--out", "network", "--epoch", "2s", "--schemes", "claim", "authority/card.json"}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		address = free()
		run("keygen", "--dir", name, "--address", address, "--listen", address, "--api", free())
		found = append(found, name+"/card.json")
	}
	link := regexp.MustCompile(`tallyfold:\S+`).FindString(run(found...))
	start("authority", "run", "--dir", "authority", "--network", "network")
	await("the first roster", func() bool {
		_, err := os.Stat(home.RosterPath(filepath.Join(dir, "authority"), 1))
		return err == nil
	})
	start("join", "--dir", "e", link)
	var member string
	await("a member", func() bool {
		status, _ := command("status", "--dir", "e").Output()
		member = regexp.MustCompile(`\w{64}@\S+`).FindString(string(status))
		return member != ""
	})

	// "Follow a network": run that once, and stop it when it has started.
	begin := []string{"follow", "--dir", "node", "--api", free(), member}
	if alone {
		begin = []string{"setup", "--alone", "--dir", "node", "--api", free(), "--listen", free(), "--scan", free()}
	}
	stop := start(begin...)
	await("the follower's folder", func() bool {
		_, err := home.ReadConfig(filepath.Join(dir, "node"))
		return err == nil
	})
	if !keepRunning {
		stop()
	}
	if alone {
		if err := os.WriteFile(filepath.Join(dir, "phish.eml"), []byte(phish), 0o600); err != nil {
			t.Fatal(err)
		}
		run("status", "--dir", "node", "--wait", "1m")
		run("report", "--spam", "--dir", "node", "phish.eml")
	}

	// "Join a network".
	invitation := strings.TrimSpace(run("authority", "invite", "--dir", "authority"))
	address = free()
	run("join", "--dir", "node", "--no-run", "--address", address, "--listen", address, invitation)
	if config, err := home.ReadConfig(filepath.Join(dir, "node")); err != nil || config.Follower {
		t.Errorf("after joining, the settings are %+v (%v)", config, err)
	}
	await("the follower to run as a member", func() bool {
		_, err := os.Stat(filepath.Join(dir, "node", "unused"))
		return !keepRunning || err != nil
	})
	if alone { // Its network has too few members for an epoch.
		await("its report to score", func() bool {
			status, _ := command("status", "--dir", "node").Output()
			scanned, err := http.Post("http://"+begin[len(begin)-1]+"/scan", "", strings.NewReader(phish))
			if err != nil {
				t.Fatal(err)
			}
			defer scanned.Body.Close()
			line, _ := io.ReadAll(scanned.Body)
			return strings.Contains(string(status), "Peer:") && strings.HasPrefix(string(line), "spam; score=4; evidence=local")
		})
	}
}

// Founders give their commands when it suits them, so one may give `join` before any authority runs.
func TestAFounderWaitsForTheAuthorities(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "tallyfold", strings.Fields(line)...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "TALLYFOLD_MEMO_DIR="+dir)
		return cmd
	}
	run := func(line string) string {
		output, err := command(line).CombinedOutput()
		if err != nil {
			t.Fatalf("tallyfold %s: %v\n%s", line, err, output)
		}
		return string(output)
	}
	l, err := net.Listen("tcp", "127.251.1.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := l.Addr().String()
	l.Close()
	run("keygen --dir authority --role authority --address " + address + " --listen " + address)
	found := "init --out network --epoch 2s authority/card.json"
	for _, name := range []string{"1", "2", "3", "4", "5"} {
		run("keygen --dir " + name + " --address 127.251.1.2:741" + name)
		found += " " + name + "/card.json"
	}
	join := command("join --no-run --dir 1 " + regexp.MustCompile(`tallyfold:\S+`).FindString(run(found)))
	output, err := join.StdoutPipe()
	if err == nil {
		err = join.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	await := func(words string) {
		for !strings.Contains(lines.Text(), words) {
			if !lines.Scan() {
				t.Fatalf("join ended (%v) before it said %q", join.Wait(), words)
			}
		}
	}
	await("Waiting for the other founders")
	authority := command("authority run --network network")
	if err := authority.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = authority.Process.Kill(), authority.Wait() }()
	await("It answers lookups")
	if err := join.Wait(); err != nil {
		t.Error(err)
	}
}
