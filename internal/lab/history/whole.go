package history

import (
	"errors"
	"fmt"
	"slices"
)

var errIncomplete = errors.New("these histories are not the whole run")

// ReadRun is ReadFiles for a run that is to be judged. A machine
// whose files are missing, or end before the watch did, becomes a Loss.
func ReadRun(paths ...string) (*History, error) {
	if len(paths) == 0 {
		return nil, errIncomplete
	}
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	if err := requireDistinct(paths, parts); err != nil {
		return nil, err
	}
	if err := requireBeginnings(parts); err != nil {
		return nil, err
	}
	losses := findLosses(parts)
	h, err := Merge(parts...)
	if err != nil {
		return nil, err
	}
	h.Losses = losses
	if err := h.requirePeers(); err != nil {
		return nil, err
	}
	return h, nil
}

func requireDistinct(paths []string, parts []*History) error {
	byFirstAnswer := map[Answer]string{}
	for i, part := range parts {
		if len(part.Lists) == 0 {
			continue
		}
		if other, known := byFirstAnswer[part.Lists[0].Answer]; known {
			return fmt.Errorf("%s and %s are the same history: give it once", other, paths[i])
		}
		byFirstAnswer[part.Lists[0].Answer] = paths[i]
	}
	return nil
}

// requireBeginnings wants the first record of every machine that was resumed. Without
// it, that machine's early deliveries would make true entries look like violations.
func requireBeginnings(parts []*History) error {
	began := map[int]bool{}
	for _, part := range parts {
		if !part.Header.Resumed {
			began[part.Header.Machine] = true
		}
	}
	for _, part := range parts {
		if machine := part.Header.Machine; !began[machine] {
			return fmt.Errorf("%w: add history-%d, which was resumed", errIncomplete, machine)
		}
	}
	return nil
}

func (h *History) requirePeers() error {
	watched := make([]bool, h.Peers())
	for _, l := range h.Lists {
		watched[l.Peer] = true
	}
	for _, loss := range h.Losses {
		for _, peer := range loss.Peers {
			watched[peer] = true
		}
	}
	for peer, seen := range watched {
		if !seen && !slices.Contains(h.Header.Liars, peer) {
			return fmt.Errorf("%w: add the history of the machine that ran peer %d", errIncomplete, peer)
		}
	}
	return nil
}
