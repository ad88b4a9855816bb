// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is not skipped. It runs in a process of its own, and passes only while that process fails
// for the named reason. Once the bug is fixed the test fails, until its mark and its known issue are removed.
//
//	func TestWhatShouldHold(t *testing.T) {
//		if knownbug.Open(t, "S1", `is not listed after two epochs`) {
//			return
//		}
//		...
//
// With TALLYFOLD_SHOW_BUGS=1 the marks do nothing, so the tests fail in plain view.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// Setting show has each marked test fail in plain view, and in this process; it has no gain to measure. It is off because CI
// must pass while bugs are open. Turn it on to work on one. No journal entry weighs it; journal/README.md lists the bugs.
const show = "TALLYFOLD_SHOW_BUGS"

// Open runs t again in a child process, and fails t unless the child fails with a message that matches the regular
// expression reason. Go prints a failure just as it does a log, so each other message must match one of the asides.
// A counter that is not 0, such as Saved:3, must be within the match. So a mark hides no second failure.
//
// The caller must return if it reports true; in the child it reports false.
// Call it after t.Parallel and any skip, and before the test does anything else.
func Open(t *testing.T, bug, reason string, asides ...string) bool {
	t.Helper()
	if os.Getenv(show) != "" {
		return false
	}
	output, err := child(t).CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) {
		t.Fatalf("running the test of bug %s: %v", bug, err)
	}
	if err := judge(string(output), err != nil, regexp.MustCompile(reason), asides...); err != nil {
		t.Fatalf("the test of bug %s %v:\n%s", bug, err, output)
	}
	t.Logf("bug %s is still open:\n%s", bug, output)
	return true
}

// child is this test program, told to run t alone, with the flags that the package's tests define.
func child(t *testing.T) *exec.Cmd {
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "test.short" || !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), show+"=1")
	return cmd
}

// judge returns nil if a test that printed output has failed for the reason, and in no worse way.
func judge(output string, failed bool, reason *regexp.Regexp, asides ...string) error {
	switch {
	case !failed:
		return errors.New("no longer fails. If the bug is fixed, remove the mark and the known issue in docs/known-issues.md")
	case strings.Contains(output, "WARNING: DATA RACE"):
		return errors.New("has a data race")
	case crash.MatchString(output):
		return errors.New("panics or hangs")
	}
	var others []string
	shown := false
	for _, m := range message.FindAllStringSubmatch(output, -1) {
		isAside := func(aside string) bool { return explains(regexp.MustCompile(aside), m[1]) }
		if explains(reason, m[1]) {
			shown = true
		} else if !slices.ContainsFunc(asides, isAside) {
			others = append(others, m[1])
		}
	}
	if !shown {
		return fmt.Errorf("fails, but not with %q", reason)
	}
	if len(others) > 0 {
		return fmt.Errorf("also says %q, which its mark does not name", others[0])
	}
	return nil
}

var (
	crash = regexp.MustCompile(`(?m)^(panic|fatal error): `)
	// message finds the first line of each that a test has printed.
	message = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.*)$`)
	counter = regexp.MustCompile(`\b[A-Z][a-z]\w*:[1-9]`)
)

func explains(pattern *regexp.Regexp, message string) bool {
	return pattern.MatchString(message) && !counter.MatchString(pattern.ReplaceAllString(message, " "))
}
