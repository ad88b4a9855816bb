package backlog

// A record is the length of an item in one byte, the item, the time in milliseconds since 1970 in eight, and the CRC-32 of all that.
// Numbers are big-endian.

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	timeBytes = 8
	// framingBytes are those of a record besides its item.
	framingBytes   = 1 + timeBytes + crc32.Size
	maxRecordBytes = framingBytes + 1 + evidence.MaxFingerprintBytes
)

// A Sighting says when the relay had an item.
type Sighting struct {
	Item evidence.Item
	Came time.Time
}

func encode(sightings []Sighting) []byte {
	size := 0
	for _, s := range sightings {
		size += framingBytes + len(s.Item)
	}
	records := make([]byte, 0, size)
	for _, s := range sightings {
		start := len(records)
		records = binary.BigEndian.AppendUint64(s.Item.Pack(records), uint64(s.Came.UnixMilli()))
		records = binary.BigEndian.AppendUint32(records, crc32.ChecksumIEEE(records[start:]))
	}
	return records
}

// decode passes over damage, a byte at a time.
func decode(records []byte) (sightings []Sighting) {
	for len(records) > 0 {
		s, size := decodeFirst(records)
		if size > 0 {
			sightings = append(sightings, s)
		}
		records = records[max(1, size):]
	}
	return sightings
}

// decodeFirst returns a size of 0 unless there is a sound record.
func decodeFirst(records []byte) (s Sighting, size int) {
	itemEnd := 1 + int(records[0])
	sumAt := itemEnd + timeBytes
	if len(records) < sumAt+crc32.Size || !evidence.WellFormed(records[1:itemEnd]) {
		return s, 0
	}
	if crc32.ChecksumIEEE(records[:sumAt]) != binary.BigEndian.Uint32(records[sumAt:]) {
		return s, 0
	}
	came := time.UnixMilli(int64(binary.BigEndian.Uint64(records[itemEnd:])))
	return Sighting{evidence.Item(records[1:itemEnd]), came}, sumAt + crc32.Size
}
