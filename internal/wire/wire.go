// Package wire is how messages are written on a link and in the log.
//
// A message is a short header and a body. Bodies are made of varints and byte
// strings, and the package that gives a body its meaning packs and reads it.
// docs/formats.md gives the formats.
//
// A decoded message points into its input.
package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// MaxBodyBytes bounds the body of a message.
const MaxBodyBytes = 2 << 20

// Kind says what a message's body holds. The numbers are on the wire.
type Kind byte

// The kinds, in the order in which a fingerprint meets them.
const (
	Observation Kind = iota + 1 // a peer's own report; only in its log
	Page                        // rows of a stream
	Ask                         // reports whose holder wants a receipt
	Bodies                      // the reports that a follower wanted
	Hello                       // begins a follower's session, with its cursors
	Level                       // says that a follower has been served all of the window
	Signature                   // a member's signature on a seal
	Receipt                     // a majority of those, for one holder
	Proof                       // as many reports of one item as a listing takes
	Recount                     // more reports of one item than that
	Proposal                    // entries for a jury to vote on
	Vote                        // a juror's signature on a proposal
	Update                      // a proposal with a majority's votes

	Announce  // names of things that the sender has
	Fetch     // names of things that it wants
	Summary   // checksums of what it has; asks for an Inventory
	Inventory // ends the announcements that answer a Summary
	Question  // asks a member for its count of an item
	Answer    // that count, and perhaps the reports
	Heartbeat // shows that a link works both ways
	Roster    // a roster version, as its difference from the one before; empty, it asks for one

	Ack     // gives a stream credit
	Want    // names of reports that a follower lacks
	Offer   // the entry and holders of a long proof
	Request // the item of an offered proof that a juror wants
	Recall  // items whose reports of earlier versions are wanted first

	Head      // a head for the witnesses to vote on
	HeadVotes // the votes of a witness, or of some in one committee

	Seal // the names of reports that a member wants its mates to sign for

	// Kinds is one more than the last kind.
	Kinds
)

var kindNames = [Kinds]string{
	"", "observation", "page", "ask", "bodies", "hello", "level", "signature", "receipt",
	"proof", "recount", "proposal", "vote", "update", "announce", "fetch", "summary", "inventory",
	"question", "answer", "heartbeat", "roster", "ack", "want", "offer", "request", "recall",
	"head", "head_votes", "seal",
}

// Known says whether the protocol has a kind.
func (k Kind) Known() bool { return k < Kinds && kindNames[k] != "" }

func (k Kind) String() string {
	if !k.Known() {
		return fmt.Sprintf("kind_%d", byte(k))
	}
	return kindNames[k]
}

// In says whether a kind is one of some.
func (k Kind) In(kinds ...Kind) bool { return slices.Contains(kinds, k) }

// Period is an epoch under one roster version. Every message is about one.
type Period struct{ Version, Epoch uint64 }

// Message is one message, with where it is going.
type Message struct {
	Period
	Body []byte

	// To is the peer that the message is for. A routed one travels there from Origin, along a Path.
	// One that is detoured passes Via, a neighbour of the holder, in place of the holder's committee.
	Path            int
	To, Origin, Via roster.ID

	Kind Kind
	// Unless it is Routed, it crosses one link, and To is not on the wire.
	Routed, Detoured bool
	// Loud is its sender's word that it is about holders who may be flooding. It decides only where the message waits.
	Loud bool
	// Lazy lets it wait for the link's next frame. It is not on the wire.
	Lazy bool
}

// For addresses the message to a neighbour.
func (m Message) For(to roster.ID) Message {
	m.To, m.Routed, m.Detoured = to, false, false
	return m
}

// Along addresses the message to any peer, by way of a path.
func (m Message) Along(path int, origin, to roster.ID) Message {
	m.To, m.Routed, m.Origin, m.Path = to, true, origin, path
	return m
}

// Through has a routed message take a detour.
func (m Message) Through(via roster.ID) Message {
	m.Via, m.Detoured = via, true
	return m
}

// Reply returns a message that goes back the way by which this one was routed.
func (m Message) Reply(kind Kind, body []byte) Message {
	return Message{Kind: kind, Period: m.Period, Body: body, Via: m.Via, Detoured: m.Detoured}.Along(m.Path, m.To, m.Origin)
}

// ForEach returns a copy of the message for each of some neighbours.
func (m Message) ForEach(to []roster.ID) []Message {
	copies := make([]Message, len(to))
	for i, id := range to {
		copies[i] = m.For(id)
	}
	return copies
}

// These bits share a byte with the kind.
const (
	routedBit = 0x80
	loudBit   = 0x40
	detourBit = 0x20 // only in a routed message
)

// maxHeaderBytes is a kind and six varints.
const maxHeaderBytes = 1 + 6*binary.MaxVarintLen64

func (m *Message) kindByte() byte {
	kind := byte(m.Kind)
	if m.Routed {
		kind |= routedBit
	}
	if m.Loud {
		kind |= loudBit
	}
	if m.Detoured {
		kind |= detourBit
	}
	return kind
}

func (m *Message) setKind(kind byte) {
	m.Kind, m.Routed, m.Loud = Kind(kind&^(routedBit|loudBit)), kind&routedBit != 0, kind&loudBit != 0
	if m.Detoured = m.Routed && kind&detourBit != 0; m.Detoured {
		m.Kind &^= detourBit
	}
}

func (m *Message) appendHeader(b []byte) []byte {
	b = binary.AppendUvarint(append(b, m.kindByte()), m.Version)
	b = binary.AppendUvarint(b, m.Epoch)
	if m.Routed {
		b = AppendPeer(AppendPeer(AppendInt(b, m.Path), m.Origin), m.To)
	}
	if m.Detoured {
		b = AppendPeer(b, m.Via)
	}
	return b
}

// Encode returns the message's bytes. The body comes last.
func (m Message) Encode() []byte { return m.AppendEncoded(make([]byte, 0, 16+len(m.Body))) }

// AppendEncoded is Encode into a buffer.
func (m Message) AppendEncoded(b []byte) []byte { return append(m.appendHeader(b), m.Body...) }

// AppendTo adds the message to a frame, which is a run of messages, each after its length.
func (m Message) AppendTo(frame []byte) []byte {
	var space [maxHeaderBytes]byte
	header := m.appendHeader(space[:0])
	frame = AppendInt(frame, len(header)+len(m.Body))
	return append(append(frame, header...), m.Body...)
}

// Decode is the inverse of Encode. It does not refuse an unknown kind, which may be a later protocol's.
func Decode(encoded []byte) (m Message, err error) {
	r := NewReader(encoded)
	m.readHeader(r)
	err = m.readBody(r)
	return m, err
}

func (m *Message) readHeader(r *Reader) {
	*m = Message{}
	m.setKind(r.Byte())
	m.Version, m.Epoch = r.Uint64(), r.Uint64()
	if m.Routed {
		m.Path, m.Origin, m.To = r.Int(), r.Peer(), r.Peer()
	}
	if m.Detoured {
		m.Via = r.Peer()
	}
}

func (m *Message) readBody(r *Reader) error {
	if len(r.rest) > MaxBodyBytes {
		return fmt.Errorf("a body of %d bytes is over the limit of %d", len(r.rest), MaxBodyBytes)
	}
	m.Body = r.Rest()
	return r.Err()
}
