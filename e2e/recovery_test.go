package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules"
)

// With every process killed and the holders kept down, only the members' disks have the reports.
func TestSavedReportsSurviveAKillOfEveryNode(t *testing.T) {
	t.Parallel()
	n, m := start(t, usualEpoch), newMessage("saved")
	holders, others := []int{0, 1}, []int{2, 3, 4, 5, 6}
	epoch := n.deliver(m, client.WaitSaved, holders...)
	n.each(n.Kill, holders...)
	n.each(n.Kill, others...)

	n.each(n.Restart, others...)
	n.awaitTally(2, m, epoch, len(holders), func(got client.Tally) bool {
		return slices.Equal(got.Holders, []uint32{0, 1})
	})

	// The holders come back and send the reports again, which must not count twice.
	n.each(n.Restart, holders...)
	for _, i := range holders {
		n.current(i)
		n.eventually(func() error {
			report, err := n.client(i).Report(t.Context(), m.fingerprint, "", epoch)
			if err == nil && report.State != client.Saved {
				err = fmt.Errorf("node %d's report is %s", i, report.State)
			}
			return err
		})
	}
	n.awaitTally(2, m, epoch, len(holders), func(got client.Tally) bool {
		return got.Count != nil && *got.Count == len(holders) && slices.Equal(got.Holders, []uint32{0, 1})
	})
}

func TestAcceptedObservationsSurviveAKill(t *testing.T) {
	t.Parallel()
	n, m := start(t, usualEpoch), newMessage("accepted")
	// With nobody to hear the report, the holder's own disk is all there is.
	n.each(n.Kill, 1, 2, 3, 4, 5, 6)
	epoch := n.deliver(m, client.WaitDisk, 0)
	n.each(n.Restart, 0, 1, 2, 3, 4, 5, 6)
	n.awaitTally(1, m, epoch, 1, func(got client.Tally) bool { return slices.Equal(got.Holders, []uint32{0}) })
}

func TestRecoveryFromABadDisk(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name    string
		harm    func(data, backup string) error
		damaged bool
	}{
		{"torn tail", editLogs(func(log []byte) []byte { return log[:len(log)-3] }), false},
		{"damage in the middle", editLogs(func(log []byte) []byte { clear(log[len(log)/4 : len(log)*3/4]); return log }), true},
		{"empty disk", func(data, _ string) error { return os.RemoveAll(data) }, false},
		{"old disk", func(data, backup string) error {
			return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup)))
		}, false},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			const victim = peers - 1
			n, backup := start(t, usualEpoch), t.TempDir()
			data := home.DataDir(n.node(victim).Dir)
			n.must(os.CopyFS(backup, os.DirFS(data)))
			m := newMessage("listed")
			epoch := n.deliver(m, client.WaitSaved, 0, 1, 2, 3)
			n.awaitListed(victim, m, threshold)
			before := n.current(victim).Epoch

			n.each(n.Kill, victim)
			n.must(emptyRing(data, n.Genesis().ID()))
			n.must(tc.harm(data, backup))
			n.each(n.Restart, victim)

			n.eventually(func() error {
				got, err := n.client(victim).Lookup(t.Context(), m.fingerprint, "")
				if err == nil && (got.Epoch < before || got.Status == client.NotPopular) {
					t.Fatalf("it answered before catching up to epoch %d: %+v", before, got)
				}
				if err == nil && got.Stale {
					err = errors.New("still stale")
				}
				return err
			})
			if got := n.current(victim).LogDamaged; got != tc.damaged {
				t.Errorf("log_damaged = %v", got)
			}
			n.awaitTally(victim, m, epoch, threshold, func(got client.Tally) bool {
				i := slices.IndexFunc(got.Tallies, func(s client.SignedTally) bool { return s.Member == victim })
				if i >= 0 && got.Tallies[i].Count != threshold {
					t.Fatalf("it signed a tally of %d before catching up to %d", got.Tallies[i].Count, threshold)
				}
				return i >= 0
			})
		})
	}
}

