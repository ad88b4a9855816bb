package remember

// After an epoch without heads, the next has no parent, and no hash leads to the summaries before it. Nor will an old
// head's certificate do: its roster may be gone, and its keys anyone's. So there a node goes by the members' word.

import (
	"context"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/rules"
)

const (
	// Drawn is how many members are asked. While a third of the roster lie, most of them do under once in a million.
	Drawn = 199

	askedAtOnce = 8
	// pollKiB is shared out among their pages.
	pollKiB = 2 << 10
	// maxRumours bounds the undecided hashes that are kept. One break's pages have under a fifth of that.
	maxRumours = 1 << 20
)

// enoughOf returns how many of the drawn members are more than can be lying.
func enoughOf(peers int) int { return min(peers/3, Drawn/2) + 1 }

// hearsay is what a node has been told of the times behind breaks, or of loose notes.
type hearsay struct {
	// blind says that the members who went unheard could have made it believe notes that nobody has given.
	blind bool
	// rumours has the hashes that some members gave, and that the unheard could yet decide.
	rumours []uint64

	// polled has those of drawn members that have answered every query so far. A silent one costs its patience only once.
	polled        []Ask
	drawn, enough int
	// said is what those have said of themselves, in their last pages.
	said words
}

// vouched says that an honest member which lacks nothing has answered. So all that was listed has been named.
func (h *hearsay) vouched() bool { return h.said.whole >= h.enough }

// blinded says whether so many unheard members could have a listing that nobody has named.
func (h *hearsay) blinded(unheard int) bool { return unheard >= h.enough && !h.vouched() }

// forgetful returns how many of those who answered may have had a note, and lost it. Unless others vouch, they deny no more than the unheard do.
func (h *hearsay) forgetful() int {
	if h.vouched() {
		return 0
	}
	return h.said.forgot
}

// draw has members to poll, and returns the size of their pages.
func (h *hearsay) draw(net Network) (kiB uint8) {
	if h.polled == nil {
		members, peers := net.Draw()
		h.polled, h.drawn, h.enough = members, len(members), enoughOf(peers)
	}
	return uint8(min(maxPageKiB, pollKiB/max(1, h.drawn)))
}

// hear says whether half of the drawn members have answered. If not, the next draw is a new one.
func (h *hearsay) hear(ctx context.Context, net Network, q query, take func(page)) bool {
	h.said = words{}
	h.polled, _ = net.canvass(ctx, h.polled, askedAtOnce, q, func(p page) bool {
		h.said.add(p.word)
		take(p)
		return false
	})
	if 2*len(h.polled) < h.drawn {
		h.polled = nil
		return false
	}
	return true
}

// lookBehind asks the members for their last summaries before one, and wants those that enough of them give, and the node's own.
// It says whether half have answered. To keep all mail stale, liars must so silence as many as would stop the network.
func (w *walk) lookBehind(ctx context.Context, ref rules.Ref) bool {
	q := query{From: rules.Ref{TimeMS: ref.TimeMS}, KiB: w.draw(w.net)}
	givers, told := map[rules.Ref]int{}, map[rules.Ref][]byte{}
	heard := w.hear(ctx, w.net, q, func(p page) {
		room := int(q.KiB) << 10
		for _, given := range newestFirst(p.summaries) {
			if packed := p.summaries[given]; room >= 0 && given.TimeMS < ref.TimeMS {
				givers[given], told[given], room = givers[given]+1, slices.Clone(packed), room-len(packed)
			}
		}
	})
	if !heard {
		return false
	}
	unheard := w.drawn - len(w.polled)
	packed, _ := w.store.Page(q.pack()) // Without its own, it only believes less.
	own, _ := readPage(packed)
	maps.DeleteFunc(own.summaries, w.store.mayBeForged)
	w.want(newestFirst(own.summaries)...)
	for given, count := range givers {
		if count >= w.enough {
			w.want(given)
		} else if count+unheard+w.forgetful() >= w.enough && w.needs(given) && own.summaries[given] == nil {
			w.doubt(told, given)
		}
	}
	w.blind = w.blind || w.blinded(unheard)
	slices.Sort(w.rumours)
	w.rumours = slices.Compact(w.rumours)
	return true
}

func (w *walk) doubt(told map[rules.Ref][]byte, given rules.Ref) {
	s, _ := rules.ReadSummary(told[given]) // It has been read before.
	w.blind = w.blind || !w.vouched() && slices.ContainsFunc(s.Earlier, func(r rules.Ref) bool { return w.needs(r) && told[r] == nil })
	for _, n := range s.Notes[:min(len(s.Notes), maxRumours-len(w.rumours))] {
		w.rumours = append(w.rumours, n.Hash)
	}
}
