// Package witness is the role that makes heads, by which every peer knows that its list is whole.
//
// Witnesses propose in the order of their ranks, as jurors do. Where all peers are neighbours, a proposer asks each
// for its vote. Otherwise it asks some members of each committee, along paths, and those gather their mates' votes.
// So a head takes no link that a peer does not have anyway.
//
// Invariant: an honest witness signs a head only if it has synced all that the head covers, and the head covers all
// that it has long had. Its vote says whether it may have lost something that it signed for before.
package witness

import (
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// MaxBytes bounds the body of either kind of message.
const MaxBytes = 256 + 48*rules.MaxNames

// Witness is the role under one roster version.
type Witness struct {
	seat   role.Seat
	panels *rules.Panels
	book   feed.Book
	random *rand.Rand

	// closed says that the next version is due, and closedAt since when. It then signs no bare or firm head.
	closed   bool
	closedAt time.Duration
	// lastAt is when its version was last the latest.
	lastAt time.Duration
	// restedAt is when it was last cut off, or its version had not begun. Every rank's wait begins again then.
	restedAt time.Duration

	// hearings has the heads that it has been asked to vote for.
	hearings []*hearing
	rations  map[asker]*flow.Bucket
	// ballots has its own, and proposedAt, by kind, when it last proposed one.
	ballots    []*ballot
	proposedAt map[int]time.Duration
	out        role.Output
}

// New returns nil if the peer is no witness.
func New(seat role.Seat, panels *rules.Panels, book feed.Book, random *rand.Rand, now role.Moment) *Witness {
	if _, sits := panels.Witnesses(now.Epoch).Rank(seat.Self); !sits {
		return nil
	}
	w := &Witness{seat: seat, panels: panels, book: book, random: random, restedAt: now.Mono}
	w.rations, w.proposedAt = map[asker]*flow.Bucket{}, map[int]time.Duration{}
	return w
}

// Tick does what is due. heard says whether a neighbour, or the peer itself, is answering.
func (w *Witness) Tick(now role.Moment, heard func(roster.ID) bool) role.Output {
	v := w.seat.Rules
	if closed := len(v.Later) > 0 && now.Epoch >= v.Later[0].FromEpoch; closed != w.closed {
		w.closed, w.closedAt = closed, now.Mono
	}
	if len(v.Later) == 0 {
		w.lastAt = now.Mono
	}
	checks := max(1, now.Budget(params.TickVoteChecks))
	w.attend(now, heard, &checks)
	w.certify(now, &checks)
	inTouch := now.Connected || v.HalfHandOver(now.Epoch) // Half of the members hear too few to count as connected.
	if inTouch && w.sits(now.Epoch) && !now.Wall.Before(v.Genesis.Start) {
		w.propose(now)
	} else {
		w.restedAt = now.Mono
	}
	for _, b := range w.ballots {
		if now.Mono >= b.askAt && now.Mono < b.opened+params.HeadLife {
			w.ask(now, b, heard)
		}
	}
	return w.out.Flush()
}

// sits says whether the witness knows its version to have begun by an epoch. One whose successor has left the chain signs nothing.
func (w *Witness) sits(epoch uint64) bool {
	v, proved := w.seat.Rules, w.book.Succession.Proved()
	return v.Roster.FromEpoch <= epoch && (v.Roster.Version == proved || v.Roster.Version < proved && len(v.Later) > 0)
}

// wants says whether heads of some kind are of use now.
func (w *Witness) wants(now role.Moment, kind int) bool {
	v := w.seat.Rules
	switch kind {
	case rules.HandoverHead:
		return len(v.Later) > 0 && w.book.Succession.Proved() == v.Roster.Version
	case rules.ClosingHead:
		return w.closed && w.book.AwaitsClosing(v.Roster.Version+1, now.Epoch)
	}
	return !w.closed
}

// due returns from when a rank waits to propose a head of some kind. If that is of no use, the wait never begins.
//
// Only a certified head puts it off, so a liar gains nothing by keeping the votes for its own.
func (w *Witness) due(now role.Moment, rank, kind int) time.Duration {
	firm := max(w.last(now, rank, rules.FirmHead), w.restedAt-params.Idle*3/2) // After a cut all are stale, so the first few ranks go at once.
	switch {
	case !w.wants(now, kind):
		return now.Mono
	case kind == rules.HandoverHead:
		return max(w.lastAt, w.restedAt)
	case kind == rules.ClosingHead:
		return max(w.closedAt, w.restedAt)
	case kind == rules.FirmHead && w.place(now, rank) < params.Proposers: // To later ranks, bare heads show that it is not proposers that are lacking.
		return firm + params.Idle
	case now.Pressed: // The next firm head is more likely late than impossible, and a bare one would be as late.
		firm += min(w.ballotTime(now), params.Idle)
	}
	return max(firm+params.BareAfter, w.last(now, rank, rules.BareHead)+params.Idle)
}

// last returns when the last head of some kind was proposed. A later rank than its proposer's goes by when it came:
// on busy machines a ballot takes longer than a rank's wait, and each rank that joined in would add to their load.
func (w *Witness) last(now role.Moment, rank, kind int) time.Duration {
	h := w.book.Prompt(w.seat.Rules.Roster.Version, kind)
	if h == nil {
		return -params.Fresh
	}
	switch by, _ := h.Signers().Rank(h.Update().Proposer); {
	case by < rank && h.Signers().Epoch == now.Epoch:
		return h.Came
	case by > rank: // With a slow clock it would otherwise be beaten each time, and both would propose.
		return max(min(h.Made, h.Came-w.ballotTime(now)), h.Came-params.Idle)
	}
	return max(h.Made, h.Came-params.Idle) // Or several ranks would be overdue at once.
}

// place returns a rank's place in the queue. Where heads come from beyond the first twelve, the ranks from there on
// move up beside the second, or each head would again wait for all that are gone. Those keep their own places.
func (w *Witness) place(now role.Moment, rank int) int {
	place := rank
	for _, kind := range []int{rules.FirmHead, rules.BareHead} {
		h := w.book.Prompt(w.seat.Rules.Roster.Version, kind)
		if rank < params.Proposers || now.Mono > h.FreshUntil() || h.Signers().Epoch != now.Epoch {
			continue
		}
		if by, _ := h.Signers().Rank(h.Update().Proposer); params.Proposers <= by && by <= rank {
			place = min(place, rank-by+1)
		}
	}
	return place
}

// wait returns how much longer than the first a rank waits.
func (w *Witness) wait(now role.Moment, rank int) time.Duration {
	place := w.place(now, rank)
	if place == 0 {
		return 0
	}
	step := now.RoundTrip
	if !w.seat.Rules.Layout.Meshed() { // A proposal takes three hops to be heard.
		step *= 2
	}
	step = min(step, now.Stretch(params.HeadStep))
	return time.Duration(place+1)*step + time.Duration(place/params.Proposers)*params.Standby
}
