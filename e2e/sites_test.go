package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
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
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// A site's ports, from its first.
const (
	linkPort = iota
	apiPort
	authorityPort
	milterPort
	scanPort
	dnsPort
	pyzorPort
	portsOfASite = 10
)

// A site is one operator's machine: a folder, a shell and some ports.
type site struct {
	t         *testing.T
	dir       string
	firstPort int
}

// newSites returns up to 19, with ports in a row that no other test has.
func newSites(t *testing.T, count int) (sites []*site) {
	const lowest, block = 22_000, 20 * portsOfASite
	for _, i := range rand.Perm(40) {
		first := lowest + i*block
		lease, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+block-1))
		if err != nil {
			continue
		}
		t.Cleanup(func() { lease.Close() })
		for n := range count {
			sites = append(sites, &site{t, t.TempDir(), first + n*portsOfASite})
			clustertest.ShowLogsOnFailure(t, sites[n].dir)
		}
		return sites
	}
	t.Fatal("no block of ports is free")
	return nil
}

func (s *site) address(port int) string { return fmt.Sprint("127.0.0.1:", s.firstPort+port) }

func (s *site) api() *client.Client { return client.New(s.address(apiPort), nil) }

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) command(line string) *exec.Cmd {
	cmd := exec.Command("sh", "-c", line)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(),
		"PATH="+clustertest.Bin(s.t)+":"+os.Getenv("PATH"), "GOMAXPROCS=1", "TALLYFOLD_MEMO_DIR="+s.dir)
	return cmd
}

// give runs a line of shell, which must succeed and print a match of want.
func (s *site) give(line, want string) string {
	s.t.Helper()
	output, err := s.command(line).CombinedOutput()
	if err != nil || !regexp.MustCompile(want).Match(output) {
		s.t.Fatalf("%s: %v\n%s\nwant %s", line, err, output, want)
	}
	return string(output)
}

// start runs a command that keeps running, with its output in NAME.log.
func (s *site) start(name, line string) (stop func()) {
	cmd := s.command(fmt.Sprintf("exec %s >>%s.log 2>&1", line, name))
	s.must(cmd.Start())
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGKILL) // It may have been stopped before.
		_ = cmd.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// await returns the groups of want, once read gives a match of it.
func (s *site) await(want string, read func() string) []string {
	s.t.Helper()
	for deadline := time.Now().Add(3 * patience); ; time.Sleep(200 * time.Millisecond) {
		got := read()
		if match := regexp.MustCompile(want).FindStringSubmatch(got); match != nil {
			return match
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("waited for %s, and got:\n%s", want, got)
		}
	}
}

// awaitOutput is await for what a line of shell prints.
func (s *site) awaitOutput(line, want string) []string {
	s.t.Helper()
	return s.await(want, func() string {
		output, _ := s.command(line).CombinedOutput() // It may fail until the time has come.
		return string(output)
	})
}

func (s *site) startMilter(flags string) {
	s.start("milter", fmt.Sprintf("tallyfold milter --dir node --listen %s --scan %s %s", s.address(milterPort), s.address(scanPort), flags))
	s.await(`^uncounted`, func() string { return s.scan("\n") })
}

// scan shows the milter a message, and returns the header that it would add.
func (s *site) scan(message string) string {
	answer, err := http.Post("http://"+s.address(scanPort)+"/scan", "message/rfc822", strings.NewReader(message))
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	header, _ := io.ReadAll(answer.Body) // A part of it matches nothing.
	return string(header)
}

// keyOf returns a message's first key.
func (s *site) keyOf(message string) string {
	s.must(os.WriteFile(filepath.Join(s.dir, "message.eml"), []byte(message), 0o600))
	return strings.Fields(s.give("tallyfold fingerprint message.eml", `^[0-9a-f]{40}\n`))[0]
}

// datagram returns the answer of one of the node's UDP ports.
func (s *site) datagram(port int, question string) string {
	conn, err := net.Dial("udp", s.address(port))
	s.must(err)
	defer conn.Close()
	s.must(conn.SetDeadline(time.Now().Add(time.Second)))
	answer := make([]byte, 1024)
	_, _ = conn.Write([]byte(question)) // After a failure the answer is empty.
	size, _ := conn.Read(answer)
	return string(answer[:size])
}

// ports says what the DNS list and the Pyzor port make of a key. Neither question counts as a sighting.
func (s *site) ports(key string) string {
	const header, nxdomain = "\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00", 3
	dns := s.datagram(dnsPort, header+"\x28"+key+"\x09tallyfold\x08internal\x00\x00\x01\x00\x01")
	switch {
	case len(dns) < len(header):
	case dns[3]&15 == nxdomain:
		dns = "NXDOMAIN"
	default:
		dns = net.IP(dns[len(dns)-4:]).String()
	}
	pyzor := s.datagram(pyzorPort, "Op: info\nOp-Digest: "+key+"\nThread: 4711\nPV: 2.1\n\n")
	return dns + " " + regexp.MustCompile(`(?m)^Count: \d+`).FindString(pyzor)
}
