package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A lair is one process's copy of the den. The den's folder has keys.json, with the seeds of all liars' keys, and attacks.jsonl,
// which grows; a line with no "by" is for those of the line before. Liars add loot.jsonl, for the evidence that they share, and deeds.jsonl.
type lair struct {
	*liar.Den
	files []*os.File
	deeds *os.File

	mu           sync.Mutex
	orders, loot tail
	by           []int // of the last order that named any
	frames       bool  // Some order has a use for loot.
}

func openLair(dir string) (*lair, error) {
	l := &lair{Den: liar.NewDen(sig.NewEd25519())}
	if err := l.readKeys(dir); err != nil {
		return nil, fmt.Errorf("%w; --den must name the den of a network that tallylab has started", err)
	}
	var failed error
	open := func(name string, flag int) *os.File {
		f, err := os.OpenFile(filepath.Join(dir, name), flag, 0o644)
		l.files, failed = append(l.files, f), errors.Join(failed, err)
		return f
	}
	const toAppend = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	loot := open("loot.jsonl", toAppend)
	l.Publish = func(r evidence.Report) { _ = json.NewEncoder(loot).Encode(r.Pack(nil)) } // Lost loot only weakens them.
	l.deeds, l.orders, l.loot = open(deedsFile, toAppend), newTail(open("attacks.jsonl", os.O_RDONLY)), newTail(open("loot.jsonl", os.O_RDONLY))
	if failed != nil {
		l.close()
		return nil, failed
	}
	return l, nil
}

func (l *lair) close() {
	for _, f := range l.files {
		f.Close()
	}
}

// readKeys works a key out only when it is needed, as hundreds of liars start at once.
func (l *lair) readKeys(dir string) error {
	var seeds map[roster.ID][]byte
	text, err := os.ReadFile(filepath.Join(dir, "keys.json"))
	if err == nil {
		err = json.Unmarshal(text, &seeds)
	}
	for id, seed := range seeds {
		l.EnrolLazily(id, sync.OnceValue(func() *sig.PrivateKey { return sig.FromSeed([32]byte(seed)) }))
	}
	return err
}

// follow brings the copy up to date.
func (l *lair) follow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.orders.follow(func(text []byte) {
		if line := (trace.Line{}); json.Unmarshal(text, &line) == nil {
			if line.By == nil {
				line.By = l.by
			}
			l.by, l.frames = line.By, l.frames || line.Attack == trace.Frame
			l.Attack(line)
		}
	})
	if !l.frames {
		return
	}
	l.loot.follow(func(text []byte) {
		var packed []byte
		if json.Unmarshal(text, &packed) != nil {
			return
		}
		if reports, _ := evidence.Unpack(packed); len(reports) == 1 {
			l.Keep(reports[0])
		}
	})
}
