package check

// This file is what a counting window of more than one epoch adds to promises 1 and 3.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// windowEpochs is in how many epochs after its own a delivery counts.
func (r *run) windowEpochs() int { return max(r.Header.Window, r.Header.Hold-1) }

func (r *run) hasWindow() bool { return r.Header.Window >= r.Header.Hold }

// together is the longest time between two deliveries that surely count together.
func (r *run) together() Time { return Time(max(1, r.Header.Window)) * r.Header.Epoch }

// findErasures returns the times at which most honest members lost their disks within two epochs. No report need outlast that.
func (r *run) findErasures() (found spans) {
	for _, p := range r.honest {
		for _, wipe := range r.reach.wipes[p] {
			during, honest := Span{wipe.From, r.deadline(wipe.To)}, r.eraAt(wipe.From).honest
			intact := slices.DeleteFunc(slices.Clone(honest), func(q int) bool { return r.reach.wipes[q].touches(during.From, during.To) })
			if 2*len(intact) < len(honest) {
				found = append(found, during)
			}
		}
	}
	return found.merged()
}

// stillCounts reports whether an earlier taking is in H at t, whatever has since become of its holder and its committee.
// That is so if it would have been in H when it came.
func (r *run) stillCounts(item history.ItemID, a history.Answer, t Time) bool {
	return r.hasWindow() && a.Received <= t && t <= a.Sent+r.together() &&
		r.clear(r.reach.unchecked, a.Received) && r.stays(item, a, a.Received) && !r.erasures.touches(a.Sent, r.deadline(t))
}

// countsIn reports whether a saved report counts in an epoch that is later than its own.
func (r *run) countsIn(rep history.Report, epoch uint64) bool {
	dated := rep.Body.ReportEpoch
	return r.hasWindow() && dated < epoch && epoch <= dated+uint64(r.windowEpochs())
}

// heirs returns the honest members of a tally's committee that owe it a saved report, though they never signed
// for it, or have lost their disks. All do, from when an honest signer has had three epochs to pass it on.
func (r *run) heirs(rep history.Report, t history.Tally) []int {
	from, to := r.endOf(rep.Body.ReportEpoch)-r.Header.Epoch-clockBound, rep.Received+keptEpochs*r.Header.Epoch
	passedOn := slices.ContainsFunc(rep.Body.Receipts, func(rc history.Receipt) bool {
		return slices.Contains(r.honest, rc.Member) && !r.reach.out[rc.Member].touches(rep.Received, to) && !r.reach.wipes[rc.Member].touches(from, to)
	})
	if !r.hasWindow() || to > t.Sent || !passedOn || r.reach.unchecked.touches(rep.Received, to) || r.erasures.touches(from, t.Received) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Body.Committee), func(p int) bool {
		return !slices.Contains(r.honest, p) || !r.caughtUp(p, t.Sent, t.Received)
	})
}
