package history

import (
	"errors"
	"fmt"
	"slices"
)

var errIncomplete = errors.New("these histories are not the whole run")

// ReadRun is ReadFiles for a run that is to be judged. It refuses files that
// leave out a machine, whose deliveries would make true entries look like violations.
func ReadRun(paths ...string) (*History, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	if err := requireDistinct(paths, parts); err != nil {
		return nil, err
	}
	if err := requireMachines(parts); err != nil {
		return nil, err
	}
	h, err := Merge(parts...)
	if err != nil {
		return nil, err
	}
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

// requireMachines wants every machine's record from the start, and to the
// watch's end if any machine got there.
func requireMachines(parts []*History) error {
	began, finished, machines := map[int]bool{}, map[int]bool{}, 0
	for _, part := range parts {
		head := part.Header
		machines = max(machines, head.Machines)
		if !head.Resumed {
			began[head.Machine] = true
		}
		if part.Watched > 0 {
			finished[head.Machine] = true
		}
	}
	for machine := range machines {
		switch {
		case !began[machine]:
			return fmt.Errorf("%w: add history-%d, as there were %d machines", errIncomplete, machine, machines)
		case len(finished) > 0 && !finished[machine]:
			return fmt.Errorf("%w: history-%d ends before the watch did; copy it again, or add the files of its --resume", errIncomplete, machine)
		}
	}
	return nil
}

func (h *History) requirePeers() error {
	watched := make([]bool, h.Header.Nodes)
	for _, l := range h.Lists {
		watched[l.Peer] = true
	}
	for peer, seen := range watched {
		if !seen && !slices.Contains(h.Header.Liars, peer) {
			return fmt.Errorf("%w: add the history of the machine that ran peer %d", errIncomplete, peer)
		}
	}
	return nil
}
