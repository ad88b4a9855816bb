package main

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// job is an entry of .ci/jobs.toml, which explains the fields.
type job struct {
	Name   string
	Run    string
	Cores  int
	Needs  []string
	Online bool
	Parts  string
	Long   []string
}

func (j *job) timed() bool { return j.Cores > 0 }

func readJobs(name string) ([]*job, error) {
	text, err := os.Open(name)
	if err != nil {
		return nil, fmt.Errorf("%w; run this at the top of the repository", err)
	}
	defer text.Close()
	var file struct{ Job []*job }
	if err := toml.NewDecoder(text).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for i, j := range file.Job {
		earlier := names(file.Job[:i])
		if j.Name == "" || j.Run == "" || slices.Contains(earlier, j.Name) {
			return nil, fmt.Errorf("%s: job %d needs a name of its own, and something to run", name, i+1)
		}
		for _, need := range j.Needs {
			if !slices.Contains(earlier, need) {
				return nil, fmt.Errorf("%s: %s needs %s, which must come before it", name, j.Name, need)
			}
		}
	}
	return file.Job, nil
}

func names(jobs []*job) (all []string) {
	for _, j := range jobs {
		all = append(all, j.Name)
	}
	return all
}

// choose returns the jobs that match a pattern, and those that they need. With no pattern, it returns all.
func choose(all []*job, patterns []string) ([]*job, error) {
	if len(patterns) == 0 {
		return all, nil
	}
	var wanted []string
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(names(all), func(name string) bool {
			matches, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
			return !matches
		})
		if len(matching) == 0 {
			return nil, fmt.Errorf("no job matches %q; there are %s", pattern, strings.Join(names(all), ", "))
		}
		wanted = append(wanted, matching...)
	}
	for _, j := range slices.Backward(all) {
		if slices.Contains(wanted, j.Name) {
			wanted = append(wanted, j.Needs...)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(j *job) bool { return !slices.Contains(wanted, j.Name) }), nil
}
