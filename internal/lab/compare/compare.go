// Package compare runs Tallyfold beside Debian's pyzord and Rspamd's fuzzy storage, on Linux.
//
// Each gets the same cores, clients and checks, is started afresh for each of
// its turns, and has every answer checked. All traffic stays on loopback.
package compare

import (
	"context"
	"fmt"
	"io"
	"time"
)

const (
	// relays is how many use each system. A third of them is as many as a listing takes.
	relays = 12
	// patience is only used up by a system that does not work.
	patience = 90 * time.Second
)

// Options describes a comparison.
type Options struct {
	// Cores is how many each server has to itself, with its database.
	Cores  int
	Rounds int
	// Length is that of one load.
	Length time.Duration
	// Bin is as in cluster.Options.
	Bin string
}

// system is a running contestant.
type system interface {
	io.Closer
	// port is where the server answers checks.
	port() (protocol, string)
	// processes returns the server's, and those of any other peers.
	processes() (server, rest []int)
	// sightings counts the checks that the server has passed on to be counted.
	sightings(context.Context) (int, error)

	// receive does what an honest relay does to have messages counted.
	receive(ctx context.Context, relay int, digests ...digest) error
	lookup(ctx context.Context, relay int, d digest) outcome
	// lie has liars do all they can to get one digest flagged, and another not.
	lie(liars []int, framed, buried digest) error
	// kill ends the server.
	kill() error
}

type setting struct {
	cores int
	liars []int
	epoch time.Duration
	bin   string
}

type starter func(context.Context, setting) (system, error)

type contestant struct {
	name  string
	start starter
}

func await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v for %s", patience, what)
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
