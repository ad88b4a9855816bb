package scale

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Replay plays the slice's share of a trace of stamped deliveries, so that the result can be set beside real processes'.
func Replay(ctx context.Context, h trace.Header, next func() (trace.Line, error), o Options) (*Result, error) {
	w, err := newWorld(h, o)
	if err != nil {
		return nil, err
	}
	recipients := map[*item][]int{}
	for {
		line, err := next()
		switch {
		case errors.Is(err, io.EOF):
			return w.run(ctx)
		case err != nil:
			return nil, err
		case line.Deliver == "":
			return nil, fmt.Errorf("the trace has an attack or a fault at t=%v; only deliveries can be replayed on a slice", line.T)
		}
		it, err := w.itemOf(line)
		if err != nil {
			return nil, err
		}
		for _, to := range line.To {
			if it != nil && !slices.Contains(recipients[it], to) {
				recipients[it] = append(recipients[it], to)
				w.deliver(it, roster.ID(to), w.startOf(1)+line.At())
			}
		}
	}
}

// itemOf returns nil for an item that is thinned out.
func (w *world) itemOf(line trace.Line) (*item, error) {
	fingerprint, _ := hex.DecodeString(line.Deliver) // The reader has checked it.
	name, err := evidence.NewItem(evidence.Stamp, fingerprint)
	switch {
	case err != nil || float64(w.juries[1].Draw('s', 0, string(name))) > w.share*math.MaxUint64:
		return nil, err
	case w.items[name] != nil:
		return w.items[name], nil
	}
	return w.follow(name, Popular), nil
}
