package change

// The authorities agree on the very draft that they sign, and not only on the ballots. Two releases
// may make different drafts of the same ballots, and an authority can draw for only one.

import (
	"bytes"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// separator is in no Bundle.
const separator = "\n"

// Propose returns a Bundle with the draft that it makes, and its outcome.
func (b *Base) Propose(bundle []byte) (proposal []byte, outcome *Outcome, err error) {
	if outcome, err = b.Count(bundle); err != nil {
		return nil, nil, err
	}
	return slices.Concat(bundle, []byte(separator), outcome.Draft.Difference(b.Roster)), outcome, nil
}

// Review returns the outcome of a proposal, if that has the draft which this program makes of its ballots.
func (b *Base) Review(proposal []byte) (*Outcome, error) {
	bundle, _, _ := bytes.Cut(proposal, []byte(separator))
	own, outcome, err := b.Propose(bundle)
	if err == nil && !bytes.Equal(own, proposal) {
		return nil, fmt.Errorf("the draft of version %d does not follow from its ballots", outcome.Draft.Version)
	}
	return outcome, err
}

// Adopt returns the outcome of a proposal that a quorum have decided on, with their draft.
// One that an earlier release has stored has only ballots, and drawnFor tells which draft that made of them.
func (b *Base) Adopt(proposal []byte, drawnFor func(*roster.Roster) bool) (*Outcome, error) {
	bundle, draft, hasDraft := bytes.Cut(proposal, []byte(separator))
	if !hasDraft {
		return b.countAsEarlier(bundle, drawnFor)
	}
	outcome, err := b.Count(bundle)
	if err == nil {
		outcome.Draft, err = b.Roster.Apply(draft)
	}
	if err != nil {
		return nil, err
	}
	return outcome, nil
}
