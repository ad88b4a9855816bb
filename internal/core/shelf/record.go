package shelf

// This file is the records of which all the store's files consist.

import (
	"encoding/binary"
	"hash/crc32"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A record is checksum, length, kind and body.
const (
	lengthAt    = 4
	kindAt      = lengthAt + 2
	headerBytes = kindAt + 1

	// usualBytes is enough for the body of an entry that has no draw. A longer one takes a second read.
	usualBytes = 128
)

type kind byte

// The numbers are on the disk.
const (
	carriedKind kind = iota + 1
	keptKind
	noteKind
	rowsKind
	summaryKind
	stateKind
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// beginRecord leaves room for what seal fills in.
func beginRecord(b []byte, k kind) []byte { return append(b, 0, 0, 0, 0, 0, 0, byte(k)) }

func (f *file) seal(record []byte) {
	binary.BigEndian.PutUint16(record[lengthAt:], uint16(len(record)-headerBytes))
	binary.BigEndian.PutUint32(record, f.sum(f.end, record))
}

// sum depends on a secret and on the record's place, so neither a note's bytes nor a misdirected write can pose as a record.
func (f *file) sum(at Offset, record []byte) uint32 {
	return crc32.Update(f.seed+uint32(at), castagnoli, record[lengthAt:])
}

// A rawRecord has passed its checksum.
type rawRecord struct {
	at, next Offset
	kind     kind
	body     []byte
}

// appendEntry refuses what would not be read back as it is.
func appendEntry(b []byte, e Entry) ([]byte, bool) {
	k := carriedKind
	if e.Kept {
		k = keptKind
	}
	b = binary.BigEndian.AppendUint16(beginRecord(b, k), e.Marks)
	b = binary.AppendUvarint(b, e.Version)
	reportAt := len(b)
	b = e.Pack(b)
	back := wire.NewReader(b[reportAt:])
	evidence.SkipReport(back)
	return b, back.End() == nil && len(e.Item) <= 1+evidence.MaxFingerprintBytes // A longer one's length could be misread.
}

func (raw rawRecord) isEntry() bool { return raw.kind == carriedKind || raw.kind == keptKind }

// entry takes an entry's record apart.
func (raw rawRecord) entry() (marks uint16, version uint64, report []byte) {
	r := wire.NewReader(raw.body)
	var two [2]byte
	r.Fill(two[:])
	return binary.BigEndian.Uint16(two[:]), r.Uint64(), r.Rest()
}

// shelved decodes a record of a shelf.
func (raw rawRecord) shelved() (Record, bool) {
	record := Record{At: raw.at, Next: raw.next}
	if raw.kind == noteKind {
		record.Note = raw.body
		return record, true
	}
	marks, version, packed := raw.entry()
	r := wire.NewReader(packed)
	report := evidence.ReadReport(r)
	if r.End() != nil || !raw.isEntry() {
		return Record{}, false
	}
	record.Entry = Entry{report, version, marks, raw.kind == keptKind}
	return record, true
}
