package remote

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestCheckInsThatKeepFailingAreLoggedOnce(t *testing.T) {
	dir, key, failures := t.TempDir(), sig.FromSeed([32]byte{1}), 0
	if err := home.WriteGenesis(dir, rulestest.New(4).Genesis); err != nil {
		t.Fatal(err)
	}
	folder := rulestest.Must(OpenFolder(dir))
	var log strings.Builder
	a := attendant{dir, time.Minute, folder, folder.Directory, slog.New(slog.NewTextHandler(&log, nil)), new(atomic.Bool)}
	for _, want := range []int{0, 0, 1, 1, 1} {
		a.checkIn(t.Context(), Contact{Key: key.Public(), Address: "127.0.0.1:1"}, key, &failures)
		if strings.Count(log.String(), "cannot check in") != want {
			t.Fatalf("after %d failures the log has: %s", failures, &log)
		}
	}
}
