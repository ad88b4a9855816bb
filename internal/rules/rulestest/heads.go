package rulestest

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// Head returns a head of some kind, as the first rank would propose it at a time.
func (n *Network) Head(kind int, at time.Time, names ...rules.Name) rules.Proposal {
	head := n.Proposal(at)
	head.Jury, head.Proposer, head.Names = kind, n.Witnesses(head.Epoch).Jurors[0], names
	return head
}

// HeadVotes returns the votes of some sound witnesses, and of some unsound ones.
func (n *Network) HeadVotes(head rules.Proposal, sound, unsound []roster.ID) rules.Votes {
	witnesses, digest := n.Witnesses(head.Epoch), head.Digest()
	var votes []rules.Votes
	for i, id := range slices.Concat(sound, unsound) {
		votes = append(votes, n.VoteFor(witnesses, digest, id, n.Key(id), i < len(sound)))
	}
	return n.AddVotes(votes...)
}

// Signers returns the jury of a proposal, or the witnesses if it is a head.
func (n *Network) Signers(p rules.Proposal) *rules.Jury {
	return rules.NewPanels(n.Version).Of(p.Epoch, p.Jury)
}
