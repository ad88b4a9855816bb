package history

import (
	"errors"
	"fmt"
	"slices"
)

var errIncomplete = errors.New("these histories are not the whole run")

// requireWhole wants each machine's history once, and all of them up to the
// watch's end if any is. Missing deliveries would make true entries look like violations.
func requireWhole(paths []string, parts []*History) error {
	if len(parts) == 0 {
		return nil
	}
	head := parts[0].Header
	finished := slices.ContainsFunc(parts, func(h *History) bool { return h.Watched > 0 })
	given, watcher := map[int]bool{}, map[int]int{}
	for i, part := range parts {
		if finished && part.Watched == 0 {
			return fmt.Errorf("%w: %s ends before the watch did; copy it again once its machine has finished", errIncomplete, paths[i])
		}
		given[part.Header.Machine] = true
		for _, l := range part.Lists {
			if j, known := watcher[l.Peer]; known && j != i {
				return fmt.Errorf("%s and %s both record peer %d: give each machine's history of one run once", paths[j], paths[i], l.Peer)
			}
			watcher[l.Peer] = i
		}
	}
	for machine := range head.Machines {
		if !given[machine] {
			return fmt.Errorf("%w: add the history of --host-index %d, of %d machines", errIncomplete, machine, head.Machines)
		}
	}
	for peer := range head.Nodes {
		if _, watched := watcher[peer]; !watched && !slices.Contains(head.Liars, peer) {
			return fmt.Errorf("%w: add the history of the machine that ran peer %d", errIncomplete, peer)
		}
	}
	return nil
}
