package clustertest

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
)

// shownLines is shared by the logs of one network.
const shownLines = 400

// ShowLogsOnFailure has a test that fails print the logs in dir and dir/logs, for a reader who cannot get at the machine.
// Call it after arranging for dir to be removed.
func ShowLogsOnFailure(t testing.TB, dir string) {
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(excerpts(os.DirFS(dir)))
		}
	})
}

func excerpts(dir fs.FS) string {
	var names []string
	for _, pattern := range []string{"*.log", "logs/*.log"} {
		found, _ := fs.Glob(dir, pattern) // The patterns are well formed.
		names = append(names, found...)
	}
	var text strings.Builder
	for _, name := range names {
		log, err := fs.ReadFile(dir, name)
		if err != nil {
			log = []byte(err.Error())
		}
		fmt.Fprintf(&text, "\n%s:\n%s", name, excerpt(string(log), max(4, shownLines/len(names))))
	}
	return text.String()
}

// excerpt shortens a log to so many lines. It drops routine lines first, and the oldest first.
func excerpt(log string, most int) string {
	lines := strings.Split(strings.TrimSpace(log), "\n")
	var kept []string
	for i, line := range lines {
		if fits := len(kept)+len(lines)-i <= most; fits || !strings.Contains(line, "level=INFO") {
			kept = append(kept, line)
		}
	}
	return strings.Join(kept[max(0, len(kept)-most):], "\n")
}
