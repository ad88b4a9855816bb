//go:build mail

package ops

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// site runs commands in a folder. In their lines, HOST is its host. Two sites need different ports all the same.
type site struct {
	t    *testing.T
	dir  string
	host string // a loopback address that the lab's clusters keep away from
}

func (s site) command(line string, args ...any) *exec.Cmd {
	words := strings.Fields(strings.ReplaceAll(fmt.Sprintf(line, args...), "HOST", s.host))
	if words[0] == "tallyfold" {
		words[0] = filepath.Join(clustertest.Bin(s.t), words[0])
	}
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), service.MemoDirVariable+"="+s.dir)
	return cmd
}

// await gives a command until it prints what matches a pattern, and returns the match.
func (s site) await(pattern, line string, args ...any) (found string) {
	s.t.Helper()
	eventually(s.t, func() error {
		output, err := s.command(line, args...).CombinedOutput()
		if found = string(regexp.MustCompile(pattern).Find(output)); err != nil || found == "" {
			return fmt.Errorf("%s printed no %q (%v):\n%s", line, pattern, err, output)
		}
		return nil
	})
	return found
}

func (s site) start(line string, args ...any) (kill func()) {
	cmd, log := s.command(line, args...), new(strings.Builder)
	cmd.Stderr = log
	must(s.t, cmd.Start())
	kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	s.t.Cleanup(func() {
		if kill(); s.t.Failed() {
			s.t.Logf("%v printed:\n%.3000s", cmd, log)
		}
	})
	return kill
}

func (s site) get(portAndPath string) (text string) {
	eventually(s.t, func() error {
		answer, err := http.Get("http://" + s.host + portAndPath)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		text = string(body)
		return err
	})
	return text
}
