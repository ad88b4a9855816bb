package node

// This file decides whether a node runs as a member or as a follower, and starts it again when that changes.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

var errStartAgain = errors.New("the node must start again")

// role is what a node runs as. The zero value is a follower.
type role struct {
	member bool
	id     roster.ID
}

// roleIn returns the role of the holder of some keys. It is a member from the epoch before
// it counts, when its neighbours let it in. Until then it follows, so that it can answer lookups.
// One that is applying takes up no place that it has had before.
func roleIn(epoch uint64, chain *roster.Chain, keys []*sig.PrivateKey, applying bool) role {
	line, key := remote.Place(chain, keys)
	if key == nil || line.ID >= chain.At(epoch+1).NextID {
		return role{}
	}
	if _, stays := chain.Latest().Member(line.ID); applying && !stays {
		return role{}
	}
	return role{member: true, id: line.ID}
}

// newcomer is a member in the epoch before it counts. Like the follower that it was, it
// discards sightings and does not refuse them, since mail filters report and look up in one call.
type newcomer struct {
	peer.Machine
	countsFrom time.Time
}

func (n newcomer) Observe(now clock.Time, item evidence.Item, proof []byte) (epoch uint64, err error) {
	if now.Wall.Before(n.countsFrom) {
		return 0, nil
	}
	return n.Machine.Observe(now, item, proof)
}

// welcome returns a member's machine, as a newcomer if it does not count yet.
func (r role) welcome(m peer.Machine, g *genesis.Genesis, epoch uint64) peer.Machine {
	if r.id < peer.RosterAt(m, epoch).NextID {
		return m
	}
	return newcomer{m, g.StartOf(epoch + 1)}
}

func (n *node) startAgain(why string) {
	n.log.Info("starting again", "why", why)
	n.stop(errStartAgain)
}

// attend keeps the node's rosters and role up to date, until ctx is done or it stops the node.
func (n *node) attend(ctx context.Context, running *sync.WaitGroup, apply Application) {
	if n.home.Config.Follower {
		running.Go(func() { n.catchUp(ctx) })
		return
	}
	running.Go(func() {
		if err := remote.Attend(ctx, n.home.Dir, n.home.Genesis, n, n.log); err != nil {
			n.stop(failure{err})
		}
	})
	running.Go(func() { n.watchRole(ctx, apply != nil) })
	if apply == nil {
		return
	}
	running.Go(func() {
		chain, err := apply(ctx)
		if err == nil {
			err = n.Merge(chain)
		}
		if err != nil && ctx.Err() == nil {
			n.stop(failure{err})
		}
	})
}

// failure is a reason to stop that Run returns.
type failure struct{ error }

// watchRole looks at each new version, and at each new epoch.
func (n *node) watchRole(ctx context.Context, applying bool) {
	for g := n.home.Genesis; ctx.Err() == nil; {
		changed, now := n.newRoster.next(), n.driver.now().Wall
		keys, err := home.ReadKeys(n.home.Dir)
		if next := roleIn(g.EpochAt(now), n.Chain(), keys, applying); err == nil && next.member && next != n.role {
			n.startAgain(fmt.Sprint("it is now peer ", next.id))
		}
		select {
		case <-changed:
		case <-time.After(g.StartOf(g.EpochAt(now) + 1).Sub(now)):
		case <-ctx.Done():
		}
	}
}
