package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// play runs real commands, and returns what is printed.
func play(t *testing.T, jobs ...*job) (printed string, passed bool) {
	m, err := openMachine(t.TempDir(), jobs)
	if err != nil {
		t.Fatal(err)
	}
	defer m.close()
	var out strings.Builder
	r := newReport(&out, jobs)
	schedule(jobs, m.cores, m, r.add)
	passed = r.finish()
	return out.String(), passed
}

func TestWhatIsPrinted(t *testing.T) {
	for _, tc := range []struct {
		job    job
		passes bool
		want   string
	}{
		{job{Name: "confined", Cores: 1, Run: `echo "$(nproc) of $CORES"`}, true, `1 of 1\n(.|\n)*\nconfined .* ok\n`},
		{job{Name: "first-line", Run: "echo why; false\ntrue"}, false, `why\n(.|\n)*0 passed, 1 failed`},
		{job{Name: "parted", Parts: "echo a b", Run: "[ $PART = a ]"}, false, `\nparted .* FAILED b\n`},
		{job{Name: "empty", Parts: "true", Run: "true"}, false, "it has no parts"},
		// To stop this process is, as far as it can tell, to stop the machine.
		{job{Name: "stalled", Cores: 1, Run: "sleep 1; kill -STOP $PPID; sleep 1; kill -CONT $PPID; false"}, false, "STARVED"},
	} {
		t.Run(tc.job.Name, func(t *testing.T) {
			printed, passed := play(t, &tc.job)
			if passed != tc.passes || !regexp.MustCompile(tc.want).MatchString(printed) {
				t.Errorf("passed: %v; want %v and %q in:\n%s", passed, tc.passes, tc.want, printed)
			}
		})
	}
}

func TestSimulationsYieldOnlyBesideTimedJobs(t *testing.T) {
	simulation := &job{Name: "sim"}
	for want, jobs := range map[bool][]*job{false: {simulation}, true: {simulation, {Name: "e2e", Cores: 1}}} {
		m, err := openMachine(t.TempDir(), jobs)
		if err != nil {
			t.Fatal(err)
		}
		defer m.close()
		if line := m.command(task{job: simulation}, m.cores).Args; slices.Contains(line, "nice") != want {
			t.Errorf("among %v it is run as %q", names(jobs), line)
		}
	}
}
