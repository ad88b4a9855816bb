package scene

import (
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/wire"
)

// A link's pages and Levels are numbered together. So to lose one holds up all that follow, until the follower is served it again.
var planePurposes = map[wire.Kind]Purpose{
	wire.Ask:    FirstTries | Retries,
	wire.Bodies: Batches,
	wire.Hello:  Cursors,
	wire.Ack:    Cursors,
	wire.Want:   Wants,
	wire.Level:  Levels,
}

func purposeInPlane(m wire.Message) (Purpose, bool) {
	if m.Kind == wire.Page {
		return purposeOfPage(m.Body), true
	}
	p, found := planePurposes[m.Kind]
	return p, found
}

// purposeOfPage tells what keepers tell their mates from what is on its way to them.
func purposeOfPage(body []byte) (p Purpose) {
	page, _ := plane.ReadPage(body)
	for _, row := range page.Rows {
		if row.Marks&(plane.Shared|plane.Own) == plane.Shared {
			p |= Shares | Batches
		} else {
			p |= Copies
		}
	}
	if p == 0 {
		return Cursors
	}
	return p
}
