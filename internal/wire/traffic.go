package wire

import "encoding/binary"

// Traffic adds up the bytes of messages by their kind.
type Traffic [32]uint64

// Add counts so many bytes for the kind of an encoded message.
func (t *Traffic) Add(message []byte, bytes int) {
	if tag, n := binary.Uvarint(message); n > 0 && tag>>3 < uint64(len(t)) {
		t[tag>>3] += uint64(bytes)
	}
}

// Each gives the total of each kind, under its name in the schema.
func (t *Traffic) Each(do func(kind string, bytes uint64)) {
	fields := (&Message{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		do(string(fields.Get(i).Name()), t[fields.Get(i).Number()])
	}
}
