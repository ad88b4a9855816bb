package change

import (
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// enactment is a draft, with what the changes so far have taken.
type enactment struct {
	*Base
	draft    *roster.Draft
	touched  map[sig.PublicKey]bool
	voteTook map[sig.VoteKey]bool
	gone     map[roster.ID]bool
}

// keepingMost puts the leaves off, if a version that admits peers would otherwise not keep most of its old members.
// Leavers and newcomers never link, so those who stay must hand the reports on.
func (b *Base) keepingMost(changes []Change) []Change {
	admits := slices.ContainsFunc(changes, func(c Change) bool { return c.Kind == Join || c.Kind == Return })
	if !admits || 2*lo.CountBy(changes, removes) < b.Roster.Len() {
		return changes
	}
	return slices.DeleteFunc(changes, func(c Change) bool { return c.Kind == Leave })
}

// writesOff says whether the version must be able to begin without those whom it removes. Members that have asked to
// leave still run, and hand over. But if they are half, and stop too soon, nobody is left whose drop could revive the network.
func (b *Base) writesOff(made []Change) bool {
	unasked := slices.ContainsFunc(made, func(c Change) bool { return c.Kind == Drop || c.Kind == Expel })
	return unasked || 2*lo.CountBy(made, removes) >= b.Roster.Len()
}

// enact makes each change that fits, and at most one for each peer. It fails if no sizes suit the result.
func (b *Base) enact(changes []Change) (*Outcome, error) {
	e := enactment{
		Base: b, draft: b.Roster.Next(b.Roster.FromEpoch + 1),
		touched: map[sig.PublicKey]bool{}, voteTook: map[sig.VoteKey]bool{}, gone: map[roster.ID]bool{},
	}
	var made []Change
	for _, c := range changes {
		if e.changeMembers(c) || e.changePolicy(c) {
			made = append(made, c)
		}
	}
	e.draft.LeaveAll(e.gone)
	e.draft.WritesOff = b.writesOff(made)
	resized, err := e.changeSizes(changes)
	if err != nil {
		return nil, err
	}
	records, last := record(e.draft.Version, e.draft.Records, Events(made))
	e.draft.Records = last
	r, err := e.draft.Roster()
	return &Outcome{Draft: r, Changes: append(made, resized...), Records: records}, err
}

func (e enactment) changeMembers(c Change) bool {
	id, enrolled := e.Find(c.Key)
	if c.Kind == Expel && !enrolled && !e.touched[c.Key] { // It was dropped, and may now never return.
		e.touched[c.Key] = true
		return true
	}
	if e.Check(c) != nil || e.touched[c.Key] {
		return false
	}
	if c.Card != nil {
		if e.touched[c.Card.Key] || e.voteTook[c.Card.VoteKey] {
			return false
		}
		e.touched[c.Card.Key], e.voteTook[c.Card.VoteKey] = true, true
	}
	e.touched[c.Key] = true
	switch c.Kind {
	case Join, Return:
		e.draft.Join(c.Key, c.Card.VoteKey, c.Card.Address)
	case Move:
		return e.draft.Move(id, c.Address) == nil
	case Rekey:
		return e.draft.Rekey(id, c.Card.Key, c.Card.VoteKey) == nil
	default:
		e.gone[id] = true
	}
	return true
}

func (e enactment) changePolicy(c Change) bool {
	policy, err := amend(e.draft.PolicyUnder(e.Genesis), c)
	if err == nil {
		e.draft.SetPolicy(e.Genesis, policy)
	}
	return err == nil
}

// changeSizes gives the draft its sizes, and returns the changes that made them differ from the version before.
// Thresholds come first, since the other sizes must suit them.
func (e enactment) changeSizes(changes []Change) (made []Change, err error) {
	s := e.sizing(e.draft.Len())
	for _, kind := range []Kind{SetThresholds, SetSize} {
		for _, c := range changes {
			if c.Kind != kind {
				continue
			}
			next, err := s.with(c)
			if err != nil {
				continue
			}
			if s = next; !e.Has(c) {
				made = append(made, c)
			}
		}
	}
	sizes, err := s.Sizes(s.peers)
	e.draft.Sizes = sizes.Keeping(s.peers, s.popular, s.rare)
	return made, err
}
