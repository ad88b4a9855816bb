package health

import (
	"time"

	"tallyfold.org/tallyfold/client"
)

// WarnOfDrops is for how long a node warns that its ports have dropped a sighting.
const WarnOfDrops = 10 * time.Minute

func (f Facts) backlog() *client.Trouble {
	const fix = "a burst passes by itself; if this lasts, spread the relay's mail over more members, and see that the disk has room"
	switch {
	case f.Dropping:
		return finding("backlog", fix, "the Pyzor or DNS port has lately had digests that it could not count, which port_sightings_dropped adds up; %d others wait on disk", f.Backlog)
	case f.Backlog > 0:
		return finding("backlog", fix, "%d digests came to the Pyzor or DNS port faster than this node may report, and wait on disk to be counted", f.Backlog)
	}
	return nil
}
