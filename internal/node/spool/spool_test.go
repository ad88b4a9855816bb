package spool

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func contents(s *Spool) (text string) {
	for _, p := range rulestest.Must(s.Parts(0)) {
		text += string(rulestest.Must(s.Read(p)))
	}
	return text
}

func TestALineThatACrashCutShortSpoilsNoOther(t *testing.T) {
	s := New(t.TempDir(), 1<<20, time.Hour)
	s.Append([]byte("one"))
	s.Append([]byte("two"))
	contents(s)
	if err := os.Truncate(s.path(s.open), 6); err != nil {
		t.Fatal(err)
	}
	s = New(s.dir, 1<<20, time.Hour)
	if s.Append([]byte("three")); contents(s) != "one\nthree\n" {
		t.Errorf("it has %q", contents(s))
	}
}

func TestTheOldestGoBySizeAndByAge(t *testing.T) {
	const budget = 4 * partBytes
	s := New(t.TempDir(), budget, time.Hour)
	for i := range 100 {
		s.Append(fmt.Appendf(nil, "%*d", partBytes/8-1, i))
		rulestest.Must(s.Parts(0))
	}
	if kept := strings.Fields(contents(s)); len(contents(s)) > budget || len(kept) < 24 || kept[len(kept)-1] != "99" {
		t.Errorf("it has %v", kept)
	}
	if text := contents(New(s.dir, budget, -time.Second)); text != "" {
		t.Errorf("it has %d bytes that are too old", len(text))
	}
}

func TestAStartWithAFastClockDeletesNothing(t *testing.T) {
	s := New(t.TempDir(), 4*partBytes, time.Hour)
	s.Append([]byte("kept"))
	monthAgo := time.Now().Add(-30 * 24 * time.Hour)
	if err := os.Chtimes(s.path(rulestest.Must(s.Parts(0))[0]), monthAgo, monthAgo); err != nil {
		t.Fatal(err)
	}
	s = New(s.dir, s.budgetBytes, s.maxAge)
	if text := contents(s); text != "kept\n" {
		t.Errorf("at the start it has %q", text)
	}
	s.started, s.begun = s.started.Add(-partAge), s.begun.Add(-partAge)
	if text := contents(s); text != "" {
		t.Errorf("hours later it has %q", text)
	}
}

func TestLinesWaitWhileTheDiskFails(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "blocked"), 1<<20, time.Hour)
	if err := os.WriteFile(s.dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s.Append([]byte("one"))
	if _, err := s.Parts(0); err == nil {
		t.Error("it passes for whole")
	}
	if os.Remove(s.dir); contents(s) != "one\n" {
		t.Errorf("it has %q", contents(s))
	}
}

func TestAllIsReadWhileNothingCanBeWritten(t *testing.T) {
	s := New(t.TempDir(), 1<<20, time.Hour)
	s.Append([]byte("one"))
	contents(s)
	s = New(s.dir, 1<<20, time.Hour)
	blocked := s.path(Part{Number: 2})
	contents(s)
	if err := os.Symlink("missing/file", blocked); err != nil {
		t.Fatal(err)
	}
	s.Append([]byte("two"))
	if got := contents(s); got != "one\ntwo\n" {
		t.Errorf("it has %q", got)
	}
	if os.Remove(blocked); contents(s) != "one\ntwo\n" {
		t.Errorf("once mended, it has %q", contents(s))
	}
}
