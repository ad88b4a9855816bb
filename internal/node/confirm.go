package node

// A member that has long had no news, or whose disk may be old, waits in case there is a roster version that it lacks.
// The authorities can say that there is none.

import (
	"context"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/home"
)

// confirmAfter leaves the neighbours time to end the wait, as they mostly do. It doubles with each question that is in vain, up to confirmWithin.
const confirmAfter, confirmWithin = 2 * time.Second, 16 * time.Second

func (n *node) confirmRosters(ctx context.Context) {
	for wait := confirmAfter; remote.Sleep(ctx, wait+rand.N(wait/2)); {
		standing, now := n.driver.Standing()
		if !standing.Unconfirmed || now.Mono > standing.HeardUntil {
			wait = confirmAfter
			continue
		}
		keys, _ := home.ReadKeys(n.home.Dir) // The node reports it if they cannot be read.
		if _, key := remote.Place(n.Chain(), keys); key != nil && remote.Confirm(ctx, key, n.home.Genesis, n.authorities(), n) {
			n.driver.With(func(_ clock.Time, m peer.Machine) { m.ConfirmRoster(now.Wall) })
		}
		wait = min(2*wait, confirmWithin)
	}
}

// authorities returns the contacts of those that have services.
func (n *node) authorities() []remote.Contact {
	directory, err := remote.OpenDirectory(n.home.Dir, n.home.Genesis)
	if err != nil { // Checking in reports that.
		return nil
	}
	return directory.Contacts()
}
