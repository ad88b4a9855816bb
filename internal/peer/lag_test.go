package peer

import (
	"testing"
	"time"
)

func TestAFewFastEditorsDoNotMakeOurClockSeemSlow(t *testing.T) {
	var l lags
	for i := range 40 {
		lag := 200 * time.Millisecond
		if i%3 == 0 {
			lag = -5 * time.Second
		}
		if l.add(lag); l.median() < 0 {
			t.Fatalf("after %d editions the lag is %v", i+1, l.median())
		}
	}
	for range lagWindow/2 + 1 {
		l.add(-time.Minute)
	}
	if l.median() != -time.Minute {
		t.Errorf("with a clock put back by a minute, the lag is %v", l.median())
	}
}
