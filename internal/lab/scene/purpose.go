// Package scene lets a fault test say what happens to messages by their purpose and their peers' roles:
//
//	w.Drop(scene.Reports, scene.To(twin...))
//
// Only this file and the counting plane's beside it name kinds of message, so a scene outlives a change of protocol. It cannot go
// blind unnoticed: a kind that they lack is fatal, and a rule that met no message fails its test.
package scene

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A Purpose is a set of things that messages are for. Join them with |.
type Purpose uint64

// The purposes, in the order in which a fingerprint meets them.
const (
	FirstTries Purpose = 1 << iota // take reports to their keepers
	Retries                        // do so again, for want of a receipt
	Copies                         // do so for reports that have one
	Shares                         // show reports to mates before they are saved
	Batches                        // give mates reports to store
	Seals                          // ask them to sign for those
	Signatures                     // say that a member has stored them
	Receipts                       // tell a holder that its report is saved

	FirstProofs   // show jurors that an item is popular
	Recounts      // show them a higher count
	ProofOffers   // let a juror choose whether it is sent a proof
	ProofRequests // make that choice
	Proposals     // ask jurors for votes
	Votes         // give them
	Heads         // ask witnesses for votes
	HeadVotes     // give them
	Updates       // spread what a jury, or the witnesses, have certified

	Announcements // name what their sender has
	Fetches       // ask for it
	Comparisons   // ask a neighbour what their sender has missed
	Vouchers      // say that this was all, and whether their sender has caught up itself

	Questions  // ask for a tally
	Answers    // give one
	Heartbeats // keep a link alive
	Rosters    // spread a roster version

	Cursors // tell a neighbour how far its stream has come, or its follower
	Wants   // ask for reports that a stream has named
	Levels  // say that a follower has all, and what their sender vouches for

	Reports = FirstTries | Retries | Copies
	Proofs  = FirstProofs | Recounts
)

// purposes has every kind that both counting planes have. One that does several jobs has several purposes.
var purposes = map[wire.Kind]Purpose{
	wire.Observation: 0, // It is never sent.
	wire.Seal:        Seals,
	wire.Signature:   Signatures,
	wire.Receipt:     Receipts,
	wire.Proof:       FirstProofs,
	wire.Recount:     Recounts,
	wire.Offer:       ProofOffers,
	wire.Request:     ProofRequests,
	wire.Proposal:    Proposals,
	wire.Vote:        Votes,
	wire.Head:        Heads,
	wire.HeadVotes:   HeadVotes,
	wire.Update:      Updates,
	wire.Announce:    Announcements,
	wire.Fetch:       Fetches,
	wire.Summary:     Comparisons,
	wire.Inventory:   Vouchers,
	wire.Recall:      Wants,
	wire.Question:    Questions,
	wire.Answer:      Answers,
	wire.Heartbeat:   Heartbeats,
	wire.Roster:      Rosters,
}

// PurposeOf returns what a message is for: nothing, if its kind is no part of the protocol.
func PurposeOf(m wire.Message) Purpose {
	p, found := purposes[m.Kind]
	if !found {
		p, found = purposeInPlane(m)
	}
	if !found && m.Kind.Known() {
		panic(fmt.Sprintf("scene: messages of kind %q have no purpose: give them one in purpose.go", m.Kind))
	}
	return p
}

// Has says whether a message serves any of the purposes.
func (p Purpose) Has(m wire.Message) bool { return PurposeOf(m)&p != 0 }

// Matches makes a Purpose a Matcher.
func (p Purpose) Matches(_, _ roster.ID, m wire.Message) bool { return p.Has(m) }
