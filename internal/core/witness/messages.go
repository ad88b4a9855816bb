package witness

import (
	"bytes"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// nameBytes is how much of a head's digest votes name it by.
const nameBytes = 8

// Proposed returns the message that asks for votes for a head. It is signed, since others pass it on.
func Proposed(network *sig.Network, key *sig.PrivateKey, head rules.Proposal) wire.Message {
	digest := head.Digest()
	body := append(network.Sign(key, rules.HeadDomain, digest[:]), head.Pack()...)
	return wire.Message{Kind: wire.Head, Period: head.Period, Body: body}
}

// ReadProposed is the inverse of Proposed.
func ReadProposed(m wire.Message) (head rules.Proposal, signature []byte, err error) {
	in := wire.NewReader(m.Body)
	signature = in.Bytes(sig.SignatureSize)
	if head, err = rules.ReadProposal(m.Period, in.Rest()); err == nil && !head.IsHead() {
		err = wire.ErrMalformed
	}
	return head, signature, err
}

// Voted returns the message with some votes for a head.
func Voted(head rules.Name, votes rules.Votes) wire.Message {
	return wire.Message{Kind: wire.HeadVotes, Period: head.Period, Body: votes.Pack(head.Digest[:nameBytes:nameBytes])}
}

// ReadVoted returns a message's votes, if they are for some head.
func ReadVoted(m wire.Message, head rules.Name) (votes rules.Votes, areForIt bool) {
	if m.Period != head.Period || !bytes.HasPrefix(m.Body, head.Digest[:nameBytes]) {
		return votes, false
	}
	in := wire.NewReader(m.Body[nameBytes:])
	if votes = rules.ReadVotes(in); in.End() != nil {
		return rules.Votes{}, true // which fit no witnesses
	}
	return votes, true
}
