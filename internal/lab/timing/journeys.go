// Package timing says where the time of a run went. It judges nothing.
//
// An item's clock starts where its time to flag does. What happened sooner counts as 0: a proof takes fewer holders than promise 1.
package timing

import (
	"encoding/hex"
	"maps"
	"slices"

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

// A journey is when each honest peer that has a part in a phase first finished it, for one popular item.
type journey struct {
	check.Flag
	buried bool
	// holders were offered it by From.
	holders map[int]bool
	done    [phases]map[int]history.Time
}

func (j *journey) note(p phase, peer int, at history.Time) {
	if j == nil || p <= onDisk && !j.holders[peer] {
		return
	}
	if j.done[p] == nil {
		j.done[p] = map[int]history.Time{}
	}
	took := max(0, at-j.From)
	if earlier, found := j.done[p][peer]; !found || took < earlier {
		j.done[p][peer] = took
	}
}

// by returns when so many per cent of a phase's peers had finished it, and false if none did.
func (j *journey) by(p phase, percent int) (history.Time, bool) {
	return percentile(slices.Collect(maps.Values(j.done[p])), percent), len(j.done[p]) > 0
}

// percentile sorts values. The 0th is the least.
func percentile(values []history.Time, percent int) history.Time {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(0, (len(values)*percent+99)/100-1)]
}

// follow returns the journeys of the items that stopwatches follow, and that are timed with the rest.
func follow(h *history.History, flags []check.Flag) (all []*journey) {
	byID, byFingerprint := make([]*journey, len(h.Items)), map[string]*journey{}
	for _, f := range flags {
		name := h.Items[f.Item].Fingerprint
		if fingerprint, _ := hex.DecodeString(name); !f.Apart && len(fingerprint) > 0 && stopwatch.Follows(fingerprint) {
			j := &journey{Flag: f, holders: map[int]bool{}}
			all, byID[f.Item], byFingerprint[name] = append(all, j), j, j
		}
	}
	for _, a := range h.Attacks {
		if j := byFingerprint[a.Item.Fingerprint]; j != nil {
			j.buried = true
		}
	}
	followMail(h, byID)
	followLists(h, byID)
	for _, t := range honestTimings(h) {
		for _, r := range stopwatch.Read(t.File) {
			byFingerprint[r.Fingerprint].note(phaseOf[r.Stage], t.Peer, r.At.Sub(h.Header.Zero))
		}
	}
	return all
}

func honestTimings(h *history.History) []history.Timing {
	return slices.DeleteFunc(slices.Clone(h.Timings), func(t history.Timing) bool { return slices.Contains(h.Header.Liars, t.Peer) })
}

func followMail(h *history.History, byID []*journey) {
	for _, o := range h.Offers {
		if j := byID[o.Item]; j != nil && o.At <= j.From {
			for _, peer := range o.To {
				j.holders[peer] = !slices.Contains(h.Header.Liars, peer)
			}
		}
	}
	for _, p := range h.Posts {
		for _, item := range p.Accepted {
			byID[item].note(posted, p.Peer, p.Sent)
			byID[item].note(onDisk, p.Peer, p.Received)
		}
	}
}

// followLists takes a peer that never showed an item to have done so when the watch ended.
func followLists(h *history.History, byID []*journey) {
	watched := map[int]bool{}
	for _, l := range h.Certified {
		for _, e := range l.Entries {
			byID[h.Entries[e].Item].note(scored, l.Peer, l.Received)
		}
	}
	for _, l := range h.Lists {
		if l.Received < h.Watched {
			watched[l.Peer] = true
		}
		for _, id := range l.Entries {
			if e := h.Entries[id]; e.Count > 0 {
				byID[e.Item].note(scored, l.Peer, l.Received)
				byID[e.Item].note(listed, l.Peer, l.Received)
			}
		}
	}
	for _, j := range byID {
		if j == nil {
			continue
		}
		for peer := range watched {
			j.note(scored, peer, h.Watched)
			j.note(listed, peer, h.Watched)
		}
	}
}
