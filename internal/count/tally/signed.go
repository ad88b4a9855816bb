package tally

import (
	"encoding/binary"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Domain is that of a member's signature on Body.
const Domain sig.Domain = "tally"

// Body says: in this epoch I have this many holders of the item.
func Body(epoch uint64, item evidence.Item, count int) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 12+len(item)), epoch)
	return append(binary.BigEndian.AppendUint32(b, uint32(count)), item...)
}
