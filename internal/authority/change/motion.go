package change

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// IsMotion says whether c is of a kind that operators vote for.
func (c Change) IsMotion() bool {
	return !slices.Contains([]Kind{Join, Return, Leave, Move, Rekey, Drop}, c.Kind)
}

// Stands says whether a vote for c outlasts the version that grants it. Most sizes must be voted for again, to be kept.
func (c Change) Stands() bool {
	return c.Kind == SetSize && c.Size != "window" && c.Size != "daily_mail"
}

// CheckMotion reports why a change that an operator votes for would make no difference to this version, or no valid one.
func (b *Base) CheckMotion(c Change) error {
	switch c.Kind {
	case Expel:
		return b.Check(c)
	case SetThresholds, SetSize:
		_, err := b.sizing(b.Roster.Len()).with(c)
		if err == nil && !c.Stands() && b.Has(c) {
			err = errNoDifference(c)
		}
		return err
	default:
		_, err := amend(b.Policy, c)
		return err
	}
}

// StandingVotes returns the votes by which a later version would have this one's sizes.
func (b *Base) StandingVotes() (votes []Change) {
	s, held := b.sizing(b.Roster.Len()), b.Roster.Sizes
	for i, f := range held.Fields() { // Those that follow from others come after them.
		c := Change{Kind: SetSize, Size: f.Name, Number: *f.Value}
		if sizes, err := s.Sizes(s.peers); err != nil || *sizes.Fields()[i].Value == c.Number {
			continue
		}
		if next, err := s.with(c); err == nil {
			s, votes = next, append(votes, c)
		}
	}
	return votes
}

func errNoDifference(c Change) error { return fmt.Errorf("to %v would change nothing", c) }

// amend returns the policy that a change makes of p, unless it makes no difference or no valid policy.
func amend(p *genesis.Policy, c Change) (*genesis.Policy, error) {
	p = p.Clone()
	authority, source := slices.Index(p.Authorities, c.Key), slices.Index(p.Sources, c.Key)
	named := c.Key != sig.PublicKey{}
	switch least := agree.Quorum(len(p.Authorities)); {
	case c.Kind == AddAuthority && named && authority < 0:
		p.Authorities = append(p.Authorities, c.Key)
		p.Quorum = agree.Quorum(len(p.Authorities))
	case c.Kind == RemoveAuthority && authority >= 0:
		p.Authorities = slices.Delete(p.Authorities, authority, authority+1)
		p.Quorum = agree.Quorum(len(p.Authorities))
	case c.Kind == AddSource && named && source < 0:
		p.Sources = append(p.Sources, c.Key)
	case c.Kind == RetireSource && named && source >= 0:
		p.Sources[source] = sig.PublicKey{}
	case c.Kind == RaiseProtocol && !p.NamesTrust():
		return nil, errors.New("that would pass for a choice to trust anyone; first vote for the network's trust")
	case c.Kind == RaiseProtocol && c.Number > p.Protocol:
		p.Protocol = c.Number
	case c.Kind == SetQuorum && c.Number < least:
		return nil, fmt.Errorf("the quorum of %d authorities must be at least %d, or those who may lie could fork the roster", len(p.Authorities), least)
	case c.Kind == SetQuorum && c.Number != p.Quorum:
		p.Quorum = c.Number
	case c.Kind == SetSchemes && c.Schemes != strings.Join(p.Schemes, ","):
		p.Schemes = strings.Split(c.Schemes, ",")
	case c.Kind == SetTrust && c.Trust <= genesis.Anyone && (c.Trust != p.Trusted() || !p.NamesTrust()):
		p.TrustOnly(c.Trust)
	default:
		return nil, errNoDifference(c)
	}
	return p, p.Validate()
}

// sizing is what the sizes of the next version follow from.
type sizing struct {
	peers int
	roster.Choices
	popular, rare float64 // as chosen, even if they do not suit so many peers
	// window is that of the version before, as it fitted.
	window, epoch time.Duration
}

// sizing returns that of a version of so many peers, with this one's thresholds if they suit it.
func (b *Base) sizing(peers int) sizing {
	held := b.Roster.Sizes
	s := sizing{peers: peers, window: min(held.Window.Chosen(), held.LongestWindow(b.Roster.Len())), epoch: b.Genesis.Epoch}
	s.popular, s.rare = b.Roster.Thresholds()
	chosen := roster.Choices{Popular: s.popular, Rare: s.rare}
	if _, err := chosen.Sizes(peers); err == nil { // Thresholds that were chosen for another size must not stop the network.
		s.Choices = chosen
	}
	s.Choices = s.Following(b.Roster)
	if b.earlier != nil {
		return s.as(*b.earlier)
	}
	return s
}

// with returns s after a change, if the sizes are then valid.
func (s sizing) with(c Change) (sizing, error) {
	switch {
	case c.Kind == SetThresholds:
		s.Popular, s.Rare = c.thresholds()
		s.popular, s.rare = s.Popular, s.Rare
	case c.Size == "popular_ppm", c.Size == "rare_ppm":
		return s, fmt.Errorf("to change %s, vote for %s", c.Size, SetThresholds)
	default:
		s.Choices = s.Override(c.Size, c.Number)
	}
	sizes, err := s.Sizes(s.peers)
	if err != nil || !c.Stands() {
		return s, err
	}
	usual := s.Usual(s.peers)
	usual.Window = sizes.Window
	if fits := max(s.epoch, sizes.LongestWindow(s.peers)); fits < min(s.window, usual.LongestWindow(s.peers)) {
		return s, fmt.Errorf("the counting window would then not fit the members; if you mean it, first vote for `window %s`", roster.FormatWindow(fits))
	}
	return s, nil
}

// Has reports whether this version has the thresholds or the size that a change asks for.
func (b *Base) Has(c Change) bool {
	held := b.Roster.Sizes
	if c.Kind == SetThresholds {
		return roster.ThresholdsOf(c.thresholds()) == held.Thresholds(b.Roster.Len())
	}
	return slices.ContainsFunc(held.Fields(), func(f roster.SizeField) bool { return f.Name == c.Size && *f.Value == c.Number })
}
