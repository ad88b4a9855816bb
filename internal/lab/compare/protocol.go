package compare

// This file has the clients' side of both protocols. It shares no code with the node's.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
)

// digest names a message.
type digest [20]byte

func newDigest() (d digest) {
	binary.LittleEndian.PutUint64(d[:], rand.Uint64())
	binary.LittleEndian.PutUint64(d[8:], rand.Uint64())
	binary.LittleEndian.PutUint32(d[16:], rand.Uint32())
	return d
}

func (d digest) String() string { return hex.EncodeToString(d[:]) }

// op is what a client can ask of a server.
type op int

const (
	check op = iota
	report
	retract
)

// outcome is what a mail filter makes of a response.
type outcome int

const (
	failed outcome = iota // an error, or no response in time
	clean
	flagged
)

type protocol interface {
	request(buffer []byte, o op, d digest, tag uint16) []byte
	response(datagram []byte) (tag uint16, o outcome)
}

// pyzor is spoken as by the stock client with no account, whose signature no server checks.
type pyzor struct{}

// spamAssassinHit is the count from which SpamAssassin scores a message.
const spamAssassinHit = 5

func (pyzor) request(b []byte, o op, d digest, tag uint16) []byte {
	b = append(append(b, "Op: "...), [...]string{check: "check", report: "report", retract: "whitelist"}[o]...)
	b = hex.AppendEncode(append(b, "\nOp-Digest: "...), d[:])
	b = strconv.AppendUint(append(b, "\nThread: "...), uint64(tag), 10)
	b = hex.AppendEncode(append(b, "\nPV: 2.1\nUser: anonymous\nTime: 1800000000\nSig: "...), d[:])
	return append(b, "\n\n"...)
}

func (pyzor) response(datagram []byte) (uint16, outcome) {
	number := func(name string) int {
		_, rest, _ := bytes.Cut(datagram, []byte(name))
		text, _, _ := bytes.Cut(rest, []byte("\n"))
		n, _ := strconv.Atoi(string(text)) // What is missing is 0.
		return n
	}
	tag := uint16(number("\nThread: "))
	switch {
	case number("Code: ") != 200:
		return tag, failed
	case number("\nCount: ") >= spamAssassinHit && number("\nWL-Count: ") == 0:
		return tag, flagged
	}
	return tag, clean
}

// fuzzy is version 4 of Rspamd's protocol at its cheapest: an exact hash, no shingles, no encryption.
type fuzzy struct{}

const (
	fuzzyVersion, fuzzyFlag, fuzzyWeight = 4, 1, 10
	fuzzyDigestBytes                     = 64
	// A response begins with a weight, a flag, the tag and a probability, of four bytes each.
	fuzzyResponseBytes = 16
)

func (fuzzy) request(b []byte, o op, d digest, tag uint16) []byte {
	b = append(b, fuzzyVersion, [...]byte{check: 0, report: 1, retract: 2}[o], 0, fuzzyFlag)
	b = binary.LittleEndian.AppendUint32(b, fuzzyWeight)
	b = binary.LittleEndian.AppendUint32(b, uint32(tag))
	return append(append(b, d[:]...), make([]byte, fuzzyDigestBytes-len(d))...)
}

func (fuzzy) response(datagram []byte) (uint16, outcome) {
	if len(datagram) < fuzzyResponseBytes {
		return 0, failed
	}
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(datagram[4*i:]) }
	weight, tag, matched := word(0), uint16(word(2)), word(3) != 0
	switch {
	case !matched && weight != 0: // It is then an error's code.
		return tag, failed
	case weight >= fuzzyWeight:
		return tag, flagged
	}
	return tag, clean
}
