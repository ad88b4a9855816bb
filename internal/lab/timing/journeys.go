// Package timing says where the time of a run went. It judges nothing.
//
// An item's clock starts where its time to flag does. What happened sooner counts as 0: a proof takes fewer holders than promise 1.
package timing

import (
	"encoding/hex"
	"maps"
	"math"
	"runtime"
	"slices"

	"github.com/samber/lo"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/node/stopwatch"
)

type phase int

const (
	posted phase = iota
	onDisk
	gathered
	proved
	atJury
	proposed
	certified
	scored
	listed
	phases
)

var phaseNames = [phases]string{
	"posted by the lab", "on the holder's disk", "at the committee", "proof sent", "proof at the jury", "proposed", "certified", "scored", "listed",
}

var phaseOf = map[stopwatch.Stage]phase{
	stopwatch.Gathered: gathered, stopwatch.Proved: proved, stopwatch.AtJury: atJury, stopwatch.Proposed: proposed, stopwatch.Certified: certified,
}

// A journey is when the honest peers that have a part in each phase first finished it, for one popular item.
type journey struct {
	check.Flag
	buried bool
	// holders were offered it by From.
	holders map[int]bool
	done    [phases][]history.Time // ascending
}

// by returns when so many per cent of a phase's peers had finished it, and false if none did.
func (j *journey) by(p phase, percent int) (history.Time, bool) {
	return rank(j.done[p], percent), len(j.done[p]) > 0
}

// percentile sorts values. The 0th is the least.
func percentile(values []history.Time, percent int) history.Time {
	slices.Sort(values)
	return rank(values, percent)
}

func rank(ascending []history.Time, percent int) history.Time {
	if len(ascending) == 0 {
		return 0
	}
	return ascending[max(0, (len(ascending)*percent+99)/100-1)]
}

const never = history.Time(math.MaxInt64)

// A worker is an honest peer, with all that the history has of it.
type worker struct {
	peer, machine    int
	stopwatches      [][]byte
	posts            []*history.Post
	lists, certified []*history.List

	// took has when it finished each phase of each journey, or never.
	took  [][phases]history.Time
	spent []stopwatch.Record
}

// A survey follows the items that stopwatches follow, and that are timed with the rest.
type survey struct {
	*history.History
	journeys []*journey
	workers  []*worker
	// These have an item's place among the journeys, or -1.
	byItem, byEntry []int32
	byFingerprint   map[string]int32
}

// follow reads each peer's records by themselves, side by side: a large run has a hundred million entries in its lists.
func follow(h *history.History, flags []check.Flag) *survey {
	s := &survey{History: h, byItem: slices.Repeat([]int32{-1}, len(h.Items)), byFingerprint: map[string]int32{}}
	for _, f := range flags {
		name := h.Items[f.Item].Fingerprint
		if fingerprint, _ := hex.DecodeString(name); !f.Apart && len(fingerprint) > 0 && stopwatch.Follows(fingerprint) {
			s.byItem[f.Item], s.byFingerprint[name] = int32(len(s.journeys)), int32(len(s.journeys))
			s.journeys = append(s.journeys, &journey{Flag: f, holders: map[int]bool{}})
		}
	}
	s.byEntry = lo.Map(h.Entries, func(e history.Entry, _ int) int32 { return s.byItem[e.Item] })
	for _, a := range h.Attacks {
		if i, followed := s.byFingerprint[a.Item.Fingerprint]; followed {
			s.journeys[i].buried = true
		}
	}
	for _, o := range h.Offers {
		if i := s.byItem[o.Item]; i >= 0 && o.At <= s.journeys[i].From {
			for _, peer := range o.To {
				s.journeys[i].holders[peer] = true
			}
		}
	}
	s.findWorkers()
	sideBySide(len(s.workers), func(i int) { s.read(s.workers[i]) })
	sideBySide(len(s.journeys), s.gather)
	return s
}

func sideBySide(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	_ = group.Wait() // None fails.
}

func (s *survey) findWorkers() {
	all := map[int]*worker{}
	of := func(peer int) *worker {
		if all[peer] == nil {
			all[peer] = &worker{peer: peer}
		}
		return all[peer]
	}
	for _, t := range s.Timings {
		w := of(t.Peer)
		w.machine, w.stopwatches = t.Machine, append(w.stopwatches, t.File)
	}
	for i, p := range s.Posts {
		of(p.Peer).posts = append(of(p.Peer).posts, &s.Posts[i])
	}
	for i, l := range s.Lists {
		of(l.Peer).lists = append(of(l.Peer).lists, &s.Lists[i])
	}
	for i, l := range s.Certified {
		of(l.Peer).certified = append(of(l.Peer).certified, &s.Certified[i])
	}
	for _, liar := range s.Header.Liars {
		delete(all, liar)
	}
	s.workers = slices.SortedFunc(maps.Values(all), func(a, b *worker) int { return a.peer - b.peer })
}

// read takes a peer that never showed an item to have done so when the watch ended.
func (s *survey) read(w *worker) {
	var none [phases]history.Time
	for p := range none {
		none[p] = never
	}
	w.took = slices.Repeat([][phases]history.Time{none}, len(s.journeys))
	note := func(i int32, p phase, at history.Time) {
		if i >= 0 && (p > onDisk || s.journeys[i].holders[w.peer]) {
			w.took[i][p] = min(w.took[i][p], max(0, at-s.journeys[i].From))
		}
	}
	for _, p := range w.posts {
		for _, item := range p.Accepted {
			note(s.byItem[item], posted, p.Sent)
			note(s.byItem[item], onDisk, p.Received)
		}
	}
	for _, r := range lo.FlatMap(w.stopwatches, func(file []byte, _ int) []stopwatch.Record { return stopwatch.Read(file) }) {
		if i, followed := s.byFingerprint[r.Fingerprint]; followed {
			note(i, phaseOf[r.Stage], r.At.Sub(s.Header.Zero))
		} else if r.Spent != nil {
			w.spent = append(w.spent, r)
		}
	}
	for _, l := range w.certified {
		for _, e := range l.Entries {
			note(s.byEntry[e], scored, l.Received)
		}
	}
	for _, l := range w.lists {
		for _, e := range l.Entries {
			if i := s.byEntry[e]; i >= 0 && s.Entries[e].Count > 0 {
				note(i, scored, l.Received)
				note(i, listed, l.Received)
			}
		}
	}
	if slices.ContainsFunc(w.lists, func(l *history.List) bool { return l.Received < s.Watched }) {
		for i := range int32(len(s.journeys)) {
			note(i, scored, s.Watched)
			note(i, listed, s.Watched)
		}
	}
}

// gather gives a journey its peers' times.
func (s *survey) gather(i int) {
	j := s.journeys[i]
	for _, w := range s.workers {
		for p, took := range w.took[i] {
			if took != never {
				j.done[p] = append(j.done[p], took)
			}
		}
	}
	for _, times := range j.done {
		slices.Sort(times)
	}
}
