// Package board holds a ceremony over a folder that its participants share:
//
//	call              the convener's call, with the draft
//	deal/7            what keeper 7 said in round deal
//	deal.minutes      what the convener heard in that round
//
// Every file is signed and none is secret. Whoever can overwrite another's file can
// make that keeper absent, or the ceremony fail, and nothing worse.
package board

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"time"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/ceremony"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const pollEvery = 100 * time.Millisecond

// Board is the folder of one ceremony.
type Board struct {
	dir      string
	genesis  *genesis.Genesis
	net      *sig.Network
	progress io.Writer
}

// New returns the board in dir. It tells progress of each round, for a person to read.
func New(dir string, g *genesis.Genesis, progress io.Writer) *Board {
	return &Board{dir, g, sig.NewNetwork(g.ID()), progress}
}

// Convene runs a ceremony for the keepers of draft, as the authority who holds key.
// A round closes when all keepers still present have spoken, or after patience.
func (b *Board) Convene(ctx context.Context, key *sig.PrivateKey, draft *roster.Roster, patience time.Duration) (*ceremony.Transcript, error) {
	var nonce [32]byte
	rand.Read(nonce[:])
	call := ceremony.Call(b.net, key, nonce, draft)
	t, err := ceremony.Open(b.genesis, b.net, call)
	if err != nil {
		return nil, err
	}
	if err := disk.Create(b.callPath(), call, disk.Public); err != nil {
		return nil, fmt.Errorf("each ceremony needs an empty board: %w", err)
	}
	for t.Round() != ceremony.Done {
		messages := b.collect(ctx, t, patience)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		fmt.Fprintf(b.progress, "%v: heard %d of %d keepers\n", t.Round(), len(messages), t.Keepers())
		// Minutes that lack a quorum go up too, so that the keepers stop waiting.
		minutes := t.Minutes(key, messages)
		if err := errors.Join(disk.Write(b.minutesPath(t.Round()), minutes, disk.Public), t.Advance(minutes)); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (b *Board) collect(ctx context.Context, t *ceremony.Transcript, patience time.Duration) map[int][]byte {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	messages := map[int][]byte{}
	poll(ctx, func() bool {
		complete := true
		for index := range t.Keepers() {
			if messages[index] != nil || !t.Expects(index) {
				continue
			}
			// A file that cannot be read, for whatever reason, is a keeper yet to speak.
			if message, _ := disk.Read(b.messagePath(t.Round(), index), t.MaxMessageSize()); t.Accepts(index, message) {
				messages[index] = message
			} else {
				complete = false
			}
		}
		return complete
	})
	return messages
}

// Attend waits for the call, and takes part as the keeper who holds one of keys.
// It confirms the new key only after keep has stored its share.
func (b *Board) Attend(ctx context.Context, keys []*sig.PrivateKey, keep func(beacon.KeyShare) error) error {
	call, err := await(ctx, b.callPath(), ceremony.MaxCallSize)
	if err != nil {
		return err
	}
	t, err := ceremony.Open(b.genesis, b.net, call)
	if err != nil {
		return err
	}
	keeper, err := ceremony.Attend(t, keys)
	for err == nil && t.Round() != ceremony.Done {
		if t.Round() == ceremony.Confirm {
			if err := keep(keeper.Share()); err != nil {
				return err
			}
		}
		err = b.speak(ctx, t, keeper)
	}
	return err
}

func (b *Board) speak(ctx context.Context, t *ceremony.Transcript, keeper *ceremony.Keeper) error {
	if err := disk.Write(b.messagePath(t.Round(), keeper.Index()), keeper.Message(), disk.Public); err != nil {
		return err
	}
	fmt.Fprintf(b.progress, "%v: sent; waiting for the convener\n", t.Round())
	minutes, err := await(ctx, b.minutesPath(t.Round()), t.MaxMinutesSize())
	if err != nil {
		return err
	}
	return keeper.Hear(minutes)
}

// Read checks and returns the record of a ceremony that has ended.
func (b *Board) Read() (*ceremony.Transcript, error) {
	call, err := disk.Read(b.callPath(), ceremony.MaxCallSize)
	if err != nil {
		return nil, err
	}
	t, err := ceremony.Open(b.genesis, b.net, call)
	for err == nil && t.Round() != ceremony.Done {
		var minutes []byte
		if minutes, err = disk.Read(b.minutesPath(t.Round()), t.MaxMinutesSize()); err == nil {
			err = t.Advance(minutes)
		}
	}
	return t, err
}

func (b *Board) callPath() string { return filepath.Join(b.dir, "call") }

func (b *Board) minutesPath(round ceremony.Round) string {
	return filepath.Join(b.dir, round.String()+".minutes")
}

func (b *Board) messagePath(round ceremony.Round, index int) string {
	return filepath.Join(b.dir, round.String(), strconv.Itoa(index))
}

// await reads a file once it exists.
func await(ctx context.Context, path string, limit int64) (data []byte, err error) {
	appeared := poll(ctx, func() bool {
		data, err = disk.Read(path, limit)
		return !errors.Is(err, fs.ErrNotExist)
	})
	if !appeared {
		return nil, fmt.Errorf("gave up waiting for %s: %w", path, ctx.Err())
	}
	return data, err
}

// poll reports whether done came true before ctx ended.
func poll(ctx context.Context, done func() bool) bool {
	for !done() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pollEvery):
		}
	}
	return true
}
