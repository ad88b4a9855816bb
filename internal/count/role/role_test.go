package role_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestBallot(t *testing.T) {
	w, body := counttest.New(t, 10), []byte("body")
	// In a script, a digit is that peer's signature, and "a" to "c" are forgeries of 0's to 2's.
	for _, tc := range []struct {
		name, script string
		enough       bool
		forged       int
	}{
		{"one short", "01", false, 0},
		{"enough", "012", true, 0},
		{"more than enough", "01234", true, 0},
		{"a repeat counts once", "0101", false, 0},
		{"a forgery does not count", "01c", false, 1},
		{"nor keep the true one out", "abc012", true, 3},
		{"nor spoil one that is counted", "01a2", true, 1},
	} {
		b, v, forged := role.Ballot{Domain: "test", Body: body, Enough: 3}, w.View(0), 0
		var got []role.Signature
		for _, c := range tc.script {
			s := w.Signatures("test", body, roster.ID(strings.IndexRune("01234abc", c)%5))[0]
			if c >= 'a' {
				s.Bytes = counttest.Spoil(s.Bytes)
			}
			b.Add(s)
			got = b.Count(v, func(role.Signature) { forged++ })
		}
		if (got != nil) != tc.enough || forged != tc.forged || got != nil && (len(got) != 3 || !w.Net.VerifyAll(v.Claims("test", body, got))) {
			t.Errorf("%s: %d signatures and %d forgeries", tc.name, len(got), forged)
		}
	}
}

// Under ZIP-215 this signature holds for the zero key, which is what a missing peer's would be.
func TestNobodySignsForAStranger(t *testing.T) {
	w, signature := counttest.New(t, 10), make([]byte, sig.SignatureSize)
	if !w.Net.Verify(sig.PublicKey{}, "test", nil, signature) || w.View(0).Verify(10, "test", nil, signature) {
		t.Error("the zero key's signature should hold, but not as a peer's")
	}
}

func TestAnItemsCommitteesDiffer(t *testing.T) {
	for committees := 1; committees <= 8; committees++ {
		v := counttest.New(t, 5*committees+1).View(0)
		for n := range 50 {
			drawn := map[int]bool{}
			for attempt := range v.Attempts() {
				drawn[v.Committee(counttest.Item(n), attempt)] = true
			}
			if len(drawn) != min(committees, role.MaxAttempts) {
				t.Fatalf("among %d committees, item %d has %v", committees, n, drawn)
			}
		}
	}
}

// If one fallback decided the next, a few weak committees could be all that many items have.
func TestAnyCommitteeCanFollowAnyOther(t *testing.T) {
	const committees = 7
	v := counttest.New(t, 5*committees).View(0)
	for attempt := 1; attempt < v.Attempts(); attempt++ {
		pairs := map[[2]int]bool{}
		for n := range 1000 {
			pairs[[2]int{v.Committee(counttest.Item(n), attempt-1), v.Committee(counttest.Item(n), attempt)}] = true
		}
		if len(pairs) != committees*(committees-1) {
			t.Errorf("attempt %d and the one before make only %d pairs", attempt, len(pairs))
		}
	}
}

func TestNothingIsDurableAfterAFailedSync(t *testing.T) {
	d := counttest.New(t, 10).View(0).Disk
	for i, result := range []error{nil, errors.New("lost")} {
		now := time.Duration(i) * time.Second
		d.Append(1, &wire.Record_AnsweredEpoch{AnsweredEpoch: 1})
		if d.Want(d.Appended()) || !d.StartSync(now, 0) || d.StartSync(now+time.Second, 0) {
			t.Fatal("a new record should take exactly one sync")
		}
		d.Append(1, &wire.Record_AnsweredEpoch{AnsweredEpoch: 2}) // Too late for that sync.
		d.EndSync(result)
		if mark, err := d.Durable(); mark != 1 || err != result {
			t.Fatalf("durable up to %d, %v; want 1, %v", mark, err, result)
		}
	}
	if _, ok := d.Append(1, &wire.Record_AnsweredEpoch{AnsweredEpoch: 3}); ok || d.StartSync(time.Hour, 0) {
		t.Error("a failed disk is still used")
	}
}

func FuzzUnpackSignatures(f *testing.F) {
	w := counttest.New(f, 10)
	f.Add(role.PackSignatures(w.Signatures("test", nil, 3, 1)))
	f.Add(role.PackSignatures(w.Signatures("test", nil, 1, 1)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		signatures, _ := role.UnpackSignatures(packed)
		for i, s := range signatures {
			if len(s.Bytes) != sig.SignatureSize || i > 0 && s.Signer <= signatures[i-1].Signer {
				t.Fatalf("signature %d of %v", i, signatures)
			}
		}
	})
}

