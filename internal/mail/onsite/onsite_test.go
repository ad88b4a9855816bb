package onsite

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
)

var start = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, path string) *Evidence {
	t.Helper()
	e, err := Open(path, Rules{Recipients: 3})
	must(t, err)
	return e
}

// report has keys that are named for their kinds. That of its whole is named for the message.
func report(who, message string, at time.Time) Report {
	by, user, _ := strings.Cut(who, ":")
	r := Report{LocalReport: client.LocalReport{Reporter: client.Reporter{By: by, User: user}, At: at, Message: hex.EncodeToString([]byte(message))}}
	r.Keys = []client.Match{{Fingerprint: r.Message, Kind: client.Whole}}
	for _, kind := range []string{client.Passage, client.Subject} {
		r.Keys = append(r.Keys, client.Match{Fingerprint: hex.EncodeToString([]byte(kind)), Kind: kind})
	}
	return r
}

func statuses(e *Evidence, now time.Time) string {
	var all []string
	for _, key := range []string{"a", client.Passage, client.Subject} {
		all = append(all, strings.Replace(e.Verdict([]byte(key), now).Status, client.NotPopular, "-", 1))
	}
	return strings.Join(all, " ")
}

func anyone(client.LocalReport) bool { return true }

func TestWhoseReportsCount(t *testing.T) {
	// Each step is a reporter and a message. The statuses are of message a, and of the passage and the subject that all share.
	for steps, want := range map[string]string{
		"user:ada a":                          "reported - -",
		"user:ada a, user:ada a":              "reported - -",
		"user:ada a, user:ada b, user:ada c":  "reported - -",
		"user a, user a":                      "reported - -",
		"filter a, filter b, filter c":        "reported - -",
		"user:ada a, user:bram a":             "popular popular -",
		"user:ada a, filter a":                "popular popular -",
		"user:ada a, user:bram b":             "reported popular -",
		"user:ada a, user:ada b, user:bram c": "reported popular popular",
		"trap a":                              "popular popular -",
		"operator a, operator b":              "popular popular -",
		"trap a, trap b, trap c":              "popular popular popular",
	} {
		path := filepath.Join(t.TempDir(), ReportsFile)
		e := open(t, path)
		for step := range strings.SplitSeq(steps, ", ") {
			who, message, _ := strings.Cut(step, " ")
			must(t, e.Reports.Add(report(who, message, start)))
		}
		for _, e := range []*Evidence{e, open(t, path)} {
			if got := statuses(e, start.Add(ReportLife-time.Second)); got != want {
				t.Errorf("after %s: %s, want %s", steps, got, want)
			}
			if got := statuses(e, start.Add(ReportLife)); got != "- - -" {
				t.Errorf("once %s have lapsed: %s", steps, got)
			}
		}
	}
}

func TestACrashAtAnyByteLosesOnlyTheUnconfirmedLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), ReportsFile)
	e := open(t, path)
	must(t, e.Reports.Add(report("trap", "a", start)))
	confirmed, _ := os.ReadFile(path)
	_, err := e.Reports.Withdraw([]byte("a"), anyone, start)
	must(t, err)
	whole, _ := os.ReadFile(path)
	if got := statuses(open(t, path), start); got != "- - -" {
		t.Errorf("after the withdrawal: %s", got)
	}
	for cut := len(confirmed); cut < len(whole); cut += 7 {
		must(t, os.WriteFile(path, whole[:cut], 0o600))
		must(t, open(t, path).Reports.Add(report("trap", "b", start)))
		if e := open(t, path); statuses(e, start) != "popular popular -" || e.Verdict([]byte("b"), start).Status != client.Popular {
			t.Fatalf("cut at %d: %s", cut, statuses(e, start))
		}
	}
	must(t, os.WriteFile(path, append([]byte("{\n"), whole...), 0o600))
	if _, err := Open(path, Rules{}); err == nil || !strings.Contains(err.Error(), "line 1 is damaged") {
		t.Errorf("damage before the last line gives %v", err)
	}
}

