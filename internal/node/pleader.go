package node

// This file is what a node does for its store of pleas.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/pleas"
)

// pleader is a [pleas.Node].
type pleader struct {
	*node
	exchange *clearing.Exchange
}

func (p pleader) Signer() (clearing.Signer, bool) {
	return clearing.Signer{Member: p.role.id}, p.role.member
}

func (p pleader) Current() (time.Time, error) {
	standing, now := p.driver.Standing()
	if why := standing.Stale(now); why != "" {
		return now.Wall, errors.New(why)
	}
	if !p.holds(p.exchange.Assured) {
		return now.Wall, errors.New("the only members that are sure to have every request are away")
	}
	return now.Wall, nil
}

func (p pleader) Spread(plea *clearing.Plea) bool {
	for end := time.Now().Add(pleas.SpreadWithin); time.Now().Before(end); time.Sleep(peer.TickEvery / 2) {
		if p.holds(func() bool { return p.exchange.HeldByMost(plea) }) {
			return true
		}
	}
	return false
}

// holds asks the exchange, which the driver's lock guards.
func (p pleader) holds(condition func() bool) (does bool) {
	p.driver.With(func(clock.Time, peer.Machine) { does = condition() })
	return does
}

// recoverPleas asks each authority once for its plea, if the neighbours have none: they may all have lost their disks. It ends when ctx is done.
func (n *node) recoverPleas(ctx context.Context) {
	directory, err := remote.OpenDirectory(n.home.Dir, n.home.Genesis)
	if err != nil { // Checking in reports that.
		return
	}
	directory.Each(ctx, n.home.Genesis.Epoch, func(ctx context.Context, authority remote.Contact) {
		for wait := peer.TickEvery; remote.Sleep(ctx, wait) && n.recoverPlea(ctx, authority) != nil; {
			wait = min(wait*5/4, n.home.Genesis.Epoch)
		}
		<-ctx.Done()
	})
}

func (n *node) recoverPlea(ctx context.Context, authority remote.Contact) error {
	if standing, _ := n.driver.Standing(); standing.Epoch == 0 {
		return peer.ErrNoEpoch
	}
	keys, err := home.ReadKeys(n.home.Dir)
	if err != nil || n.local.Clearings.Plea(clearing.Signer{Authority: authority.Key}) != nil {
		return err
	}
	_, key := remote.Place(n.Chain(), keys)
	service := remote.Dial(cmp.Or(key, keys[0]), authority)
	defer service.Close()
	encoded, err := service.Get(ctx, remote.PleaPath, clearing.MaxPleaBytes)
	if errors.Is(err, remote.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return n.local.Pleas.Submit(encoded)
}
