package liar

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// twin is a second core with the same key and an empty disk. Both hear
// everything and both speak, so each contradicts the other in good faith. Two
// processes, which the lab runs as well, never have the same link at once.
type twin struct {
	*peer.Peer
	log *wal.Log
}

func (l *Liar) eachCore(do func(*peer.Peer)) {
	do(l.Peer)
	if l.twin != nil {
		do(l.twin.Peer)
	}
}

func (l *Liar) tickTwin() []peer.Frame {
	if !l.Does(trace.Twins) {
		return nil
	}
	if l.twin == nil {
		l.twin = l.newTwin()
	}
	effects := l.twin.Tick(l.now)
	if effects.Sync {
		l.twin.Synced(l.twin.log.Sync())
	}
	return effects.Frames
}

func (l *Liar) newTwin() *twin {
	log, err := wal.Open(memfs.New(), l.cfg.Network.ID)
	if err != nil {
		panic(err) // The disk is empty, and in memory.
	}
	cfg := l.cfg
	cfg.Log, cfg.Seed = log, [32]byte(l.junk(len(cfg.Seed)))
	core, err := peer.New(cfg, l.now)
	if err != nil {
		panic(err) // The liar's own peer was made from the same configuration.
	}
	for _, id := range slices.Sorted(maps.Keys(l.links)) {
		core.LinkUp(l.now, id)
	}
	return &twin{core, log}
}
