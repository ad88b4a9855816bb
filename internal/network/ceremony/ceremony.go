// Package ceremony lets a roster's new keepers make their beacon key among
// themselves, so that nobody ever holds it.
//
// The mathematics is Pedersen's distributed key generation, from drand's kyber.
// That needs every keeper to hear the same messages. So a convener, who is one of
// the authorities, ends each round with signed minutes of what was said, and each
// message is signed over all the minutes before it.
//
// The ceremony succeeds if two thirds of the keepers follow it, whatever the rest
// do. A dishonest convener can make it fail, or shut keepers out, but learns
// nothing of the key.
//
// The package performs no I/O.
package ceremony

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Round is a step of the ceremony. In each, every keeper sends one message.
type Round int

// The rounds, in order.
const (
	Enrol    Round = iota // a key to encrypt deals to
	Deal                  // a random polynomial's commitments, and a share of it for each keeper
	Complain              // the dealers whose shares were false
	Justify               // the shares complained of, in the open
	Confirm               // the resulting group
	Done
)

func (r Round) String() string {
	return [...]string{"enrol", "deal", "complain", "justify", "confirm", "done"}[r]
}

const (
	callDomain    sig.Domain = "ceremony-call"
	messageDomain sig.Domain = "ceremony-message"
	minutesDomain sig.Domain = "ceremony-minutes"
)

// A call is a signature, the convener's key, a nonce and the draft.
const (
	callHeaderSize = sig.SignatureSize + 32 + 32
	// MaxCallSize is the most bytes in a call.
	MaxCallSize = callHeaderSize + roster.MaxSize
)

// Call returns the message with which an authority opens a ceremony for the
// keepers of draft. The random nonce sets it apart from earlier attempts.
func Call(net *sig.Network, convener *sig.PrivateKey, nonce [32]byte, draft *roster.Roster) []byte {
	key := convener.Public()
	body := slices.Concat(key[:], nonce[:], draft.Encode())
	return append(net.Sign(convener, callDomain, body), body...)
}

// Transcript is the public record of a ceremony so far. Anyone can follow it.
type Transcript struct {
	net      *sig.Network
	convener sig.PublicKey
	draft    *roster.Roster

	round Round
	head  [32]byte // a hash of the call and of all minutes so far
	said  [][]byte // by keeper, the bodies in the last minutes; nil if absent
}

// Open checks a call, and starts its transcript.
func Open(g *genesis.Genesis, net *sig.Network, call []byte) (*Transcript, error) {
	if len(call) < callHeaderSize || len(call) > MaxCallSize {
		return nil, fmt.Errorf("%d bytes cannot be the call of a ceremony", len(call))
	}
	signature, body := call[:sig.SignatureSize], call[sig.SignatureSize:]
	convener := sig.PublicKey(body)
	if !slices.Contains(g.Authorities, convener) || !net.Verify(convener, callDomain, body, signature) {
		return nil, errors.New("the ceremony was not called by an authority of this network")
	}
	draft, err := roster.Decode(call[callHeaderSize:])
	if err != nil {
		return nil, err
	}
	if !slices.Equal(draft.Keepers, roster.DrawKeepers(draft.Seed, draft.IDs(), g.Keepers(draft.Len()))) {
		return nil, errors.New("the draft's keepers are not those that its seed draws; draft it with --new-keepers")
	}
	return &Transcript{net: net, convener: convener, draft: draft, head: sha256.Sum256(call)}, nil
}

// Draft returns the roster whose keepers are meeting.
func (t *Transcript) Draft() *roster.Roster { return t.draft }

// Round returns the round that is open.
func (t *Transcript) Round() Round { return t.round }

// Keepers returns how many keepers were called.
func (t *Transcript) Keepers() int { return len(t.draft.Keepers) }

// Quorum returns how many keepers must stay to the end: two thirds.
func (t *Transcript) Quorum() int { return (2*t.Keepers() + 2) / 3 }

// Expects reports whether the keeper at index has missed no round so far.
func (t *Transcript) Expects(index int) bool { return t.round == Enrol || t.said[index] != nil }

// MaxMessageSize returns the most bytes in a keeper's message.
func (t *Transcript) MaxMessageSize() int64 { return 1024 + 384*int64(t.Keepers()) }

