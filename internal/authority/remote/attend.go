package remote

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// ErrReturned says that a node is on the roster under a new id, and must start again to use it.
var ErrReturned = errors.New("this peer has returned to the roster under a new id")

// Place returns the latest line that any roster has for one of the keys, and that key. It is nil if there is none.
func Place(rosters Rosters, keys []*sig.PrivateKey) (roster.Member, *sig.PrivateKey) {
	for version := rosters.Roster(0).Version; version > 0; version-- {
		r := rosters.Roster(version)
		for _, key := range keys {
			if id, ok := r.Find(key.Public()); ok {
				m, _ := r.Member(id)
				return m, key
			}
		}
	}
	return roster.Member{}, nil
}

// attendant checks in for a running node.
type attendant struct {
	dir       string
	epoch     time.Duration
	rosters   Rosters
	directory *Directory
	log       *slog.Logger
}

// Attend checks in with each authority for the running node in dir, as often as that authority
// asks, and takes any roster versions that the node lacks. If the node has been dropped,
// it applies to return. It ends with ErrReturned, or when ctx is done.
func Attend(ctx context.Context, dir string, g *genesis.Genesis, rosters Rosters, log *slog.Logger) error {
	directory, err := OpenDirectory(dir, g)
	if err != nil {
		return err
	}
	a := attendant{dir, g.Epoch, rosters, directory, log}
	first, key := a.place()
	if key == nil {
		return nil // It has never been a member.
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	directory.Each(ctx, g.Epoch/4, func(ctx context.Context, authority Contact) {
		for dropped, wait := false, time.Duration(0); Sleep(ctx, wait); {
			dropped, wait = a.checkIn(ctx, authority, dropped)
			if m, key := a.place(); key != nil && m.ID != first.ID {
				stop(ErrReturned)
			}
		}
	})
	if errors.Is(context.Cause(ctx), ErrReturned) {
		return ErrReturned
	}
	return nil
}

// place reads the keys afresh, since the node may have changed them.
func (a attendant) place() (roster.Member, *sig.PrivateKey) {
	keys, _ := home.ReadKeys(a.dir) // The node reports it if they cannot be read.
	return Place(a.rosters, keys)
}

func (a attendant) checkIn(ctx context.Context, authority Contact, wasDropped bool) (dropped bool, wait time.Duration) {
	m, key := a.place()
	if key == nil {
		return false, a.epoch
	}
	var hello Hello
	if wasDropped {
		c, _ := card.New(key, card.Peer, m.Address) // The authority says so if the address will not do.
		hello.Request = &change.Change{Kind: change.Return, Key: c.Key, Card: &c}
	}
	c := Dial(key, authority)
	defer c.Close()
	answer, err := c.Greet(ctx, hello, a.directory, a.rosters)
	if err != nil {
		a.log.Debug("could not check in", "authority", authority.Address, "error", err)
		return wasDropped, jitter(a.epoch)
	}
	if answer.Dropped {
		if !wasDropped {
			a.log.Warn("an authority says that this peer was dropped for absence; applying to return", "authority", authority.Address)
		}
		return true, a.epoch / 2
	}
	return false, jitter(min(max(answer.Next, a.epoch/4), 24*time.Hour))
}

// jitter keeps peers that started together from calling together.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
