package sweep

import (
	"testing"
	"time"
)

func TestAGapInJunkSparesOnlyMailThatCouldHaveFilledIt(t *testing.T) {
	const came, before, after = 100, 99, 101
	for name, tc := range map[string]struct {
		junk past
		want bool
	}{
		"there is no Junk":               {past{}, false},
		"it has never had mail":          {past{nextUID: 1}, false},
		"nothing has left":               {past{3, []saved{{UID: 1, Unix: after}, {UID: 2, Unix: after}}}, false},
		"it has been emptied":            {past{nextUID: 2}, true},
		"the latest has left":            {past{3, []saved{{UID: 1, Unix: before}}}, true},
		"one between has":                {past{4, []saved{{UID: 1, Unix: before}, {UID: 3, Unix: after}}}, true},
		"only older mail has":            {past{9, []saved{{UID: 7, Unix: before}, {UID: 8, Unix: after}}}, false},
		"mail of the same second may be": {past{9, []saved{{UID: 8, Unix: came}}}, true},
	} {
		if got := tc.junk.mayHaveHad(time.Unix(came, 0)); got != tc.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
