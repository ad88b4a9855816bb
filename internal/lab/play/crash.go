package play

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// crash is one round of the audit of saved reports: whom it kills, and for which reports.
type crash struct {
	reports []saved
	senders []int // stay down
	members []int // come back
}

func (c crash) crashed(peer int) bool {
	return slices.Contains(c.senders, peer) || slices.Contains(c.members, peer)
}

// planCrash takes as many reports as can share a crash. Each loses its sender
// and a third of its committee, and no more through the others. A tenth of the
// network is the most that crashes for reports beyond the first, so that paths
// and juries survive.
func (p *player) planCrash(candidates []saved, wipe bool) crash {
	var c crash
	for _, s := range candidates {
		members := p.victims(s.answer.Body, s.peer, wipe)
		down := len(c.senders) + len(c.members) + 1 + len(members)
		if down >= len(p.team.honest) || len(c.reports) > 0 && (down > p.head.Nodes/10 || c.touches(s)) {
			continue
		}
		c.reports = append(c.reports, s)
		c.senders = append(c.senders, s.peer)
		c.members = append(c.members, members...)
	}
	return c
}

// touches says whether a report shares a sender or a member with those in the crash.
func (c crash) touches(s saved) bool {
	involved := func(s saved) []int { return append([]int{s.peer}, s.answer.Body.Committee...) }
	return slices.ContainsFunc(c.reports, func(other saved) bool {
		return slices.ContainsFunc(involved(other), func(peer int) bool { return slices.Contains(involved(s), peer) })
	})
}

// wholeCommittees returns every honest member of the reports' committees, but for the senders.
func (p *player) wholeCommittees(c crash) []int {
	return slices.DeleteFunc(slices.Clone(p.team.honest), func(peer int) bool {
		seated := func(s saved) bool { return slices.Contains(s.answer.Body.Committee, peer) }
		return slices.Contains(c.senders, peer) || !slices.ContainsFunc(c.reports, seated)
	})
}

// victims picks a third of a committee: honest members that gave receipts, and
// then other honest ones. When disks are wiped, one that gave a receipt is
// spared, as no report can outlive every copy of it.
func (p *player) victims(r history.ReportBody, sender int, wipe bool) []int {
	var signers, others []int
	for _, member := range r.Committee {
		if member == sender || !slices.Contains(p.team.honest, member) {
			continue
		}
		if slices.ContainsFunc(r.Receipts, func(x history.Receipt) bool { return x.Member == member }) {
			signers = append(signers, member)
		} else {
			others = append(others, member)
		}
	}
	if wipe && len(signers) > 0 {
		signers = signers[1:]
	} else if wipe {
		return nil
	}
	all := append(signers, others...)
	return all[:min(len(all), len(r.Committee)/3)]
}
