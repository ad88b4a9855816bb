package node

import (
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
)

func TestAShelfLastsUntilTheHorizonAndIsThenDeleted(t *testing.T) {
	const epoch = 3 * time.Second
	tr, all := newTrial(t, epoch, 0), []int{0, 1, 2, 3, 4}
	tr.start(all...)
	tr.awaitReady(all...)
	_, err := tr.observe(client.WaitSaved, time.Minute)
	tr.must(err)
	tr.stop(all...)
	for _, tc := range []struct {
		later time.Duration
		kept  int
	}{{rules.MaxLate - 100, 1}, {rules.MaxLate + 100, 0}} {
		for _, i := range all {
			tr.startWith(i, Options{ClockOffset: tc.later * epoch})
		}
		tr.awaitReady(0)
		tr.until("the report is kept only until the horizon", func() bool {
			s, err := tr.client(0).Status(t.Context())
			return err == nil && s.TalliedReports == tc.kept
		})
		tr.stop(all...)
		if files, _ := filepath.Glob(filepath.Join(tr.data(0), "reports-?-*.shelf")); min(1, len(files)) != tc.kept {
			t.Errorf("after %d epochs the first shelves are %v", tc.later, files)
		}
	}
}
