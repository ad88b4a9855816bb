package member_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// The mean relay gets 50,000 messages an hour, which have 39 keys a second. One with 30 times that is held to
// what a node takes. Under the default sizes, a flood must leave room for all of that.
func TestTheDefaultSizesHaveRoomForALargeRelaysThreeKeys(t *testing.T) {
	const keysPerSecond = 39
	s, _ := begin()
	n := 0
	bring := func(holder roster.ID, count int) (stored int) {
		var reports []evidence.Report
		for ; len(reports) < count; n++ {
			if item := rulestest.Item(n); network.Assign(item).Home == roletest.Home {
				reports = append(reports, network.Report(item, holder, roletest.FirstEpoch))
			}
		}
		before := s.m.Stored()
		s.m.TakeShare(s.Now, roletest.Verified(reports))
		return s.m.Stored() - before
	}
	for liar := range roster.ID(network.Roster.Len() / 3) {
		for bring(1+liar, rules.MaxBatchReports) > 0 {
		}
	}
	reports := min(30*keysPerSecond, params.MailPerSecond) * int(network.Genesis.Epoch.Seconds()) / network.Layout.Committees()
	if stored := bring(0, reports); stored != reports {
		t.Errorf("it stored %d of the relay's %d", stored, reports)
	}
}
