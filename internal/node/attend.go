package node

import (
	"context"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// attend checks in with the authorities until finish is called. If that
// fails, or the node must start again, the context ends and finish says why.
func (n *node) attend(ctx context.Context) (_ context.Context, finish func() error) {
	ctx, stop := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		err := remote.Attend(ctx, n.home.Dir, n.home.Genesis, rosters{n.driver}, n.log)
		if err != nil {
			n.log.Info("stopping", "why", err)
			stop()
		}
		result <- err
	}()
	return ctx, func() error {
		stop()
		return <-result
	}
}

// rosters is the peer's chain, for the authorities to add to.
type rosters struct{ driver *driver }

func (c rosters) Roster(version uint64) (r *roster.Roster) {
	c.driver.With(func(_ clock.Time, m peer.Machine) { r = m.Roster(version) })
	return r
}

// AddRoster keeps r at once, since the node may start again before its next tick.
func (c rosters) AddRoster(r *roster.Roster) (err error) {
	c.driver.With(func(_ clock.Time, m peer.Machine) { err = m.AddRoster(r) })
	if err != nil {
		return err
	}
	return c.driver.KeepRoster(r)
}
