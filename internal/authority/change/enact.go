package change

import (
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
	n := e.draft.Len()
	e.draft.Sizes = roster.DefaultSizes(n, e.draft.Popular, e.draft.Rare)
	if e.draft.Sizes.Validate(n) != nil { // Thresholds that were chosen for another size must not stop the network.
		e.draft.Sizes = roster.DefaultSizes(n, 0, 0)
	}
	if err := e.draft.Sizes.Validate(n); err != nil {
		return nil, err
	}
	r, err := e.draft.Roster()
	return &Outcome{r, made}, err
}

func (e enactment) changeMembers(c Change) bool {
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
	switch id, _ := e.Find(c.Key); c.Kind {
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
	policy, err := Amend(e.draft.PolicyUnder(e.Genesis), c)
	if err == nil {
		e.draft.Policy = policy
	}
	return err == nil
}