// emptyRing leaves all records in the files, and only there, so that harm to those is not undone.
func emptyRing(data string, network [32]byte) error {
	log, err := wal.Open(wal.OS(data), network)
	if err != nil {
		return err
	}
	_, err = log.Replay(func(uint64, int64, []byte) {})
	return errors.Join(err, log.Close(), os.Remove(filepath.Join(data, wal.RingName)))
}

func editLogs(edit func([]byte) []byte) func(data, backup string) error {
	return func(data, _ string) error {
		paths, err := filepath.Glob(filepath.Join(data, "*.log"))
		for _, path := range paths {
			log, readErr := os.ReadFile(path)
			if err = errors.Join(err, readErr); len(log) > 0 {
				err = errors.Join(err, os.WriteFile(path, edit(log), 0o600))
			}
		}
		return err
	}
}

// awaitTally has a node ask until the tally is as wanted. No member may ever
// count more than the message's holders.
func (n network) awaitTally(asker int, m message, epoch uint64, holders int, wanted func(client.Tally) bool) {
	n.t.Helper()
	n.eventually(func() error {
		got, err := n.client(asker).Tally(n.t.Context(), m.fingerprint, "", epoch)
		if err != nil {
			return err
		}
		var counts []string
		for _, signed := range got.Tallies {
			if signed.Count > holders {
				n.t.Fatalf("member %d counts %d of %d holders", signed.Member, signed.Count, holders)
			}
			counts = append(counts, fmt.Sprint(signed.Member, ":", signed.Count))
		}
		if !wanted(got) {
			return fmt.Errorf("the tally has holders %v and members' counts %v", got.Holders, counts)
		}
		return nil
	})
}

func TestOldEpochsAreDropped(t *testing.T) {
	t.Parallel()
	n, m := start(t, 2*time.Second), newMessage("soon forgotten")
	first := n.deliver(m, client.WaitDisk, 0, 1, 2, 3)
	last := first + rules.Hold - 1
	n.awaitListed(0, m, threshold)
	data := home.DataDir(n.node(0).Dir)
	n.eventually(func() error {
		if s := n.current(0); s.Listed+s.Held+s.PendingReports > 0 {
			return fmt.Errorf("still in memory: %+v", s)
		}
		files, err := os.ReadDir(data)
		for _, f := range files {
			if f.Name() == "remembered" { // Past listings are kept for a week, on purpose.
				continue
			}
			if f.Name() == fmt.Sprintf("network-%x", n.Genesis().ID()) { // It says whose the folder is, and is of no epoch.
				continue
			}
			if f.Name() == wal.RingName { // It has a fixed size, and is of no epoch.
				continue
			}
			if strings.HasSuffix(f.Name(), ".shelf") || strings.HasSuffix(f.Name(), ".v5.log") { // Shelves outlast their epochs, until the horizon.
				continue
			}
			digits, _, _ := strings.Cut(f.Name(), "-")
			if epoch, _ := strconv.ParseUint(digits, 10, 64); epoch <= last {
				return fmt.Errorf("still on disk: %s", f.Name())
			}
		}
		return err
	})
	_, err := n.client(0).Tally(t.Context(), m.fingerprint, "", first)
	if codeOf(err) != 404 {
		t.Errorf("asking for a dropped epoch's tally: %v", err)
	}
}

func codeOf(err error) int {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code
	}
	return 0
}

func TestMembersThatAllLoseTheirRingsDenyNothingThatWasInThem(t *testing.T) {
	t.Parallel()
	n, m, all := start(t, time.Minute), newMessage("listed"), lo.Range(peers)
	n.deliver(m, client.WaitSaved, 0, 1, 2, 3)
	n.awaitListed(0, m, threshold)
	n.each(n.Kill, all...)
	for _, i := range all {
		n.must(os.Remove(filepath.Join(home.DataDir(n.node(i).Dir), wal.RingName)))
	}
	for range 2 {
		n.each(n.Restart, all...)
		n.eventually(func() error {
			_, err := n.client(0).Lookup(t.Context(), m.fingerprint, "")
			return err
		})
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if got, _ := n.client(0).Lookup(t.Context(), m.fingerprint, ""); got.Status == client.NotPopular {
				t.Fatalf("it denies a listed item: %+v", got)
			}
		}
	}
}
