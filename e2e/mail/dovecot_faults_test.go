//go:build mail

package mail

// This file tests Dovecot's recipe where its queue in the user's home is in trouble.

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

// junkScript is report-spam, with a scan port that notes each word. That fails a report, and takes it after the next word, while it is late.
type junkScript struct {
	t         *testing.T
	dir, home string

	mu         sync.Mutex
	late, owed bool
	taken      []string
}

func newJunkScript(t *testing.T) *junkScript {
	s := &junkScript{t: t, dir: openDir(t), home: openDir(t)}
	port := httptest.NewServer(s)
	t.Cleanup(port.Close)
	installContrib(t, "dovecot/report-spam", s.dir, contribScanPort, port.Listener.Addr().String())
	return s
}

func (s *junkScript) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.late && r.URL.Path == "/spam" {
		s.owed = true
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if s.taken = append(s.taken, r.URL.Path); s.owed {
		s.taken, s.owed = append(s.taken, "/spam"), false
	}
}

func (s *junkScript) say(word string) {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), "/bin/sh", s.dir+"/report-spam", word)
	cmd.Env, cmd.Stdin = []string{"HOME=" + s.home, "USER=ada", "PATH=" + s.dir + ":/usr/bin:/bin"}, strings.NewReader(letter("cheap.example", 0, pitch))
	if output, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, output)
	}
}

// settled says whether the port has taken these words, and the home has no folder of the recipe's.
func (s *junkScript) settled(want string) error {
	if _, err := os.Stat(s.home + "/tallyfold-unsent"); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the folder is still there (%v)", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if got := strings.Join(s.taken, " "); got != want {
		return fmt.Errorf("the port took %q, want %q", got, want)
	}
	return nil
}

func TestAReportThatIsTakenLeavesNoFolderInTheHome(t *testing.T) {
	t.Parallel()
	s := newJunkScript(t)
	s.say("spam")
	must(t, s.settled("/spam"))
}

func TestAReportIsSentThoughTheHomeIsFull(t *testing.T) {
	t.Parallel()
	s := newJunkScript(t)
	// The script's file is named for its process. This puts a full device there as the folder is made.
	must(t, os.Chmod(putFile(t, s.dir, "mkdir", "#!/bin/sh\n/bin/mkdir \"$@\" && ln -s /dev/full \"$2/.$PPID\"\n"), 0o755))
	s.say("spam")
	must(t, s.settled("/spam"))
}

func TestAWithdrawalOutlastsAReportThatArrivesAfterIt(t *testing.T) {
	t.Parallel()
	s := newJunkScript(t)
	s.mu.Lock()
	s.late = true
	s.mu.Unlock()
	s.say("spam")
	s.say("not-spam")
	eventually(t, func() error { return s.settled("/not-spam /spam /not-spam") })
}
