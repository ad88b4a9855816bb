package history

import "sync"

// A Recorder gathers a History in memory, and can stream it to a file as well.
// It is safe for concurrent use. It keeps the slices in the records that it is
// given, so callers must not reuse them.
type Recorder struct {
	// Each update wakes a thousand watchers at once. With one lock, the trace would queue behind them
	// for every line. So listing guards the entries, offering the items and offers, and mu the rest; in that order.
	listing      sync.RWMutex
	offering, mu sync.Mutex

	kept    History
	items   map[Item]ItemID
	entries map[Listed]EntryID

	flushing sync.Mutex // orders Flush calls without holding up the records
	flushed  History    // kept, as it was at the last Flush
}

// NewRecorder starts an empty history.
func NewRecorder(h Header) *Recorder {
	return &Recorder{kept: History{Header: h}, items: map[Item]ItemID{}, entries: map[Listed]EntryID{}}
}

// History returns what has been recorded so far.
func (r *Recorder) History() *History {
	r.listing.RLock()
	defer r.listing.RUnlock()
	r.offering.Lock()
	defer r.offering.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.kept
	return &h
}

// Item interns an item, given its scheme's name and its fingerprint in hex.
func (r *Recorder) Item(scheme, fingerprint string) ItemID {
	r.offering.Lock()
	defer r.offering.Unlock()
	item := Item{scheme, fingerprint}
	id, ok := r.items[item]
	if !ok {
		id = ItemID(len(r.kept.Items))
		r.items[item] = id
		r.kept.Items = append(r.kept.Items, item)
	}
	return id
}

// Entries interns the items of a list. Every peer shows the same entries, so
// each sighting then costs four bytes.
func (r *Recorder) Entries(listed []Listed) []EntryID {
	ids := r.known(listed)
	if len(ids) == len(listed) {
		return ids
	}
	r.listing.Lock()
	defer r.listing.Unlock()
	for _, l := range listed[len(ids):] {
		ids = append(ids, r.entry(l))
	}
	return ids
}

func (r *Recorder) entry(l Listed) EntryID {
	id, ok := r.entries[l]
	if !ok {
		id = EntryID(len(r.kept.Entries))
		r.entries[l] = id
		r.kept.Entries = append(r.kept.Entries, Entry{r.Item(l.Scheme, l.Fingerprint), l.Count, l.CountedIn + l.LateBy, l.LateBy, l.Reported})
	}
	return id
}

// known returns the numbers of entries, up to the first that has none.
func (r *Recorder) known(listed []Listed) []EntryID {
	ids := make([]EntryID, 0, len(listed))
	r.listing.RLock()
	defer r.listing.RUnlock()
	for _, l := range listed {
		id, ok := r.entries[l]
		if !ok {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

// Watched marks the end of the watch and the start of the audit.
func (r *Recorder) Watched(at Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept.Watched = at
}

func add[R any](r *Recorder, to *[]R, record R) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*to = append(*to, record)
}

// Offer records a deliver line.
func (r *Recorder) Offer(v Offer) {
	r.offering.Lock()
	defer r.offering.Unlock()
	r.kept.Offers = append(r.kept.Offers, v)
}

// Attack records an attack line.
func (r *Recorder) Attack(v Attack) { add(r, &r.kept.Attacks, v) }

// Fault records a fault.
func (r *Recorder) Fault(v Fault) { add(r, &r.kept.Faults, v) }

// Version records a roster version.
func (r *Recorder) Version(v Version) { add(r, &r.kept.Versions, v) }

// Trouble records a span in which peers were impaired.
func (r *Recorder) Trouble(v Trouble) { add(r, &r.kept.Troubles, v) }

// Answer records a request that fits no other record.
func (r *Recorder) Answer(v Answer) { add(r, &r.kept.Answers, v) }

// Post records an attempt to deliver.
func (r *Recorder) Post(v Post) { add(r, &r.kept.Posts, v) }

// List records a peer's list, or changes to it.
func (r *Recorder) List(v List) { add(r, &r.kept.Lists, v) }

// Certified records the items that a peer has begun to call certified.
func (r *Recorder) Certified(v List) { add(r, &r.kept.Certified, v) }

// Lookup records a lookup.
func (r *Recorder) Lookup(v Lookup) { add(r, &r.kept.Lookups, v) }

// Status records a peer's status.
func (r *Recorder) Status(v Status) { add(r, &r.kept.Statuses, v) }

// Usage records a peer's costs so far.
func (r *Recorder) Usage(v Usage) { add(r, &r.kept.Usages, v) }

// Effort records how busy a machine has been so far.
func (r *Recorder) Effort(v Effort) { add(r, &r.kept.Efforts, v) }

// Timing records a peer's stopwatch.
func (r *Recorder) Timing(v Timing) { add(r, &r.kept.Timings, v) }

// Report records the state of a report.
func (r *Recorder) Report(v Report) { add(r, &r.kept.Reports, v) }

// Tally records a tally.
func (r *Recorder) Tally(v Tally) { add(r, &r.kept.Tallies, v) }

// Audit records a test of promise 3.
func (r *Recorder) Audit(v Audit) { add(r, &r.kept.Audits, v) }
