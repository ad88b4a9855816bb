package member

import (
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// meanPerSecond is the mail of an average relay: 50,000 messages an hour.
	meanPerSecond = 14
	// largestRelay is how many times that a relay can have and be within its quota.
	largestRelay = 75
)

// quota bounds an epoch's reports. Only reports with true evidence are charged
// to a holder, so nobody else can use up its share.
type quota struct {
	// lane bounds what one member bundles, and so what its mates take from it.
	lane int
	// fetched bounds what one mate can supply while we catch up.
	fetched int
	// A holder gets up to `most` in the first half of the lane's quota. The second
	// half is kept so that, whatever others have sent, each still gets `least`.
	most, least int

	used   int
	holder map[roster.ID]int
}

func newQuota(v *role.View) quota {
	peers, committees := v.Layout.Roster.Len(), v.Layout.Committees()
	perRelay := meanPerSecond * v.Genesis.Epoch.Seconds() * float64(v.Genesis.Hold)
	most := int(largestRelay*perRelay)/committees + 256
	// There are as many lanes' ends as peers, so the mean lane carries the mean relay's sample.
	lane := 2*most + int(4*perRelay*v.BaseCutoff.Share()) + 1<<15
	return quota{
		lane: lane, fetched: 4 * lane, most: most,
		least: max(1, lane/2/peers), holder: map[roster.ID]int{},
	}
}

func (q *quota) room(holder roster.ID) bool {
	has := q.holder[holder]
	return q.used < q.lane && (has < q.least || has < q.most && q.used < q.lane/2)
}

func (q *quota) charge(holder roster.ID) {
	q.used++
	q.holder[holder]++
}
