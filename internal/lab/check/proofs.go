package check

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// This file is a second implementation of the signed formats of the HTTP API.

var schemeBytes = map[string]byte{stampScheme: 1, claimScheme: 2}

func u32(v int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(v)) }

func u64(v uint64) []byte { return binary.BigEndian.AppendUint64(nil, v) }

func hash(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

// unhex gives nothing for what is not hex, which then proves nothing.
func unhex(s string) []byte {
	b, err := hex.DecodeString(s)
	if err != nil {
		return nil
	}
	return b
}

func itemBytes(item history.Item) []byte {
	return append([]byte{schemeBytes[item.Scheme]}, unhex(item.Fingerprint)...)
}

func reportDigest(holder int, item history.Item, evidence []byte) []byte {
	name := itemBytes(item)
	return hash([]byte("tallyfold/v1/report\x00"), u32(holder), []byte{byte(len(name))}, name, evidence)
}

func message(network [32]byte, domain string, body ...[]byte) []byte {
	return slices.Concat([]byte("tallyfold/v1/"+domain+"\x00"), network[:], slices.Concat(body...))
}

func receiptMessage(network [32]byte, b history.ReportBody) []byte {
	return message(network, "receipt", u64(b.RosterVersion), u64(b.ReportEpoch), u32(int(b.CommitteeIndex)), unhex(b.Inclusion.Root))
}

func tallyMessage(network [32]byte, b history.TallyBody, count int, item history.Item) []byte {
	return message(network, "tally", unhex(b.Nonce), u64(b.RosterVersion), u64(b.TallyEpoch), u32(count), itemBytes(item))
}

func (r *run) signed(peer int, message []byte, signature string) bool {
	return peer >= 0 && peer < r.Header.Nodes && ed25519.Verify(r.Header.Keys[peer][:], message, unhex(signature))
}

// verifyInclusion checks that a holder's report lies under a batch's root.
func verifyInclusion(holder int, digest []byte, in history.Inclusion) error {
	leaf, found := u32(holder), false
	for _, d := range in.Digests {
		found = found || bytes.Equal(unhex(d), digest)
		leaf = append(leaf, unhex(d)...)
	}
	if !found || len(leaf) != 4+sha256.Size*len(in.Digests) {
		return fmt.Errorf("its digest %x is not in the leaf", digest)
	}
	if root := merkleRoot(leaf, in); root == nil || !bytes.Equal(root, unhex(in.Root)) {
		return errors.New("its path does not lead to the signed root")
	}
	return nil
}

// merkleRoot follows RFC 9162, section 2.1.3.2. A path of the wrong length gives nil.
func merkleRoot(leaf []byte, in history.Inclusion) []byte {
	if in.Index < 0 || in.Index >= in.Leaves {
		return nil
	}
	node, index, last := hash([]byte{0}, leaf), in.Index, in.Leaves-1
	for _, sibling := range in.Path {
		if last == 0 {
			return nil
		}
		if index%2 == 1 || index == last {
			node = hash([]byte{1}, unhex(sibling), node)
			for index%2 == 0 && index != 0 {
				index, last = index/2, last/2
			}
		} else {
			node = hash([]byte{1}, node, unhex(sibling))
		}
		index, last = index/2, last/2
	}
	if last != 0 {
		return nil
	}
	return node
}
