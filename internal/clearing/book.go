package clearing

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// maxFlips of the latest are kept for [Book.Flips], at least.
const maxFlips = 4096

// ErrReplaced refuses a plea that is older than the one that is held.
var ErrReplaced = errors.New("its signer has made a later plea")

// A Book has each voice's latest plea, and the keys that those clear. It is safe for concurrent use.
type Book struct {
	// changes counts the pleas that were taken or dropped, and the changes of voices.
	changes atomic.Uint64

	mu      sync.RWMutex
	voices  *Voices
	pleas   map[Signer]*held
	unsaved map[Signer]unsaved // nil if there is no disk
	former  map[sig.PublicKey]*Plea
	votes   map[string][]vote // by key, one for each signer
	cleared map[string]struct{}
	// now is the second as of which that is so. It stays so until nextExpiry.
	now, nextExpiry int64
	// flips has the latest keys that became cleared or ceased to be, and flipped counts all.
	flips   []string
	flipped uint64
}

type held struct {
	*Plea
	counts bool
	// change is the one by which it came.
	change uint64
}

type vote struct {
	by      *held
	request *Request
}

func (v vote) asker() Asker { return Asker{v.by.Plea, v.request} }

func (v vote) counts(now int64) bool { return v.by.counts && v.request.Until > now }

// NewBook returns an empty one.
func NewBook(v *Voices, now time.Time) *Book {
	return &Book{
		voices: v, pleas: map[Signer]*held{}, votes: map[string][]vote{}, cleared: map[string]struct{}{},
		former: map[sig.PublicKey]*Plea{}, now: now.Unix(), nextExpiry: math.MaxInt64,
	}
}

// Cleared says whether a fingerprint is to score nothing. A nil book clears none.
func (b *Book) Cleared(fingerprint []byte) bool {
	if b == nil {
		return false
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	_, cleared := b.cleared[string(fingerprint)]
	return cleared
}

// ClearedBy is Cleared, but counts only the requests whose keys fit.
func (b *Book) ClearedBy(fingerprint []byte, fit func(keys []string) bool) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var askers []Asker
	for a := range b.askers(string(fingerprint)) {
		if i := slices.IndexFunc(a.Plea.Requests, func(r Request) bool {
			return r.Until > b.now && slices.Contains(r.Keys, string(fingerprint)) && fit(r.Keys)
		}); i >= 0 {
			askers = append(askers, Asker{a.Plea, &a.Plea.Requests[i]})
		}
	}
	return b.voices.Suffice(askers)
}

// Voices returns those that it goes by.
func (b *Book) Voices() *Voices {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.voices
}

// Plea returns a signer's, or nil.
func (b *Book) Plea(s Signer) *Plea {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if h := b.pleas[s]; h != nil {
		return h.Plea
	}
	return nil
}

func (b *Book) edition(s Signer) Edition {
	if p := b.Plea(s); p != nil {
		return p.Edition
	}
	return Edition{}
}

// Changes counts the changes of pleas and of voices.
func (b *Book) Changes() uint64 { return b.changes.Load() }

// Since returns, in the order of their coming, the pleas that came after so many changes; and the number of changes now.
func (b *Book) Since(changes uint64) (pleas []*Plea, now uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var later []*held
	for _, h := range b.pleas {
		if h.change > changes {
			later = append(later, h)
		}
	}
	slices.SortFunc(later, func(x, y *held) int { return cmp.Compare(x.change, y.change) })
	for _, h := range later {
		pleas = append(pleas, h.Plea)
	}
	return pleas, b.Changes()
}

// Admits returns the error that Put would.
func (b *Book) Admits(p *Plea) error {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.admits(p)
}

func (b *Book) admits(p *Plea) error {
	if err := b.voices.Check(p); err != nil {
		return err
	}
	if last := b.pleas[p.Signer]; last != nil && last.Edition.After(p.Edition) {
		return ErrReplaced
	}
	return nil
}

