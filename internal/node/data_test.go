package node

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/mark"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// mark returns the file that says that a node's data is of a network.
func (tr *trial) mark(i int, of *trial) string {
	return filepath.Join(tr.data(i), fmt.Sprintf("network-%x", of.Genesis.ID()))
}

// Log files that are left over from another network, such as a rehearsal, must not put anything on the list.
// Here they come without the file that names their network.
func TestAnotherNetworksLogListsNothing(t *testing.T) {
	rehearsal := newTrial(t, 5*time.Minute, 0)
	rehearsal.start(0, 1, 2, 3, 4)
	rehearsal.list(0, 1, 2, 3, 4)
	rehearsal.stop(0, 1, 2, 3, 4)

	tr := newTrial(t, 5*time.Minute, 0)
	tr.must(os.Rename(rehearsal.data(0), tr.data(0)))
	tr.must(os.Remove(tr.mark(0, rehearsal)))
	tr.start(0, 1, 2, 3, 4)
	tr.until("an answer", func() bool {
		item, _ := tr.client(0).Lookup(t.Context(), trialPrint, "")
		if item.Status == client.Popular {
			t.Fatalf("an item that no peer of this network holds: %+v", item)
		}
		return item.Status == client.NotPopular
	})
}

// A machine is cloned, and given the key of another peer. The receipts in its log are not that peer's.
func TestAnotherPeersDataSavesNothing(t *testing.T) {
	t.Run("the whole folder", func(t *testing.T) { cloneData(t, true) })
	t.Run("without its mark", func(t *testing.T) { cloneData(t, false) })
}

func cloneData(t *testing.T, marked bool) {
	tr := newTrial(t, 5*time.Minute, 0)
	tr.start(1, 2, 3, 4)
	tr.awaitReady(1, 2, 3, 4)
	all, err := tr.client(1).Observe(t.Context(), []client.Observation{{Fingerprint: trialPrint}}, client.WaitSaved)
	if tr.must(err); all.Results[0].State != client.Saved {
		t.Fatalf("peer 1's report: %+v", all)
	}
	tr.stop(1)
	tr.must(os.CopyFS(tr.data(0), os.DirFS(tr.data(1))))
	tr.start(1)

	if marked {
		done, cancel := context.WithCancel(t.Context())
		cancel()
		if err := Run(done, home.NodeDir(tr.dir, 0), Options{Log: slog.New(slog.DiscardHandler)}); err == nil || !strings.Contains(err.Error(), "is peer 1's") {
			t.Errorf("it must refuse the folder, and say why: %v", err)
		}
		tr.must(os.RemoveAll(tr.data(0))) // As it advises.
	} else {
		tr.must(os.Remove(tr.mark(0, tr)))
	}
	tr.start(0)
	tr.awaitReady(0)
	taken, err := tr.observe(client.WaitSaved, time.Minute)
	if err != nil || taken.State != client.Saved {
		t.Fatalf("peer 0's report: %+v, %v", taken, err)
	}
	if report, err := tr.client(0).Report(t.Context(), trialPrint, "", taken.ReportEpoch); err != nil || report.Holder != 0 {
		t.Errorf("what peer 0 calls its saved report is peer %d's: %v", report.Holder, err)
	}
}

func TestDataThatIsNotItsOwnIsRefusedWithTheCure(t *testing.T) {
	for name, want := range map[string]string{
		"network-" + strings.Repeat("0f", 32):      "is of network 0f0f0f0f0f0f0f0f, and this node's is",
		"00000000000000000007-ZHRC7AMP6WHV.log":    "an older tallyfold",
		"00000000000000000007-ZHRC7AMP6WHV.v9.log": "a newer tallyfold",
	} {
		tr := newTrial(t, 5*time.Minute, 0)
		dir := home.NodeDir(tr.dir, 0)
		stray := filepath.Join(home.DataDir(dir), name)
		tr.must(disk.Write(stray, nil, disk.Secret))
		done, cancel := context.WithCancel(t.Context())
		cancel()
		quiet := Options{Log: slog.New(slog.DiscardHandler)}
		if err := Run(done, dir, quiet); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "catch up") {
			t.Errorf("with %s: %v", name, err)
		}
		tr.must(os.Remove(stray))
		tr.must(Run(done, dir, quiet))
	}
}

