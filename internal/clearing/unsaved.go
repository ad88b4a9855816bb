package clearing

// This file has a neighbour's plea wait for the disk. Until then it neither counts nor is offered, so a crash takes back nothing that was shown.

import "time"

type unsaved struct {
	*Plea
	// came is when this edition did, and since when the first of its signer's that still waits.
	came, since time.Duration
}

// AwaitDisk has fetched pleas wait in [Book.Unsaved] until the owner has saved them, and calls [Book.Put].
func (b *Book) AwaitDisk() { b.unsaved = map[Signer]unsaved{} }

// take is Put for a plea that is not yet on this node's disk.
func (b *Book) take(now time.Duration, p *Plea) error {
	if b.unsaved == nil {
		return b.Put(p)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.admits(p); err != nil {
		return err
	}
	last, waits := b.unsaved[p.Signer]
	if !waits {
		last.since = now
	} else if last.Edition.After(p.Edition) {
		return ErrReplaced
	}
	b.unsaved[p.Signer] = unsaved{p, now, last.since}
	return nil
}

func (b *Book) noteSaved(p *Plea) {
	if u, waits := b.unsaved[p.Signer]; waits && u.Edition.After(p.Edition) {
		b.unsaved[p.Signer] = unsaved{u.Plea, u.came, u.came}
	} else {
		delete(b.unsaved, p.Signer)
	}
}

// Unsaved returns the pleas that wait for the disk.
func (b *Book) Unsaved() (pleas []*Plea) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, u := range b.unsaved {
		pleas = append(pleas, u.Plea)
	}
	return pleas
}

// Waits says whether a plea has waited for the disk since some time.
func (b *Book) Waits(since time.Duration) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, u := range b.unsaved {
		if u.since <= since {
			return true
		}
	}
	return false
}

// fetched returns a signer's latest plea, saved or not, or an empty one.
func (b *Book) fetched(s Signer) *Plea {
	b.mu.RLock()
	waiting := b.unsaved[s].Plea
	b.mu.RUnlock()
	return Later(Later(&Plea{}, waiting), b.Plea(s))
}
