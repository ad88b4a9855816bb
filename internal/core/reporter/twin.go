package reporter

// A first try takes the same paths to the home and to its twin, and most of those begin with the same mate.
// That mate makes the twin's copy, so the report crosses the link to it once.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// TwinsCopies returns the Copies that a peer owes for a message of reports that it carries.
func TwinsCopies(seat role.Seat, carried wire.Message, reports []evidence.Report) (out []wire.Message) {
	if carried.Kind != wire.Reports || !seat.Router.IsMate(carried.Origin) {
		return nil
	}
	for _, r := range reports {
		assigned := seat.Rules.Assign(r.Item)
		if assigned.Choices() == 1 || assigned.Home != seat.Rules.Layout.PlaceOf(carried.To).Committee || assigned.Committee(1) == seat.Committee() {
			continue
		}
		member := seat.Rules.Layout.At(assigned.Committee(1), carried.Path)
		at := slices.IndexFunc(out, func(m wire.Message) bool { return m.To == member })
		if at < 0 {
			copies := wire.Message{Kind: wire.Copies, Period: carried.Period, Lazy: true}
			at, out = len(out), append(out, copies.Along(carried.Path, carried.Origin, member))
		}
		out[at].Body = r.Pack(slices.Grow(out[at].Body, len(carried.Body)/len(reports)))
	}
	return out
}

// copyToTwin ends a first try, which has gone to the home in some kind of message.
func (r *Reporter) copyToTwin(kind wire.Kind, packed []byte, a *attempt) {
	r.onPaths(r.usualPaths(), a.firstPath, func(path int) bool {
		w, tried := along(a.assigned.Committee(atTwin), path), kind == wire.Reports && a.took(path, r.seat.Rules.Layout.Paths())
		if tried && r.endOf(along(r.seat.Committee(), path)) != r.seat.Self && r.isFar(along(a.assigned.Home, path)) && r.isFar(w) {
			return r.open(r.envelope(wire.Copies, a.book.epoch, w))
		}
		return r.post(wire.Copies, a.book.epoch, w, packed)
	})
}
