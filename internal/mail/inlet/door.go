package inlet

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/mail/backlog"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A Door is an Inlet for one goroutine that answers questions in turn. Those that it has read together are a batch, which ends with Settle.
type Door struct {
	*Inlet
	// Came is when the question in hand arrived.
	Came time.Time

	// at is the moment of the batch's last lookup, if looked is set.
	at     answer.Moment
	looked bool
	// unwritten have their places in the backlog.
	unwritten []backlog.Sighting
}

// Look is as [Inlet.Look]. The moment that ends one lookup begins the next, since all of a batch's questions had come by then.
func (d *Door) Look(item evidence.Item) (v Verdict) {
	if !d.looked {
		d.at, d.looked = answer.Now(d.node), true
	}
	v, d.at = d.lookFrom(d.at, item)
	return v
}

// Sight is as [Inlet.Sight].
func (d *Door) Sight(item evidence.Item) bool { return d.Inlet.Sight(item, time.Since(d.Came)) }

// Save is as [Inlet.Save].
func (d *Door) Save(items []evidence.Item, done func(error)) error {
	return d.Inlet.Save(items, time.Since(d.Came), done)
}

// Check looks an item up, and counts it. A stale verdict is given at once, and its sighting waits in memory, or beyond what the peer takes in the backlog.
// Any other is given only once the sighting is on disk, or with Uncounted. An error says that there is no verdict.
//
// If that takes a wait, Check calls later, and returns ErrLater. Another goroutine calls what later returned, within a few seconds.
func (d *Door) Check(item evidence.Item, later func() (tell func(Verdict, error))) (Verdict, error) {
	v := d.Look(item)
	ago := time.Since(d.Came)
	came := d.at.Time.Add(-ago)
	switch d.sort(item, came, d.Came) {
	case isOnDisk:
		return v, nil
	case hasPlace:
		d.unwritten = append(d.unwritten, backlog.Sighting{Item: item, Came: came.Wall})
		return v, nil
	case hasNoPlace:
		v.Uncounted = true
		return v, nil
	}
	if v.Stale != "" {
		d.Sight(item)
		return v, nil
	}
	in, tell := d.Inlet, later()
	err := in.save([]evidence.Item{item}, ago, true, func(err error) {
		uncounted := errors.Is(err, errBeyond) && !in.keepForLater(backlog.Sighting{Item: item, Came: came.Wall})
		if err != nil && !errors.Is(err, errBeyond) && !errors.Is(err, ErrNotMember) { // A follower has nothing to keep.
			tell(Verdict{}, err)
			return
		}
		v := in.Look(item) // The wait may have outlasted the first answer.
		v.Uncounted = uncounted
		tell(v, nil)
	})
	if err != nil {
		return Verdict{}, err
	}
	return Verdict{}, ErrLater
}

// Settle ends a batch. Its answers must be withheld unless it returns true, since their sightings may be lost.
func (d *Door) Settle() bool {
	sightings := d.unwritten
	d.looked, d.unwritten = false, d.unwritten[:0]
	return len(sightings) == 0 || d.write(sightings)
}