// A node crashes before it has written its notes. Its log has the listing, but only until the node learns that it has lapsed.
func TestListingsThatACrashLeftInTheLogAreRememberedBeforeAnythingElse(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.list(0, 1, 2, 3, 4)
	tr.stop(0)
	notes := filepath.Join(tr.data(0), "remembered")
	tr.must(os.RemoveAll(notes)) // A clean stop writes them.

	tr.start(0)
	tr.awaitReady(0)
	afterAnotherCrash := remember.New(notes, remember.DefaultBudgetBytes)
	defer afterAnotherCrash.Close()
	tr.must(afterAnotherCrash.Load())
	item := rulestest.Must(evidence.NewItem(evidence.Claim, rulestest.Must(hex.DecodeString(trialPrint))))
	if _, ok, _ := afterAnotherCrash.Search(item, time.Now()); !ok {
		t.Error("the node is current, and so may have dropped old logs, but the listing is in no other file")
	}
}

// An item is listed, and lapses, while a node is down. It must come to mark that campaign as the other relays do.
func TestAListingIsRememberedByANodeThatWasDownForIt(t *testing.T) {
	tr := newTrial(t, 5*time.Second, 0)
	tr.start(1, 2, 3, 4)
	tr.list(1, 2, 3, 4)
	tr.awaitEpoch(tr.Genesis.EpochAt(time.Now()) + rules.Retain + 1)
	var lapsed, item client.Item
	tr.until("the listing to lapse", func() bool {
		lapsed, _ = tr.client(1).Lookup(t.Context(), trialPrint, "")
		return lapsed.Remembered != nil
	})
	tr.start(0)
	tr.until("the node that was down to remember it", func() bool {
		item, _ = tr.client(0).Lookup(t.Context(), trialPrint, "")
		if item.Status == client.NotPopular && item.Remembered == nil && !item.MemoryUnread {
			t.Fatal("it is sure that there was no such listing")
		}
		return item.Status == client.NotPopular && item.Remembered != nil
	})
}

func TestAWipeIsKnownAfterFurtherRestarts(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0)
	tr.stop(0, 1, 2, 3, 4)
	tr.must(os.RemoveAll(tr.data(0)))
	for range 2 {
		tr.start(0)
		tr.until("a record", func() bool {
			_, _ = tr.observe(client.WaitNone, time.Second)
			logs, _ := filepath.Glob(filepath.Join(tr.data(0), "*.log"))
			return len(logs) > 0
		})
		if tr.stop(0); !mark.EverWiped(home.NodeDir(tr.dir, 0)) {
			t.Fatal("the next start would not know of the wipe")
		}
	}
}

// A folder that passed for unused after its member had run would let that member sign for a lost disk.
func TestAFolderIsUnusedOnlyUntilItsFirstStart(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	dir := home.NodeDir(tr.dir, 0)
	unused := func() bool {
		h := rulestest.Must(home.Open(dir))
		defer h.Close()
		return h.Unused()
	}
	if !unused() {
		t.Error("a founder's new folder passes for a wiped one")
	}
	restored := home.KeyPath(dir, tr.Keys[1].Public())
	if tr.must(home.WriteKey(dir, tr.Keys[1])); unused() {
		t.Error("it is unused with a key from a backup beside its own")
	}
	own := home.KeyPath(dir, tr.Keys[0].Public())
	if tr.must(os.Remove(own)); unused() {
		t.Error("it is unused with a key from a backup in place of its own")
	}
	tr.must(os.Remove(restored))
	tr.must(home.WriteKey(dir, tr.Keys[0]))
	done, cancel := context.WithCancel(t.Context())
	cancel()
	tr.must(Run(done, dir, Options{Log: slog.New(slog.DiscardHandler)}))
	if unused() {
		t.Error("it is unused after a start")
	}
	tr.must(os.RemoveAll(home.DataDir(dir)))
	if unused() {
		t.Error("it is unused after a wipe")
	}
}

// An operator replaces one disk after another, and waits each time until the node is ready.
func TestANodeIsNotReadyWithoutItsPastListingsOnDisk(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, time.Hour)
	tr.must(disk.Write(filepath.Join(tr.data(0), "remembered"), nil, disk.Secret))
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(1, 2, 3, 4)
	tr.until("the reason", func() bool {
		err := tr.client(0).Ready(t.Context())
		if err == nil {
			t.Fatal("it is ready")
		}
		return strings.Contains(err.Error(), remember.ErrUnsaved.Error())
	})
	if status, err := tr.client(0).Status(t.Context()); !strings.Contains(fmt.Sprint(status.Warnings), remember.ErrUnsaved.Error()) {
		t.Errorf("its warnings are %v (%v)", status.Warnings, err)
	}
}
