package health

import "testing"

func TestDoubtsOfPastListingsAreWarnedOf(t *testing.T) {
	for want, f := range map[string]Facts{"disk": {PastUnreadable: true}, "catching_up": {PastUnfetched: true}} {
		if w := f.pastInDoubt(); w == nil || w.Topic != want {
			t.Errorf("want a warning of %s, got %+v", want, w)
		}
	}
}
