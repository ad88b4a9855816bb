package health

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestFindings(t *testing.T) {
	n := rulestest.New(30)
	switching := n.Next(20, func(d *roster.Draft) { d.ChangePolicy(n.Genesis).Protocol = 3 }).Roster
	dropping := n.Next(20, func(d *roster.Draft) { _ = d.Leave(0) }).Roster
	fragile := n.Next(20, func(d *roster.Draft) { d.ChangePolicy(n.Genesis).Quorum = 3 }).Roster
	stampsOnly := n.Next(20, func(d *roster.Draft) { d.ChangePolicy(n.Genesis).Schemes = []string{"stamp"} }).Roster
	stale := func(f *Facts, heard int) { f.Status.Stale, f.Status.Heard, f.UpdateAge = true, heard, time.Minute }

	for want, change := range map[string]func(*Facts){
		"":                           func(f *Facts) { f.Status.Heard = 25 },
		"they can now stop":          func(f *Facts) { f.Status.Heard = 24 },
		"40 reports are held back":   func(f *Facts) { f.Status.HeldBack, f.Status.Pace = 40, 7.5 },
		"when half of the peers are": func(f *Facts) { f.Status.Heard = 19 },
		"nothing new can be listed":  func(f *Facts) { f.Status.Heard, f.Status.Threshold = 19, 21 },
		"speaks only up to 2":        func(f *Facts) { f.Latest = switching },
		"29 of 29 neighbours do not": func(f *Facts) { f.Latest, f.Status.Protocol = switching, 3 },
		"drops this peer":            func(f *Facts) { f.Latest = dropping },
		"needs every authority":      func(f *Facts) { f.Latest = fragile },
		"the Pyzor port refuses":     func(f *Facts) { f.Latest, f.Pyzor = stampsOnly, true },
		"60% of their disk budget":   func(f *Facts) { f.Status.BudgetUsed = 0.6 },
		"outgrown its counting": func(f *Facts) {
			f.InForce = n.Next(20, func(d *roster.Draft) { d.Window = roster.Window{Seconds: 600_000, DailyMail: 300_000} }).Roster
		},
		"still being handed over":      func(f *Facts) { f.Inheriting = true },
		"8 days old":                   func(f *Facts) { f.Now = f.Now.Add(8 * 24 * time.Hour) },
		"the disk has failed":          func(f *Facts) { stale(f, 29); f.Status.DiskError = "full" },
		"run an older tallyfold":       func(f *Facts) { stale(f, 0); f.OldestProtocol, f.Status.Protocol = 3, 3 },
		"has not finished a write":     func(f *Facts) { stale(f, 0); f.Syncing = time.Minute },
		"has switched on protocol 3":   func(f *Facts) { stale(f, 0); f.InForce, f.Latest = switching, switching },
		"no longer speak protocol 2":   func(f *Facts) { stale(f, 0); f.Status.Protocols[0].Version = 3 },
		"do not speak protocol 3":      func(f *Facts) { stale(f, 0); f.InForce, f.Latest, f.Status.Protocol = switching, switching, 3 },
		"not on roster 2":              func(f *Facts) { stale(f, 0); f.InForce, f.Latest = dropping, dropping },
		"probably cut off":             func(f *Facts) { stale(f, 0) },
		"half of the network is down":  func(f *Facts) { stale(f, 14) },
		"no listings are being signed": func(f *Facts) { stale(f, 15) },
		"clock is far":                 func(f *Facts) { stale(f, 29); f.ClockIsWrong = true },
		"20s after their time":         func(f *Facts) { stale(f, 29); f.UpdateAge, f.Status.UpdateLagMS = time.Second, 20_000 },
		"fetching what it missed":      func(f *Facts) { stale(f, 29); f.UpdateAge = time.Second },
	} {
		neighbours := make([]uint32, 29)
		f := Facts{
			Status: client.Status{
				Peers: 30, Threshold: 4, Neighbours: neighbours, Heard: 29,
				Protocol: 2, Protocols: []client.Speakers{{Version: 2, Neighbours: neighbours}},
			},
			Genesis: n.Genesis, Now: n.Genesis.StartOf(10), InForce: n.Roster, Latest: n.Roster, UpdateAge: time.Second,
		}
		change(&f)
		found := Warnings(f)
		if cause := Cause(f); cause != nil {
			found = append(found, *cause)
		}
		if len(found) != min(1, len(want)) || want != "" && !strings.Contains(found[0].Found, want) {
			t.Errorf("got %v, want %q", found, want)
		}
	}
}

// A peer has no neighbours under a version whose key for it is not among its own.
func TestANodeThatLacksItsKeyDoesNotBlameTheNetwork(t *testing.T) {
	n, key := rulestest.New(30), sig.FromSeed([32]byte{1})
	rekeyed := n.Next(20, func(d *roster.Draft) { _ = d.Rekey(0, key.Public(), n.Version.Network.VoteKey(key)) }).Roster
	for want, inForce := range map[string]*roster.Roster{"roster 2 replaces that": n.Roster, key.Public().String(): rekeyed} {
		status := client.Status{Standing: client.Standing{Stale: true}, Peers: 30, Protocol: 2}
		if got := Cause(Facts{Status: status, Genesis: n.Genesis, InForce: inForce, Latest: rekeyed}); got.Topic != "roster" || !strings.Contains(got.Found, want) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
}