func TestAReportThatIsNotSavedIsNotInForce(t *testing.T) {
	path := filepath.Join(t.TempDir(), ReportsFile)
	e := open(t, path)
	must(t, e.Reports.Add(report("user:ada", "a", start)))
	must(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	if err := e.Reports.Add(report("trap", "a", start)); !errors.Is(err, ErrUnsaved) || statuses(e, start) != "reported - -" {
		t.Errorf("%v, and %s", err, statuses(e, start))
	}
	must(t, os.Remove(path))
	must(t, e.Reports.Add(report("user:bram", "a", start)))
	if got := open(t, path).Describe([]byte("a"), start).Reports; len(got) != 2 || got[0].User != "bram" || got[1].User != "ada" {
		t.Errorf("once the disk works again, it has %+v", got)
	}
}

func TestAFloodAtATrapPushesOutNoPersonsReport(t *testing.T) {
	path := filepath.Join(t.TempDir(), ReportsFile)
	lines := []*Report{new(report("operator", "a", start))}
	for i := range maxReports * 5 / 4 {
		lines = append(lines, new(report("trap", fmt.Sprint("junk", i), start.Add(time.Duration(1+i)*time.Second))))
	}
	must(t, os.WriteFile(path, encode(lines), 0o600))
	now := start.Add(24 * time.Hour)
	must(t, open(t, path).Reports.Add(report("trap", "last", now)))
	e := open(t, path)
	for key, want := range map[string]string{"a": client.Popular, "junk0": client.NotPopular, "junk20000": client.Popular, "last": client.Popular} {
		if got := e.Verdict([]byte(key), now).Status; got != want || len(e.Reports.all) > maxReports+1 {
			t.Errorf("%s is %s, among %d", key, got, len(e.Reports.all))
		}
	}
}

func TestWhoseCopiesCount(t *testing.T) {
	// Each step is an hour, and the recipients of a copy then. The key is looked up at the last hour.
	for steps, want := range map[string]string{
		"0 a b":                   "not_popular",
		"0 a b c":                 "popular",
		"0 a a A a+1 b, 1 b":      "not_popular",
		"0 a, 12 b, 23 c":         "popular",
		"0 a, 12 b, 24 c":         "not_popular",
		"0 a, 12 b, 20 a, 30 c":   "popular",
		"30 a b, 0 c, 31":         "not_popular",
		"30 a b, 20 c, 31":        "popular",
		"0 a b c, 24":             "remembered",
		"0 a b c, 30 d, 60 e, 99": "remembered",
		"0 a b c, 168":            "not_popular",
	} {
		dir, now := t.TempDir(), start
		e, key := open(t, filepath.Join(dir, ReportsFile)), []byte("key")
		for step := range strings.SplitSeq(steps, ", ") {
			words := strings.Fields(step)
			hours, _ := time.ParseDuration(words[0] + "h")
			now = start.Add(hours)
			e.Counts.Add([]client.Key{{Fingerprint: key}}, words[1:], now)
			must(t, e.Counts.Save(filepath.Join(dir, CountsFile))) // Each step is followed by a restart.
			e = open(t, filepath.Join(dir, ReportsFile))
			must(t, e.Counts.Load(filepath.Join(dir, CountsFile)))
		}
		v := e.Verdict(key, now)
		if v.Remembered != nil {
			v.Status = client.Remembered
		}
		if v.Status != want {
			t.Errorf("after %s: %s, want %s", steps, v.Status, want)
		}
	}
}

func TestAFloodOfOtherMailIsBoundedAndUnlistsNothing(t *testing.T) {
	e := open(t, filepath.Join(t.TempDir(), ReportsFile))
	e.Counts.Add([]client.Key{{Fingerprint: []byte("key")}}, []string{"a", "b", "c"}, start)
	for i := range 3 * maxKeys {
		e.Counts.Add([]client.Key{{Fingerprint: fmt.Append(nil, i)}}, []string{"a"}, start)
	}
	if kept := len(e.Counts.Seen.Newer) + len(e.Counts.Seen.Older); kept > 2*maxKeys || e.Verdict([]byte("key"), start).Status != client.Popular {
		t.Errorf("it keeps %d, and says %+v", kept, e.Verdict([]byte("key"), start))
	}
}

// A machine with no battery boots in 1970.
func TestAClockAtZeroListsNothing(t *testing.T) {
	if got := statuses(open(t, filepath.Join(t.TempDir(), ReportsFile)), time.Unix(60, 0)); got != "- - -" {
		t.Error(got)
	}
}

func TestWhatWasBulkByALowerThresholdIsCountedOn(t *testing.T) {
	dir, keys := t.TempDir(), []client.Key{{Fingerprint: []byte("key")}}
	restart := func(e *Evidence, needed int) *Evidence {
		must(t, e.Counts.Save(filepath.Join(dir, CountsFile)))
		e, err := Open(filepath.Join(dir, ReportsFile), Rules{Recipients: needed})
		must(t, errors.Join(err, e.Counts.Load(filepath.Join(dir, CountsFile))))
		return e
	}
	e := open(t, filepath.Join(dir, ReportsFile))
	e.Counts.Add(keys, []string{"a", "b", "c"}, start)
	e = restart(e, 4)
	if said := e.Describe([]byte("key"), start).Recipients; said != 0 || e.Verdict([]byte("key"), start).Status != client.NotPopular {
		t.Errorf("three have had it, and it says %d", said)
	}
	e.Counts.Add(keys, []string{"d"}, start)
	if said := restart(e, 4).Describe([]byte("key"), start).Recipients; said != 4 {
		t.Errorf("four have had it, and it says %d", said)
	}
}

func TestAPersonsReportIsKeptOrRefusedAndNeverDropped(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), ReportsFile), start.Add(time.Hour)
	var lines []*Report
	for i := range maxPersonal - 1 {
		r := report("user:ada", fmt.Sprint("junk", i), start)
		r.Keys = r.Keys[:1]
		lines = append(lines, &r)
	}
	must(t, os.WriteFile(path, encode(lines), 0o600))
	e := open(t, path)
	must(t, errors.Join(e.Reports.Add(report("trap", "a", now)), e.Reports.Add(report("user:ada", "last", now))))
	if err := e.Reports.Add(report("user:ada", "beyond", now)); !errors.Is(err, ErrFull) {
		t.Errorf("one too many gives %v", err)
	}
	if kept := len(open(t, path).Reports.all); kept != maxPersonal+1 {
		t.Errorf("%d are kept", kept)
	}
	must(t, e.Reports.Add(report("user:ada", "beyond", start.Add(ReportLife))))
}

func TestNoReporterTakesTheRoomOfTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		held map[string]int
		fits map[string]bool
	}{
		"a user":       {map[string]int{"user:ada": maxPersonal, "user:bram": fewReports, "user:cleo": fewReports - 1}, map[string]bool{"user:ada": false, "user:bram": false, "user:cleo": true, "user:dirk": true, "operator": true}},
		"many names":   {map[string]int{"user:ada": maxPersonal, "user:bram": reserve}, map[string]bool{"user:cleo": false, "operator": true}},
		"the operator": {map[string]int{"operator": maxPersonal, "user:ada": fewReports}, map[string]bool{"user:ada": true, "operator": false}},
	} {
		var lines []*Report
		for by, count := range c.held {
			for i := range count {
				r := report(by, fmt.Sprint("junk", i), start)
				r.Keys = r.Keys[:1]
				lines = append(lines, &r)
			}
		}
		e := open(t, filepath.Join(t.TempDir(), ReportsFile))
		e.Reports.index = indexOf(lines)
		for by, fits := range c.fits {
			if err := e.Reports.Add(report(by, "next", start.Add(time.Hour))); fits && err != nil || !fits && !errors.Is(err, ErrFull) {
				t.Errorf("after a flood by %s, a report by %s gives %v", name, by, err)
			}
		}
	}
}

func TestATrapsReportScoresForAMonthWhateverFollows(t *testing.T) {
	if knownbug.Open(t, "K313", `it has given way`) {
		return
	}
	path, lines := filepath.Join(t.TempDir(), ReportsFile), []*Report{new(report("trap", "a", start))}
	for i := range maxReports * 5 / 4 {
		lines = append(lines, new(report("trap", fmt.Sprint("junk", i), start.Add(time.Second))))
	}
	must(t, os.WriteFile(path, encode(lines), 0o600))
	e, now := open(t, path), start.Add(time.Hour)
	must(t, e.Reports.Add(report("trap", "last", now)))
	if e.Verdict([]byte("a"), now).Status != client.Popular {
		t.Error("it has given way")
	}
}
