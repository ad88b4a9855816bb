package judge

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

func TestACopyThatWaitedIsDatedWhenItCame(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	if c := copyOf(client.Message{WaitedMS: 60_000}, Plan{}, SpamPlan{}, client.Finding{}, now); now.Sub(c.At) != time.Minute || !c.Noted().Equal(now) {
		t.Errorf("it came at %v, and was noted at %v", c.At, c.Noted())
	}
}
