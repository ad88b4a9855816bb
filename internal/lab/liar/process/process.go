// Package process runs a liar as a real node, with a den that is a folder.
package process

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// stallEachTick makes a slow reader's sockets really fill: a node reads them only between ticks.
	stallEachTick = 700 * time.Millisecond
	// A neighbour keeps the connection that it has, for as long as that answers. So each
	// of two programs with one key naps now and then, and loses links to the other.
	twinNap, twinNapOneIn = 1500 * time.Millisecond, 40 // ticks
)

// Run runs the node in dir as a liar, until the context ends. The den's folder
// has keys.json, with the seeds of all liars' keys, and attacks.jsonl, which
// grows; a line with no "by" is for those of the line before. Liars add loot.jsonl, for the evidence that they share, and deeds.jsonl.
func Run(ctx context.Context, dir, den string, log *slog.Logger) error {
	orders, err := os.Open(filepath.Join(den, "attacks.jsonl"))
	if err != nil {
		return fmt.Errorf("%w; --den must name the den of a network that tallylab has started", err)
	}
	defer orders.Close()
	loot, err := os.OpenFile(filepath.Join(den, "loot.jsonl"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer loot.Close()
	looted, err := os.Open(loot.Name()) // A write would move the offset of a reader that shared it.
	if err != nil {
		return err
	}
	defer looted.Close()
	deeds, err := os.OpenFile(filepath.Join(den, deedsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer deeds.Close()

	return node.Run(ctx, dir, node.Options{Log: log, Signatures: trusting{sig.NewEd25519()}, Disk: newCarelessDisk, Wrap: func(core peer.Machine, cfg peer.Config) (peer.Machine, error) {
		d, err := readKeys(den)
		if err != nil {
			return nil, err
		}
		d.Publish = func(r evidence.Report) { _ = json.NewEncoder(loot).Encode(r.Pack(nil)) } // Lost loot only weakens them.
		return &process{Liar: liar.New(core.(*peer.Peer), cfg, d), den: d, orders: newTail(orders), loot: newTail(looted), diary: diary{to: deeds}}, nil
	}})
}

// readKeys works a key out only when it is needed, as hundreds of liars start at once.
func readKeys(den string) (*liar.Den, error) {
	var seeds map[roster.ID][]byte
	text, err := os.ReadFile(filepath.Join(den, "keys.json"))
	if err == nil {
		err = json.Unmarshal(text, &seeds)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the den's keys: %w", err)
	}
	d := liar.NewDen()
	for id, seed := range seeds {
		d.EnrolLazily(id, sync.OnceValue(func() *sig.PrivateKey { return sig.FromSeed([32]byte(seed)) }))
	}
	return d, nil
}

// process keeps a liar's copy of the den up to date.
type process struct {
	*liar.Liar
	den          *liar.Den
	orders, loot tail
	by           []int // of the last order that named any
	diary        diary
}

func (p *process) Tick(now clock.Time) peer.Effects {
	p.orders.follow(func(text []byte) {
		if line := (trace.Line{}); json.Unmarshal(text, &line) == nil {
			if line.By == nil {
				line.By = p.by
			}
			p.by = line.By
			p.den.Attack(line)
		}
	})
	if p.Does(trace.Frame) {
		p.loot.follow(func(text []byte) {
			var packed []byte
			if json.Unmarshal(text, &packed) != nil {
				return
			}
			if reports, _ := evidence.Unpack(packed); len(reports) == 1 {
				p.den.Keep(reports[0])
			}
		})
	}
	if p.Does(trace.Slow) {
		time.Sleep(stallEachTick)
	}
	if p.Does(trace.Twins) && rand.IntN(twinNapOneIn) == 0 {
		time.Sleep(twinNap)
	}
	p.diary.noteTick(now.Mono)
	fx := p.Liar.Tick(now)
	p.diary.noteFrames(p.den, fx.Frames)
	p.diary.tickAt = now.Mono + peer.TickEvery + fx.Rest
	if p.Does(trace.Slow) || p.Does(trace.Twins) {
		p.diary.tickAt = 0 // It is late on purpose.
	}
	return fx
}
