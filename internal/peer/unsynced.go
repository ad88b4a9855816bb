package peer

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/role"
)

// unsynced is the editions that wait for the disk, oldest first. Their entries
// join the list only after the sync, so that a crash cannot take back a listing.
type unsynced []waitingEdition

type waitingEdition struct {
	entries []list.Entry
	mark    role.Mark
	since   time.Duration
}

// add takes the entries of the edition that was last given to the disk.
func (u *unsynced) add(k *role.Kit, entries []list.Entry) {
	if len(entries) == 0 {
		return
	}
	mark := k.Disk.Appended()
	_, failure := k.Disk.Durable()
	if failure == nil && k.Disk.Want(mark) { // It is being replayed.
		k.List.Add(entries...)
		return
	}
	if failure == nil || len(*u) == 0 { // After a failure none will be shown, and the oldest says how old the list is.
		*u = append(*u, waitingEdition{entries, mark, k.Now.Mono})
	}
	if k.Unsynced == nil {
		k.Unsynced = list.New()
	}
	k.Unsynced.Add(entries...)
}

// release lists the entries that have become durable.
func (u *unsynced) release(k *role.Kit) {
	durable, failure := k.Disk.Durable()
	if failure != nil || !u.has(durable) {
		return
	}
	for ; u.has(durable); *u = (*u)[1:] {
		k.List.Add((*u)[0].entries...)
	}
	k.Unsynced = list.New()
	for _, edition := range *u {
		k.Unsynced.Add(edition.entries...)
	}
}

// has says whether an edition up to a mark is still waiting.
func (u *unsynced) has(upTo role.Mark) bool { return len(*u) > 0 && (*u)[0].mark <= upTo }
