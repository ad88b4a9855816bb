package check

import (
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestRefusingMailShortensNoTimeToFlag(t *testing.T) {
	s := newStory("stamp")
	s.deliver(10, 0, 1, 2)
	s.Offer(history.Offer{At: sec(11), Item: s.item, To: []int{3}})
	s.refuse(11, 3, http.StatusTooManyRequests)
	if got := Run(s.History()).Summary; got.Shed != 1 || got.FlagS.Max != 89 || got.Checked.Listed != 0 {
		t.Errorf("want one item shed, timed to the end of the watch, and not due; got %+v", got)
	}
}
