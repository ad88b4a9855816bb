package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func realJobs(t *testing.T) []*job {
	t.Chdir("../..")
	jobs, err := readJobs(jobsFile)
	if err != nil {
		t.Fatal(err)
	}
	return jobs
}

// `make test` leaves out every package that a job names, and every test behind a build tag.
func TestNoTestFallsBetweenTheJobs(t *testing.T) {
	jobs := realJobs(t)
	runs := func(dir string, fits func(words []string) bool) bool {
		return slices.ContainsFunc(jobs, func(j *job) bool {
			words := strings.Fields(strings.ReplaceAll(j.Run+" "+j.Parts, ";", " "))
			return slices.Contains(words, "./"+dir) && fits(words)
		})
	}
	racing := func(words []string) bool { return slices.Contains(words, "-race") }
	plain := func(words []string) bool { return !racing(words) }
	untagged := testFiles(t, "")
	for dir, files := range untagged {
		if files != "[] []" && dir != "internal/lab/ambush" && runs(dir, plain) != runs(dir, racing) {
			t.Errorf("%s needs one job with the race detector and one without, or none", dir)
		}
	}
	for _, tag := range []string{"mail", "growth"} {
		for dir, files := range testFiles(t, tag) {
			if files != untagged[dir] && !runs(dir, func(words []string) bool { return slices.Contains(words, tag) }) {
				t.Errorf("no job runs %s with the tag %s", dir, tag)
			}
		}
	}
}

// testFiles returns the names of each folder's test files.
func testFiles(t *testing.T, tag string) map[string]string {
	const format = "{{slice .ImportPath (len .Module.Path)}} {{.TestGoFiles}} {{.XTestGoFiles}}"
	listed, err := exec.Command("go", "list", "-tags="+tag, "-f", format, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		dir, names, _ := strings.Cut(strings.Trim(line, "/\n"), " ")
		files[dir] = names
	}
	return files
}

func TestAJobIsChosenWithWhatItNeeds(t *testing.T) {
	all := realJobs(t)
	jobs, err := choose(all, []string{"grow*"})
	if got := strings.Join(names(jobs), " "); err != nil || got != "build growth growth-operators" {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := choose(all, []string{"lint", "grwoth"}); err == nil || !strings.Contains(err.Error(), "growth") {
		t.Errorf("a wrong name must be answered with the right ones: %v", err)
	}
}

func TestAFaultyListOfJobsIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`job = [{name = "a", run = "true", needs = ["b"]}]`:               "needs b",
		`job = [{name = "a", run = "true"}, {name = "a", run = "false"}]`: "a name of its own",
		`job = [{name = "a"}]`:                         "something to run",
		`job = [{name = "a", run = "true", core = 2}]`: "missing in the target",
	} {
		path := filepath.Join(t.TempDir(), "jobs.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readJobs(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
