package change

// Earlier releases stored a decision as ballots alone. An authority that has drawn for what they made
// of those may have signed it too, so after an upgrade in mid-vote that very draft must be finished.

import "tallyfold.org/tallyfold/internal/network/roster"

// earlierReleases has how 32c8f12 and 958722a chose sizes. They counted ballots alike.
var earlierReleases = []roster.Choices{
	{Narrow: true, Trial: true, LowRate: true},
	{Lean: true, Trial: true, LowRate: true},
}

// countAsEarlier returns the outcome whose draft has been drawn for, or else the last release's.
func (b *Base) countAsEarlier(bundle []byte, drawnFor func(*roster.Roster) bool) (*Outcome, error) {
	for _, release := range earlierReleases {
		if outcome, err := b.countAs(release, bundle); err == nil && drawnFor(outcome.Draft) {
			return outcome, nil
		}
	}
	return b.countAs(earlierReleases[0], bundle)
}

func (b *Base) countAs(release roster.Choices, bundle []byte) (*Outcome, error) {
	then := *b
	then.earlier = &release
	outcome, err := then.Count(bundle)
	if err != nil {
		return nil, err
	}
	draft := outcome.Draft.Amend()
	draft.Outgrown, draft.WritesOff = nil, false
	outcome.Draft, err = draft.Roster()
	return outcome, err
}

// as returns the sizing of an earlier release, in which any size could cut the window.
func (s sizing) as(release roster.Choices) sizing {
	release.Popular, release.Rare, release.Window = s.Popular, s.Rare, s.Window
	s.Choices, s.window = release, 0
	return s
}