// MaxMinutesSize returns the most bytes in a round's minutes.
func (t *Transcript) MaxMinutesSize() int64 { return 2 * t.MaxMessageSize() * int64(t.Keepers()) }

// Accepts reports whether message is from the keeper at index, for the open round.
func (t *Transcript) Accepts(index int, message []byte) bool {
	if !t.Expects(index) || len(message) <= sig.SignatureSize || int64(len(message)) > t.MaxMessageSize() {
		return false
	}
	signature, body := message[:sig.SignatureSize], message[sig.SignatureSize:]
	return t.net.Verify(t.keyOf(index), messageDomain, t.bind(index, body), signature)
}

// Minutes returns the convener's minutes of the open round, in which the keepers
// sent these messages, by index. It leaves out any that it does not accept.
func (t *Transcript) Minutes(convener *sig.PrivateKey, messages map[int][]byte) []byte {
	accepted := make([][]byte, t.Keepers())
	for index := range accepted {
		if t.Accepts(index, messages[index]) {
			accepted[index] = messages[index]
		}
	}
	body := encode(accepted)
	return append(t.net.Sign(convener, minutesDomain, slices.Concat(t.head[:], body)), body...)
}

// Advance ends the open round with its minutes.
func (t *Transcript) Advance(minutes []byte) error {
	if t.round == Done || len(minutes) < sig.SignatureSize || int64(len(minutes)) > t.MaxMinutesSize() {
		return fmt.Errorf("%d bytes cannot be the minutes of round %v", len(minutes), t.round)
	}
	signature, body := minutes[:sig.SignatureSize], minutes[sig.SignatureSize:]
	signed := slices.Concat(t.head[:], body)
	var messages [][]byte
	if !t.net.Verify(t.convener, minutesDomain, signed, signature) || json.Unmarshal(body, &messages) != nil || len(messages) != t.Keepers() {
		return fmt.Errorf("these are not the convener's minutes of round %v", t.round)
	}
	said, present := make([][]byte, len(messages)), 0
	for index, message := range messages {
		if t.Accepts(index, message) {
			said[index] = message[sig.SignatureSize:]
			present++
		}
	}
	if present < t.Quorum() {
		return fmt.Errorf("only %d of %d keepers took part in round %v, and it takes %d; convene again on an empty board", present, t.Keepers(), t.round, t.Quorum())
	}
	t.round, t.head, t.said = t.round+1, sha256.Sum256(signed), said
	return nil
}

// Outcome returns the group that a quorum confirmed, and how many keepers did.
func (t *Transcript) Outcome() (group beacon.Group, confirmed int, err error) {
	if t.round != Done {
		return group, 0, fmt.Errorf("the ceremony has not got past round %v", t.round)
	}
	for _, candidate := range t.said {
		confirmed = 0
		for _, other := range t.said {
			if bytes.Equal(candidate, other) {
				confirmed++
			}
		}
		if confirmed >= t.Quorum() {
			group, err = beacon.DecodeGroup(candidate)
			return group, confirmed, err
		}
	}
	return group, 0, fmt.Errorf("fewer than %d keepers confirmed one key; convene again on an empty board", t.Quorum())
}

// Roster returns the draft with the key that the ceremony made, to govern from that epoch.
func (t *Transcript) Roster(fromEpoch uint64) (*roster.Roster, error) {
	group, _, err := t.Outcome()
	if err != nil {
		return nil, err
	}
	d := t.draft.Amend()
	d.Beacon, d.FromEpoch = group, fromEpoch
	return d.Roster()
}

func (t *Transcript) keyOf(index int) sig.PublicKey {
	key, _ := t.draft.Key(t.draft.Keepers[index]) // Open saw that all keepers are members.
	return key
}

// bind ties body to its sender and to everything said before it. A convener who
// shows keepers different minutes therefore splits them for good, and cannot use
// one side's complaints to make the other side reveal shares.
func (t *Transcript) bind(index int, body []byte) []byte {
	return slices.Concat(t.head[:], binary.BigEndian.AppendUint32(nil, uint32(index)), body)
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("ceremony: %T holds only numbers and bytes, yet: %v", v, err))
	}
	return data
}
