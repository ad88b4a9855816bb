// Package transcript runs tests that are written as a dialogue, in testdata/*.txt.
//
// A line that begins with "> " is a command, and the indented lines after it are
// what it printed. All other lines are comments. A command is a verb, then words,
// then any options, written name=value:
//
//	# Three holders are one too few.
//	> report 0-2 item=7
//	  nothing is sent
//
// After a change in behaviour, run the package's tests with -update, and read the difference.
package transcript

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// Verbs is what a transcript can ask for.
type Verbs map[string]func(*Command)

// Run plays each transcript, on verbs of its own from start. They are in testdata.
func Run(t *testing.T, start func() Verbs) {
	paths, _ := filepath.Glob(filepath.Join("testdata", "*.txt"))
	if len(paths) == 0 {
		t.Fatal("there are no transcripts in testdata")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) { play(t, path, start()) })
	}
}

func play(t *testing.T, path string, verbs Verbs) {
	script, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var played []string
	for lines := strings.Split(string(script), "\n"); len(lines) > 0; {
		line := lines[0]
		played, lines = append(played, line), lines[1:]
		if !strings.HasPrefix(line, "> ") {
			continue
		}
		var want []string
		for len(lines) > 0 && strings.HasPrefix(lines[0], indent) {
			want, lines = append(want, lines[0]), lines[1:]
		}
		c := parse(t, fmt.Sprintf("%s:%d: %s", path, len(played), line), line[2:])
		c.run(verbs)
		if !*update && !slices.Equal(c.output, want) {
			t.Fatalf("%s\ngot:\n%s\nwant:\n%s\nIf that is right, run this test with -update.", c.where, strings.Join(c.output, "\n"), strings.Join(want, "\n"))
		}
		played = append(played, c.output...)
	}
	if *update {
		if err := os.WriteFile(path, []byte(strings.Join(played, "\n")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

const indent = "  "

// Command is one line of a transcript. An argument is named by its place among the words, from "1", or by its option's name.
type Command struct {
	t      *testing.T
	where  string
	verb   string
	args   map[string]string
	unread map[string]bool
	output []string
}

func parse(t *testing.T, where, line string) *Command {
	fields := strings.Fields(line)
	c := &Command{t: t, where: where, verb: fields[0], args: map[string]string{}, unread: map[string]bool{}}
	for i, field := range fields[1:] {
		name, value, isOption := strings.Cut(field, "=")
		if !isOption {
			name, value = strconv.Itoa(i+1), field
		}
		c.args[name], c.unread[name] = value, true
	}
	return c
}

func (c *Command) run(verbs Verbs) {
	if verbs[c.verb] == nil {
		c.Fatalf("no such verb")
	}
	verbs[c.verb](c)
	if len(c.unread) > 0 {
		c.Fatalf("these arguments were not used: %v", c.unread)
	}
}

// Printf adds a line to the command's output.
func (c *Command) Printf(format string, args ...any) {
	c.output = append(c.output, indent+fmt.Sprintf(format, args...))
}

// Fatalf ends the transcript, with or without -update.
func (c *Command) Fatalf(format string, args ...any) {
	c.t.Helper()
	c.t.Fatalf("%s\n%s", c.where, fmt.Sprintf(format, args...))
}

// Word returns an argument, or "" if it is not given.
func (c *Command) Word(name string) string {
	delete(c.unread, name)
	return c.args[name]
}

func parsed[T any](c *Command, word string, parse func(string) (T, error)) T {
	value, err := parse(word)
	if err != nil {
		c.Fatalf("%v", err)
	}
	return value
}

// Int returns a number, or a default if it is not given.
func (c *Command) Int(name string, otherwise int) int {
	if c.Word(name) == "" {
		return otherwise
	}
	return parsed(c, c.Word(name), strconv.Atoi)
}

// Duration returns a length of time, or a default if it is not given.
func (c *Command) Duration(name string, otherwise time.Duration) time.Duration {
	if c.Word(name) == "" {
		return otherwise
	}
	return parsed(c, c.Word(name), time.ParseDuration)
}

// Ints returns the numbers of a list such as 1,4-6.
func (c *Command) Ints(name string) (numbers []int) {
	for part := range strings.FieldsFuncSeq(c.Word(name), func(r rune) bool { return r == ',' }) {
		first, last, isRange := strings.Cut(part, "-")
		if !isRange {
			last = first
		}
		for n := parsed(c, first, strconv.Atoi); n <= parsed(c, last, strconv.Atoi); n++ {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// List writes a set of numbers as Ints reads them.
func List[T ~int | ~uint32](numbers []T) string {
	if len(numbers) == 0 {
		return "none"
	}
	var parts []string
	for rest := slices.Compact(slices.Sorted(slices.Values(numbers))); len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[run-1]+1 {
			run++
		}
		part := fmt.Sprint(rest[0])
		if run > 1 {
			part += fmt.Sprint("-", rest[run-1])
		}
		parts, rest = append(parts, part), rest[run:]
	}
	return strings.Join(parts, ",")
}