// Put takes a plea that is on disk, in place of its signer's last. To repeat it does no harm.
func (b *Book) Put(p *Plea) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noteSaved(p)
	last := cmp.Or(b.pleas[p.Signer], &held{Plea: &Plea{}})
	if err := b.admits(p); err != nil || last.Edition == p.Edition {
		return err
	}
	h := &held{Plea: p, counts: b.voices.heard[p.Signer], change: b.changes.Add(1)}
	b.pleas[p.Signer] = h
	b.enter(h)
	b.strike(last)
	for _, r := range p.Requests {
		b.judge(r)
	}
	return nil
}

// enter counts a signer once for each key, by its request that lasts longest.
func (b *Book) enter(h *held) {
	for i := range h.Requests {
		r := &h.Requests[i]
		for _, key := range r.Keys {
			votes := b.votes[key]
			if n := len(votes); n == 0 || votes[n-1].by != h {
				b.votes[key] = append(votes, vote{h, r})
			} else if r.Until > votes[n-1].request.Until {
				votes[n-1].request = r
			}
		}
	}
}

func (b *Book) strike(h *held) {
	for _, r := range h.Requests {
		for _, key := range r.Keys {
			if rest := slices.DeleteFunc(b.votes[key], func(v vote) bool { return v.by == h }); len(rest) > 0 {
				b.votes[key] = rest
			} else {
				delete(b.votes, key)
			}
			b.judgeKey(key)
		}
	}
}

func (b *Book) judge(r Request) {
	if r.Until > b.now {
		b.nextExpiry = min(b.nextExpiry, r.Until)
	}
	for _, key := range r.Keys {
		b.judgeKey(key)
	}
}

func (b *Book) judgeKey(key string) {
	_, was := b.cleared[key]
	switch is := b.voices.carry(b.count(key), b.askers(key)); {
	case is == was:
		return
	case is:
		b.cleared[key] = struct{}{}
	default:
		delete(b.cleared, key)
	}
	if len(b.flips) == 2*maxFlips {
		b.flips = slices.Delete(b.flips, 0, maxFlips)
	}
	b.flips, b.flipped = append(b.flips, key), b.flipped+1
}

// askers yields those whose requests for a key stand, whether or not they count.
func (b *Book) askers(key string) iter.Seq[Asker] {
	return func(yield func(Asker) bool) {
		for _, v := range b.votes[key] {
			if v.request.Until > b.now && !yield(v.asker()) {
				return
			}
		}
	}
}

func (b *Book) count(key string) (asking Count) {
	for _, v := range b.votes[key] {
		if v.counts(b.now) {
			asking.add(v.by.Signer)
		}
	}
	return asking
}

// Advance lets requests expire. It forgets none, so a clock that was wrong costs nothing once it is right.
func (b *Book) Advance(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.now
	if b.now = now.Unix(); before <= b.now && b.now < b.nextExpiry {
		return
	}
	b.nextExpiry = math.MaxInt64
	for _, h := range b.pleas {
		for _, r := range h.Requests {
			if live := r.Until > b.now; live != (r.Until > before) {
				b.judge(r)
			} else if live {
				b.nextExpiry = min(b.nextExpiry, r.Until)
			}
		}
	}
}

// SetVoices follows a change of roster. It drops the pleas of those who are no longer heard.
func (b *Book) SetVoices(v *Voices) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.voices = v
	b.changes.Add(1)
	var dropped []*held
	for s, h := range b.pleas {
		if h.counts = v.heard[s]; v.Check(h.Plea) != nil {
			h.counts, dropped = false, append(dropped, h)
			delete(b.pleas, s)
		}
	}
	for _, h := range dropped {
		b.strike(h)
		b.retire(h.Plea)
	}
	for key := range b.votes {
		b.judgeKey(key)
	}
}

// Flips returns the keys that have become cleared, or ceased to be, since a cursor; and the next cursor.
// It is not ok if that one is too old, or was never given.
func (b *Book) Flips(cursor uint64) (keys []string, next uint64, ok bool) {
	if b == nil {
		return nil, 0, true
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	if cursor > b.flipped || b.flipped-cursor > uint64(len(b.flips)) {
		return nil, b.flipped, false
	}
	since := b.flips[uint64(len(b.flips))-(b.flipped-cursor):]
	return slices.Compact(slices.Sorted(slices.Values(since))), b.flipped, true
}

// InForce returns the keys that are cleared, in order.
func (b *Book) InForce() []string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Sorted(maps.Keys(b.cleared))
}