// A member that is catching up signs nothing, so nothing else asks for a sync, and a log holds only so much unsynced.
func TestDiskSyncsBeforeTheLogOverflows(t *testing.T) {
	log := counttest.Log()
	counttest.Must(log.Replay(func(uint64, int64, []byte) {}))
	d, record := role.NewDisk(log), &wire.Record_Sighting{Sighting: make([]byte, 1<<19)}
	for range 1 + wal.MaxPendingBytes>>19 {
		d.Append(1, record)
		if d.StartSync(0, 0) {
			d.EndSync(log.Sync())
		}
	}
	if _, err := d.Durable(); err != nil {
		t.Error(err)
	}
}

func TestOnlyAMachineWithNoRoomIsHeldBackByAnOutage(t *testing.T) {
	const beat = 100 * time.Millisecond
	for _, crowding := range []time.Duration{0, 12 * time.Millisecond} {
		k, full := counttest.New(t, 10).View(0).Kit, crowding > 0
		for range 600 {
			counttest.Pass(k, beat+crowding)
			k.MeasureStrain(beat, 0)
		}
		k.InTouch = true
		k.Edited()
		k.Crowding = 0 // The cut leaves it idle.
		for _, step := range []struct {
			after               time.Duration
			overloaded, mending bool
		}{
			{2 * time.Second, false, false},
			{2 * time.Second, full, false},
			{3 * time.Second, full, full},
			{30 * time.Second, full, false},
		} {
			if counttest.Pass(k, step.after); k.Overloaded() != step.overloaded || k.Mending() != step.mending {
				t.Errorf("crowded by %v, %v into an outage: overloaded %v, mending %v", crowding, k.Now.Mono-k.EditedAt, k.Overloaded(), k.Mending())
			}
		}
		k.Crowding = 2 * crowding
		k.Edited()
		if k.Mending() != full {
			t.Errorf("crowded by %v, as editions resume: mending %v", k.Crowding, k.Mending())
		}
		counttest.Pass(k, 2*time.Second)
		k.Edited()
		if counttest.Pass(k, 2*time.Second); k.Mending() {
			t.Errorf("crowded by %v, it is still mending 4 s later", k.Crowding)
		}
	}
}

// Half of its neighbours go quiet for ten seconds, while editions keep coming.
func TestOnlyAMachineWithNoRoomWaitsOutAWideCut(t *testing.T) {
	const beat = 100 * time.Millisecond
	for _, tc := range []struct {
		name     string
		crowding time.Duration
		quiet    float64
		torn     bool
	}{
		{"with room", 0, 0.5, false},
		{"with none", 20 * time.Millisecond, 0.5, true},
		{"with none, and only liars silent", 20 * time.Millisecond, 0.38, false},
	} {
		k := counttest.New(t, 50).View(0).Kit
		neighbours := slices.Clone(k.Office.Up())
		run := func(d, crowding time.Duration, quiet float64) {
			for range d / beat {
				counttest.Pass(k, beat+crowding)
				for _, id := range neighbours[int(quiet*float64(len(neighbours))):] {
					k.Office.Hear(id, &wire.Pulse{SentMs: 1})
				}
				k.MeasureStrain(beat, len(neighbours))
				k.Edited()
			}
		}
		expect := func(when string, torn bool) {
			if k.Mending() != torn || k.Overloaded() != torn || k.Ration(16) < 16 != torn {
				t.Errorf("%s, %s: mending %v, overloaded %v, a ration of %d in 16", tc.name, when, k.Mending(), k.Overloaded(), k.Ration(16))
			}
		}
		run(30*time.Second, tc.crowding, 0)
		expect("before the cut", false)
		run(14*time.Second, 0, tc.quiet)
		expect("in the cut", tc.torn)
		run(2*time.Second, 0, 0)
		expect("as it heals", tc.torn)
		run(3*time.Second, 0, 0)
		expect("after it", false)
		run(30*time.Second, tc.crowding, 0)
		run(25*time.Second, tc.crowding, tc.quiet)
		expect("in a cut that does not end", false)
	}
}

func TestPressureFollowsTheEditionsThatHaveTheEntries(t *testing.T) {
	k := counttest.New(t, 10).View(0).Kit
	k.Edited()
	after := func(age time.Duration) float64 {
		for range 20 {
			k.Timed(age, 400)
			k.Timed(300*time.Millisecond, 0) // A liar's.
		}
		return k.Pressure()
	}
	if p := after(4 * time.Second); p != -1 {
		t.Errorf("with CPU to spare the pressure is %v", p)
	}
	k.Crowding = 20 * time.Millisecond
	if quick, slow, slower := after(time.Second), after(3*time.Second), after(5*time.Second); quick >= 0 || slow <= 0 || slow > 0.6 || slower < 0.8 {
		t.Errorf("after editions that are 1, 3 and 5 s old the pressure is %v, %v and %v", quick, slow, slower)
	}
}
