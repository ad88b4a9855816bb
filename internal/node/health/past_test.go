package health

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestDoubtsOfPastListingsAreWarnedOf(t *testing.T) {
	for want, f := range map[string]Facts{"disk": {PastUnreadable: true}, "catching_up": {PastUnfetched: true}} {
		if w := f.pastInDoubt(); w == nil || w.Topic != want {
			t.Errorf("want a warning of %s, got %+v", want, w)
		}
	}
}

func TestAWaitNamesWhomItIsFor(t *testing.T) {
	f := Facts{Awaited: []roster.ID{6}, PastUnfetched: true, PastAwaits: []roster.ID{3, 4}}
	if said := fmt.Sprint(f.reportsInDoubt(), f.pastInDoubt()); !strings.Contains(said, "peers [6]") || !strings.Contains(said, "peers [3 4]") {
		t.Error(said)
	}
}
