package evidence

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/count/excerpt"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Digest names a report with its evidence. Receipts are for digests.
func (r Report) Digest() [32]byte {
	b := append(make([]byte, 0, 192), "tallyfold/v1/report\x00"...)
	b = binary.BigEndian.AppendUint32(b, uint32(r.Holder))
	b = append(append(b, byte(len(r.Item))), r.Item...)
	return sha256.Sum256(append(b, r.Evidence...))
}

// Short is how a digest or root is named where the reader already has the whole.
func Short(digest [32]byte) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// Pack appends the report's wire form.
func (r Report) Pack(b []byte) []byte {
	return r.PackHolder(r.Item.Pack(b))
}

// PackHolder appends the report without its item, for a list that is all of one item.
func (r Report) PackHolder(b []byte) []byte {
	return wire.Append(wire.AppendUint32(b, uint32(r.Holder)), r.Evidence)
}

// framingBytes bounds a report's holder, and the lengths of its item and evidence.
const framingBytes = 1 + binary.MaxVarintLen32 + 2

// Size returns a bound on the length of the wire form.
func (r Report) Size() int { return framingBytes + len(r.Item) + len(r.Evidence) }

// LongestReport bounds the wire form of a report that is true in a network.
func LongestReport(g *genesis.Genesis) int {
	const plain = framingBytes + 1 + MaxFingerprintBytes + SignedBytes
	if slices.Contains(g.Schemes, DKIM.String()) {
		return plain + excerpt.MaxBytes
	}
	return plain
}

// Pack appends the item's wire form.
func (i Item) Pack(b []byte) []byte { return append(append(b, byte(len(i))), i...) }

var errMalformed = errors.New("malformed report")

// ReadItem is the inverse of Item.Pack.
func ReadItem(r *wire.Reader) (Item, error) {
	item := r.Sized()
	if !WellFormed(item) {
		return "", errMalformed
	}
	return Item(item), nil
}

// ReadHolder is the inverse of PackHolder. The evidence points into the input.
func ReadHolder(r *wire.Reader, item Item) (Report, error) {
	return NewReport(item, roster.ID(r.Uint32()), r.Sized()) // A reader that fails gives no evidence.
}

// NewReport refuses evidence of a length that the item's scheme cannot have.
func NewReport(item Item, holder roster.ID, evidence []byte) (Report, error) {
	if !item.Scheme().fits(evidence) {
		return Report{}, errMalformed
	}
	return Report{item, holder, evidence}, nil
}

// Read is the inverse of Report.Pack.
func Read(r *wire.Reader) (Report, error) {
	item, err := ReadItem(r)
	if err != nil {
		return Report{}, err
	}
	return ReadHolder(r, item)
}

// Unpack reads a run of packed reports.
func Unpack(b []byte) ([]Report, error) {
	reports := make([]Report, 0, len(b)/100+1)
	for r := wire.NewReader(b); r.More(); {
		report, err := Read(r)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// PackAll is the inverse of Unpack.
func PackAll(reports []Report) []byte {
	b := make([]byte, 0, 112*len(reports))
	for _, r := range reports {
		b = r.Pack(b)
	}
	return b
}
