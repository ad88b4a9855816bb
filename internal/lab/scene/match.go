package scene

import (
	"bytes"
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A Matcher picks some of the messages that cross a link.
type Matcher interface {
	Matches(from, to roster.ID, m wire.Message) bool
}

// If makes a Matcher of any condition.
type If func(from, to roster.ID, m wire.Message) bool

// Matches calls the condition.
func (f If) Matches(from, to roster.ID, m wire.Message) bool { return f(from, to, m) }

// From picks what some peers put on their links, whether it is their own or they carry it.
func From(ids ...roster.ID) If {
	return func(from, _ roster.ID, _ wire.Message) bool { return slices.Contains(ids, from) }
}

// To picks what their links bring to some peers, to keep or to carry.
func To(ids ...roster.ID) If {
	return func(_, to roster.ID, _ wire.Message) bool { return slices.Contains(ids, to) }
}

// Across picks what passes between some peers and the rest, either way.
func Across(side ...roster.ID) If {
	return func(from, to roster.ID, _ wire.Message) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}
}

// By picks, on every link of its path, what some peers have started on one.
func By(origins ...roster.ID) If {
	return func(_, _ roster.ID, m wire.Message) bool { return m.Routed && slices.Contains(origins, m.Origin) }
}

// For picks, on every link of its path, what is on its way to some peers.
func For(ends ...roster.ID) If {
	return func(_, _ roster.ID, m wire.Message) bool { return m.Routed && slices.Contains(ends, m.To) }
}

// Under picks what belongs to one roster version.
func Under(version uint64) If {
	return func(_, _ roster.ID, m wire.Message) bool { return m.Version == version }
}

// Naming picks what has an item in it.
func Naming(item evidence.Item) If {
	return func(_, _ roster.ID, m wire.Message) bool { return bytes.Contains(m.Body, []byte(item)) }
}

// While picks everything, for as long as a flag is set.
func While(flag *bool) If {
	return func(roster.ID, roster.ID, wire.Message) bool { return *flag }
}

// Not picks what a matcher does not.
func Not(other Matcher) If {
	return func(from, to roster.ID, m wire.Message) bool { return !other.Matches(from, to, m) }
}

// These pick what travels along a path, what takes a detour, and what is on its path's last link.
var (
	Routed   If = func(_, _ roster.ID, m wire.Message) bool { return m.Routed }
	Detoured If = func(_, _ roster.ID, m wire.Message) bool { return m.Detoured }
	Arriving If = func(_, to roster.ID, m wire.Message) bool { return m.Routed && m.To == to }
)

// These narrow the purposes from Announcements to Vouchers, by what is being compared.
var (
	OfProofs  = about(gossip.Proofs)
	OfTheList = about(gossip.Updates)
)

func about(topic gossip.Topic) If {
	return func(_, _ roster.ID, m wire.Message) bool { return gossip.TopicOf(m) == topic }
}
