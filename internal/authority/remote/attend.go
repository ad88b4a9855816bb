package remote

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Place returns the latest line that a chain has for one of the keys, and that key. It is nil if there is none.
func Place(chain *roster.Chain, keys []*sig.PrivateKey) (roster.Member, *sig.PrivateKey) {
	for _, r := range slices.Backward(chain.Versions()) {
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
	// missed is set when a check-in fails.
	missed *atomic.Bool
}

// Attend checks in with each authority for the running node in dir, as often as that authority
// asks, and takes any roster versions that the node lacks. If the node has been dropped,
// it applies to return. It asks other members where the authorities are that it cannot find, and takes those that inbox has. It ends when ctx is done.
func Attend(ctx context.Context, dir string, g *genesis.Genesis, rosters Rosters, inbox *Directory, askMember func(context.Context) ([]Contact, error), log *slog.Logger) error {
	directory, err := OpenDirectory(dir, g)
	if err != nil {
		return err
	}
	a := attendant{dir, g.Epoch, rosters, directory, log, new(atomic.Bool)}
	var seeking sync.WaitGroup
	defer seeking.Wait()
	seeking.Go(func() { a.seek(ctx, askMember) })
	seeking.Go(func() {
		for Sleep(ctx, g.Epoch/4) {
			if offered := inbox.Contacts(); len(offered) > 0 {
				_ = directory.Learn(rosters.Chain().Latest(), offered...) // If the disk fails, it has them until it stops.
			}
		}
	})
	directory.Each(ctx, g.Epoch/4, func(ctx context.Context, authority Contact) {
		failures := 0
		for wait := time.Duration(0); Sleep(ctx, wait); {
			var waits []time.Duration
			for _, key := range a.keys() {
				waits = append(waits, a.checkIn(ctx, authority, key, &failures))
			}
			if wait = a.epoch; waits != nil {
				wait = slices.Min(waits)
			}
		}
	})
	return nil
}

// seekEvery is the most epochs between two questions of seek's, which go on for ever where there are no services.
const seekEvery = 16

// seek asks one member after another for contacts, while some authority has none or does not answer. A node that
// joined offline, or was away while the authorities changed, would otherwise never check in, and be dropped.
func (a attendant) seek(ctx context.Context, askMember func(context.Context) ([]Contact, error)) {
	for wait := a.epoch / 4; Sleep(ctx, jitter(wait)); {
		latest := a.rosters.Chain().Latest()
		known := len(a.directory.Contacts()) >= len(latest.PolicyUnder(a.directory.genesis).Authorities)
		if !a.missed.Swap(false) && known {
			wait = a.epoch
			continue
		}
		offered, err := askMember(ctx)
		if err == nil {
			err = a.directory.Learn(latest, offered...)
		}
		if err != nil {
			a.log.Debug("got no contacts from a member", "error", err)
		}
		wait = min(wait+a.epoch/4, seekEvery*a.epoch)
	}
}

// keys returns the node's key on the roster. If it has been off that for so long that it cannot tell which
// key it had, it returns them all. It reads them afresh, since the node may have changed them.
func (a attendant) keys() []*sig.PrivateKey {
	keys, _ := home.ReadKeys(a.dir) // The node reports it if they cannot be read.
	if _, key := Place(a.rosters.Chain(), keys); key != nil {
		return []*sig.PrivateKey{key}
	}
	return keys
}

// warnAfter is how many check-ins with one authority must fail in a row, about an epoch apart, before the operator is told.
const warnAfter = 3

// checkIn returns how long to wait before the next. It counts the failures in a row.
func (a attendant) checkIn(ctx context.Context, authority Contact, key *sig.PrivateKey, failures *int) time.Duration {
	c := Dial(key, authority)
	defer c.Close()
	answer, err := c.CheckIn(ctx, a.directory, a.rosters)
	if authority.Former() { // It is asked only for the way to its successors, and may well have stopped.
		if len(a.directory.Contacts()) == 0 {
			return jitter(a.epoch)
		}
		return jitter(seekEvery * a.epoch)
	}
	if err == nil && answer.Dropped != "" && answer.Refusal != "" {
		a.log.Warn("an authority says that this peer was dropped, and its seat is taken; stop it, and give `tallyfold join` a new invitation", "authority", authority.Address)
	} else if err == nil && answer.Dropped != "" {
		a.log.Warn("an authority says that this peer was dropped for absence; applying to return", "authority", authority.Address)
		own, _ := card.New(key, card.Peer, answer.Dropped) // The authority says so if the address will not do.
		_, err = c.Greet(ctx, Hello{Request: &change.Change{Kind: change.Return, Key: own.Key, Card: &own}}, a.directory, a.rosters)
	}
	if err != nil {
		a.log.Debug("could not check in", "authority", authority.Address, "error", err)
		if *failures++; *failures == warnAfter {
			a.log.Warn("cannot check in with an authority; a peer that a quorum of them do not hear is dropped, so see `tallyfold doctor`", "authority", authority.Address, "error", err)
		}
		a.missed.Store(true)
		return jitter(a.epoch)
	}
	*failures = 0
	if answer.Dropped != "" {
		return a.epoch / 2 // The request must be repeated.
	}
	return jitter(min(max(answer.Next, a.epoch/4), 24*time.Hour))
}

// jitter keeps peers that started together from calling together.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
