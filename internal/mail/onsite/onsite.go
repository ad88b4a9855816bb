// Package onsite keeps a site's own evidence: how many of its recipients have had a message, and who there has called it spam.
//
// That needs no network, and is in force at once. Nothing here leaves the site.
//
// Promise: a report, or its withdrawal, is on disk before it is in force, and no lookup waits for the disk.
// The counts are saved from time to time, so a crash loses the latest.
package onsite

import (
	"cmp"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/client"
)

// Rules say how much evidence it takes. A zero stands for the default. The tags are the comments of node.toml.
type Rules struct {
	Recipients int `toml:"recipients,omitempty" comment:"A message is bulk here once so many different recipients have had it within a day."`
	Users      int `toml:"users,omitempty" comment:"It is spam here once so many different users have reported it. A trap or the operator is enough alone."`
}

// OrDefault fills in what is not set. The defaults are weighed in journal/alone.md.
func (r Rules) OrDefault() Rules {
	return Rules{Recipients: cmp.Or(r.Recipients, 10), Users: cmp.Or(r.Users, 2)}
}

// mostNeeded bounds what is kept for one key.
const mostNeeded = 1000

// Check returns the name of a rule that is out of range, with the reason.
func (r Rules) Check() (name string, err error) {
	switch {
	case r.Recipients < 0 || r.Recipients == 1 || r.Recipients > mostNeeded:
		return "recipients", fmt.Errorf("%d is not from 2 to %d", r.Recipients, mostNeeded)
	case r.Users < 0 || r.Users > mostNeeded:
		return "users", fmt.Errorf("%d is not from 1 to %d", r.Users, mostNeeded)
	}
	return "", nil
}

// Evidence is safe for concurrent use.
type Evidence struct {
	Counts  *Counts
	Reports *Reports
}

// Open reads the reports in a file, which need not exist yet. It begins with no counts.
func Open(reportsPath string, rules Rules) (*Evidence, error) {
	reports, err := openReports(reportsPath, rules.OrDefault().Users)
	return &Evidence{Counts: &Counts{needed: rules.OrDefault().Recipients}, Reports: reports}, err
}

// Verdict says of a key what a network would: Popular if there is enough evidence, and Reported if it is one party's word.
// It has no count, since that of a verdict is one of relays.
func (e *Evidence) Verdict(key []byte, now time.Time) client.Verdict {
	v := client.Verdict{Status: e.Reports.status(key, now)}
	if at, bulk := e.Counts.bulkAt(key, now); bulk && now.Sub(at) < countedTogether {
		v.Status = client.Popular
	} else if bulk {
		v.Remembered = &client.Memory{AgeSeconds: int64(now.Sub(at).Seconds())}
	}
	return v
}

// Describe returns what lies behind a key's verdict.
func (e *Evidence) Describe(key []byte, now time.Time) client.LocalEvidence {
	found := client.LocalEvidence{Reports: e.Reports.latest(key, now)}
	if at, bulk := e.Counts.bulkAt(key, now); bulk {
		found.Recipients, found.CountedAt = e.Counts.needed, at.UTC()
	}
	return found
}
