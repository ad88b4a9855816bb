package remember

// Nothing proves a loose note. So a node that was away asks members at random for theirs, and believes one that more of them give than can be lying.

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/rules"
)

const (
	// pageBlocks of the files are read for one page, however many notes they give.
	pageBlocks = 64
	// maxUnbelieved is for how many notes a poll goes at the pace of members who could all be lying.
	maxUnbelieved = 1 << 16
)

var errIncomplete = errors.New("some past listings cannot be given now")

// looseQuery asks for the loose notes of a time or later, from a hash on.
func looseQuery(since time.Time, from uint64, kiB uint8) query {
	q := query{From: rules.Ref{TimeMS: since.UnixMilli()}, Loose: true, KiB: kiB}
	binary.BigEndian.PutUint64(q.From.Digest[:], from)
	return q
}

func (q query) firstHash() uint64 { return binary.BigEndian.Uint64(q.From.Digest[:]) }

// room is how many notes a page may have.
func (q query) room() int { return min(max(1, int(q.KiB)<<10/noteBytes), pageBlocks*blockNotes) }

// pageOfLoose gives all notes while the store cannot tell which of them its head leads to.
func (s *Store) pageOfLoose(q query) ([]byte, error) {
	since, from := max(seconds(time.UnixMilli(q.From.TimeMS)), oldestKept()), q.firstHash()
	var past []rules.Ref
	if net := s.net.Load(); net != nil {
		past = net.Past()
	}
	moved, all, found := past != nil && s.moveTo(past, time.Now(), false), always, map[uint64]uint32{}
	take := func(n note, within span) {
		if n.hash >= from && n.at >= since && within.has(n.at) {
			found[n.hash] = max(found[n.hash], n.at)
		}
	}
	s.loose.mu.Lock()
	if moved {
		all = s.loose.all
	}
	for hash, at := range s.loose.notes {
		take(note{hash, at}, always)
	}
	s.loose.mu.Unlock()
	s.mu.RLock()
	incomplete := !s.loaded || s.closed || s.unlisted || len(s.held) > 0 || s.overflowed || s.unreadSince(time.Unix(int64(since), 0))
	for hash, at := range s.pending {
		take(note{hash, at}, all)
	}
	generations := slices.DeleteFunc(slices.Clone(s.generations), func(g *generation) bool {
		return g.file == nil || min(g.newest, all.until) < max(since, all.from)
	})
	s.mu.RUnlock()
	if incomplete {
		return nil, errIncomplete
	}
	last, err := scan(generations, from, pageBlocks, func(n note) { take(n, all) })
	if err != nil {
		return nil, err
	}
	notes := sortedNotes(found)
	if room := q.room(); len(notes) > room {
		last = min(last, notes[room].hash-1)
	}
	page := binary.BigEndian.AppendUint64([]byte{loosePage}, last+1)
	for _, n := range notes {
		if n.hash <= last {
			page = n.appendTo(page)
		}
	}
	return page, nil
}

// poll goes once through the hashes, and notes the loose notes since some time that enough members give. It says whether it came to the end.
// A member that fails is not asked again, until under half are left and others are drawn.
// It notes nothing before walked is closed, so that a note which has a certificate comes with it.
func (s *Store) poll(ctx context.Context, net Network, since time.Time, walked <-chan struct{}) (h hearsay, ended bool) {
	pace, credit, began := newPace(fetchBytesPerSecond), maxUnbelieved, time.Now()
	net.Draw = impatient(net.Draw)
	for from := uint64(0); ctx.Err() == nil && len(h.rumours) <= maxRumours; {
		var pages []page
		q := looseQuery(since, from, h.draw(net))
		heard := h.hear(ctx, net, q, func(p page) {
			pages = append(pages, page{notes: slices.Clone(p.notes[:min(len(p.notes), q.room())]), last: max(from, p.last)})
			if net.Tempo != nil { // After a long stall all nodes poll at once, and could keep their machines full.
				pace.SetLimit(rate.Limit(fetchBytesPerSecond / max(1, net.Tempo())))
			}
			_ = pace.WaitN(ctx, min(p.bytes, int(q.KiB)<<10)) // The loop sees to ctx.
		})
		if !heard {
			if !retrySoon(ctx, began) {
				sleep(ctx, quickRetry/2)
			}
			continue
		}
		pacers := h.enough
		if credit > 0 { // What so many give, the unheard could decide.
			pacers -= h.drawn - len(pages) + h.forgetful()
		}
		notes, last := h.agreed(pages, from, pacers)
		credit += 2*len(notes) - q.room()
		<-walked
		for s.crowded() && sleep(ctx, pollEvery) { // Follow makes room.
		}
		for _, n := range notes {
			s.loose.add(n)
			s.note(n)
		}
		if from = last + 1; from == 0 {
			return h, ctx.Err() == nil
		}
	}
	return h, false
}

// impatient gives each drawn member patience for all its pages together, and a hurry for each, since a round waits for the slowest.
// A page that reaches the last hash stands for all later ones, so only members with many loose notes are asked often.
func impatient(draw func() ([]Ask, int)) func() ([]Ask, int) {
	return func() (limited []Ask, peers int) {
		members, peers := draw()
		for _, ask := range members {
			left, final := patience, []byte(nil)
			limited = append(limited, func(ctx context.Context, query []byte) ([]byte, error) {
				if final != nil {
					return final, nil
				}
				deadline := time.Now().Add(left)
				ctx, cancel := context.WithDeadline(ctx, deadline)
				defer cancel()
				page, err := ask(ctx, query)
				left = time.Until(deadline) + hurry
				if p, malformed := readPage(page); err == nil && malformed == nil && p.last == math.MaxUint64 && len(page) <= pollKiB<<10/Drawn {
					final = page
				}
				return page, err
			})
		}
		return limited, peers
	}
}

// agreed judges the hashes up to where so many pages have ended. A member is unheard beyond its page.
// Each note has the latest time that enough bear out, so liars can make it no later than it was.
func (h *hearsay) agreed(pages []page, from uint64, pacers int) (notes []note, last uint64) {
	ends := []uint64{math.MaxUint64}
	times := map[uint64][]uint32{}
	for _, p := range pages {
		ends = append(ends, p.last)
		given := map[uint64]bool{}
		for _, n := range p.notes {
			if n.hash >= from && n.hash <= p.last && !given[n.hash] {
				times[n.hash], given[n.hash] = append(times[n.hash], n.at), true
			}
		}
	}
	slices.Sort(ends)
	unheard := h.drawn - len(pages)
	last = ends[max(0, min(pacers, len(pages))-1)]
	short, _ := slices.BinarySearch(ends, last)
	h.blind = h.blind || h.blinded(unheard) || short > 0 && unheard+short >= h.enough
	for hash, given := range times {
		if hash > last {
			continue
		}
		if short, _ := slices.BinarySearch(ends, hash); len(given) >= h.enough {
			slices.Sort(given)
			notes = append(notes, note{hash, given[len(given)-h.enough]})
		} else if len(given)+unheard+short+h.forgetful() >= h.enough {
			h.rumours = append(h.rumours, hash)
		}
	}
	return notes, last
}
