//go:build mail

package mail

// This file tests what a node knows of listings that came and lapsed while it was away.

import (
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const absentee = peers - 1

// missListing has a key listed by claims, and lapse, while the absentee is down.
func (n network) missListing(key string) {
	n.t.Helper()
	must(n.t, n.Kill(absentee))
	n.list(key)
	n.awaitStatus(0, "claim", key, client.NotPopular)
	must(n.t, n.Restart(absentee))
}

func TestAnItemEndsALongerOneThatWasFetched(t *testing.T) {
	t.Parallel()
	n, left, right := startWithPortsAnd(t, lapsing(4)), strings.Repeat("5", 32), strings.Repeat("6", 32)
	n.missListing(left + right)
	n.dig(absentee, "127.0.0.3", left+"."+right, "A")
	n.dig(absentee, "status: NXDOMAIN", left, "A") // It has read the names.
	n.dig(absentee, "status: NOERROR", right, "A")
	awaitDig(t, n.startUnbound(absentee), "127.0.0.3", left+"."+right, "A")
}

func TestAFetchedListingOfASchemeThatWasVotedOutIsLeftOut(t *testing.T) {
	t.Parallel()
	h, key := lapsing(4), strings.Repeat("5", 40)
	h.Schemes = []string{"claim", "stamp"}
	n := startWithPortsAnd(t, h)
	n.missListing(key)
	exports := func(remembered int) func() error {
		return func() error {
			path := openDir(t) + "/zone"
			if output, err := run(t, "", "tallyfold", "export", "--dir", n.nodeDir(absentee), "--format", "rbldnsd", "--out", path); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			if zone := awaitOutput(t, "test", "", "/bin/cat", path); strings.Count(zone, ":3:") != remembered {
				return fmt.Errorf("the zone is:\n%s", zone)
			}
			return nil
		}
	}
	eventually(t, exports(1))
	n.amend([]*roster.Roster{n.Roster()}, func(d *roster.Draft) { d.ChangePolicy(n.Genesis()).Schemes = []string{"stamp"} })
	eventually(t, exports(0))
}
