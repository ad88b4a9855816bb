package process

// This file measures the attack as it really was. Liars that are short of CPU attack less, and such a run would keep every promise too.

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	deedsFile  = "deeds.jsonl"
	deedsEvery = 2 * time.Second
	// maxLate is the most that one tick counts for, so that a pause in the trace does not drown the rest.
	maxLate = time.Second
)

// deeds is what one liar has done since its last line.
type deeds struct {
	Ticks uint64
	Late  time.Duration
	// These are by kind, and to honest neighbours only. Kind 0 stands for those that the protocol lacks.
	Messages, Bytes [wire.Kinds]uint64
}

// diary adds a liar's deeds to the den's file.
type diary struct {
	deeds
	to              io.Writer
	tickAt, writeAt time.Duration
}

func (d *diary) noteTick(now time.Duration) {
	if d.Ticks++; d.tickAt > 0 {
		d.Late += min(max(0, now-d.tickAt), maxLate)
	}
	if now >= d.writeAt {
		_ = json.NewEncoder(d.to).Encode(&d.deeds) // A lost line makes the attack look weaker, never stronger.
		d.deeds, d.writeAt = deeds{}, now+deedsEvery
	}
}

func (d *diary) noteFrames(den *liar.Den, frames []peer.Frame) {
	for _, f := range frames {
		if den.Has(f.To) {
			continue
		}
		for in := wire.ReadFrame(f.Bytes); in.Next(); {
			kind := in.Kind
			if kind >= wire.Kinds {
				kind = 0
			}
			d.Messages[kind]++
			d.Bytes[kind] += uint64(in.Bytes)
		}
	}
}

// Deeds follows what the liars of a den have done. It is not safe for concurrent use.
type Deeds struct {
	io.Closer
	lines tail
}

// OpenDeeds starts a den's record afresh. It must come before the liars start.
func OpenDeeds(den string) (*Deeds, error) {
	f, err := os.Create(filepath.Join(den, deedsFile))
	if err != nil {
		return nil, err
	}
	return &Deeds{f, newTail(f)}, nil
}

// Take returns what they have noted since the last call.
func (d *Deeds) Take() history.Deeds {
	sum := history.Deeds{Sent: map[string]history.Traffic{}}
	d.lines.follow(func(text []byte) {
		var line deeds
		if json.Unmarshal(text, &line) != nil {
			return
		}
		sum.Ticks, sum.Late = sum.Ticks+line.Ticks, sum.Late+line.Late
		for kind, n := range line.Messages {
			if name := wire.Kind(kind).String(); n > 0 {
				sum.Sent[name] = history.Traffic{Messages: sum.Sent[name].Messages + n, Bytes: sum.Sent[name].Bytes + line.Bytes[kind]}
			}
		}
	})
	return sum
}
