package role

import (
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Output is what a role's tick gives.
type Output struct {
	Messages []wire.Message
	// Grown has the items that may have enough holders for a proof.
	Grown []Growth
	// Certified has the updates and heads that the role has made.
	Certified []rules.VerifiedUpdate
	Liars     []Offence
	// Relink says that it needs other links than before.
	Relink bool
}

// Growth is an item that has gained a report with a date in an epoch.
type Growth struct {
	Item  evidence.Item
	Epoch uint64
	// Holder is that of the report.
	Holder roster.ID
	// Unsaved says that its holder has only now asked for a receipt, so that no listing is likely to have had it.
	Unsaved bool
}

// An Offence is a kind of message from a neighbour. For the kinds that peers carry without
// checking them, it has the origin too: the liar may be anywhere on the path.
type Offence struct {
	Link, Origin roster.ID
	Path         uint16 // of reports
	Kind         wire.Kind
	// Carried tells what came from peer 0 from what has no origin.
	Carried bool
}

// Forged returns the offence of a routed message with a false report. Anybody can begin a detour, so those count apart from their paths.
func Forged(link roster.ID, m wire.Message) Offence {
	o := Offence{Kind: m.Kind, Link: link, Carried: true, Origin: m.Origin, Path: uint16(m.Path)}
	if m.Detoured {
		o.Path = ^o.Path
	}
	return o
}

// Send adds messages.
func (o *Output) Send(messages ...wire.Message) { o.Messages = append(o.Messages, messages...) }

// Flush returns what has been gathered, and begins anew.
func (o *Output) Flush() Output {
	out := *o
	*o = Output{}
	return out
}
