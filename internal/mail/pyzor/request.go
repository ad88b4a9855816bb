package pyzor

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"strconv"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// maxRequestBytes has room for maxDigests, with the other headers.
	maxRequestBytes = 4096
	// maxDigests bounds a report. The stock client sends ten at most.
	maxDigests = 64
)

// request points into its datagram. User, Time and Sig are not kept: who may ask is decided by address.
type request struct {
	op, version []byte
	thread      uint16
	digests     []evidence.Item
	// malformed says what is wrong with a request that can still be answered.
	malformed string
}

// parse returns false for what is not a request, or has no thread to answer in. That
// gets no answer, so a forged sender cannot set two servers answering each other for ever.
func (r *request) parse(datagram []byte) bool {
	*r = request{digests: r.digests[:0]}
	if len(datagram) > maxRequestBytes {
		return false
	}
	threaded := false
	for line := range bytes.Lines(datagram) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); string(name) {
		case "Op":
			r.op = value
		case "PV":
			r.version = value
		case "Op-Digest":
			r.addDigest(value)
		case "Thread":
			thread, err := strconv.ParseUint(string(value), 10, 16)
			r.thread, threaded = uint16(thread), err == nil
		}
	}
	return threaded && len(r.op) > 0
}

func (r *request) addDigest(text []byte) {
	var room [sha1.Size]byte
	digest, err := hex.AppendDecode(room[:0], text)
	switch {
	case err != nil || len(digest) != sha1.Size:
		r.malformed = "a digest is 40 hex digits"
	case len(r.digests) == maxDigests:
		r.malformed = "too many digests"
	default:
		item, _ := evidence.NewItem(evidence.Claim, digest) // The length is right.
		r.digests = append(r.digests, item)
	}
}
