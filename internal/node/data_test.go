package node

import (
	"context"
	"encoding/hex"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A data folder that is left over from another network, such as a rehearsal, must not put anything on the list.
func TestAnotherNetworksLogListsNothing(t *testing.T) {
	rehearsal := newTrial(t, 5*time.Minute, 0)
	rehearsal.start(0, 1, 2, 3, 4)
	rehearsal.awaitReady(0, 1, 2, 3, 4)
	for i := range trialPeers {
		_, err := rehearsal.client(i).Observe(t.Context(), []client.Observation{{Fingerprint: trialPrint}}, client.WaitDisk)
		rehearsal.must(err)
	}
	rehearsal.until("a listing", func() bool {
		item, _ := rehearsal.client(0).Lookup(t.Context(), trialPrint, "")
		return item.Status == client.Popular
	})
	rehearsal.stop(0, 1, 2, 3, 4)

	tr := newTrial(t, 5*time.Minute, 0)
	tr.must(os.Rename(home.DataDir(home.NodeDir(rehearsal.dir, 0)), home.DataDir(home.NodeDir(tr.dir, 0))))
	tr.start(0, 1, 2, 3, 4)
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if item, _ := tr.client(0).Lookup(t.Context(), trialPrint, ""); item.Status == client.Popular {
			t.Fatalf("an item that no peer of this network holds: %+v", item)
		}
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
	tr.awaitReady(0, 1, 2, 3, 4)
	for i := range trialPeers {
		_, err := tr.client(i).Observe(t.Context(), []client.Observation{{Fingerprint: trialPrint}}, client.WaitDisk)
		tr.must(err)
	}
	tr.until("a listing", func() bool {
		item, _ := tr.client(0).Lookup(t.Context(), trialPrint, "")
		return item.Status == client.Popular
	})
	tr.stop(0)
	notes := filepath.Join(home.DataDir(home.NodeDir(tr.dir, 0)), "remembered")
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
