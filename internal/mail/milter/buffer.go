package milter

import "golang.org/x/sync/semaphore"

// firstBufferBytes holds most messages.
const firstBufferBytes = 64 << 10

// buffer gathers a message in memory that is shared out among all sessions.
// It never waits for room: it drops the message, and says why.
type buffer struct {
	room    *semaphore.Weighted
	bytes   []byte
	dropped string
}

func (b *buffer) add(p []byte) {
	needed := len(b.bytes) + len(p)
	switch {
	case b.dropped != "":
	case needed > MaxMessageBytes:
		b.drop(reasonTooLarge)
	case needed > cap(b.bytes) && !b.grow(needed):
		b.drop(reasonBusy)
	default:
		b.bytes = append(b.bytes, p...)
	}
}

func (b *buffer) grow(needed int) bool {
	size := min(max(needed, 2*cap(b.bytes), firstBufferBytes), MaxMessageBytes)
	if !b.room.TryAcquire(int64(size - cap(b.bytes))) {
		return false
	}
	b.bytes = append(make([]byte, 0, size), b.bytes...)
	return true
}

func (b *buffer) drop(reason string) {
	b.reset()
	b.dropped = reason
}

func (b *buffer) reset() {
	b.room.Release(int64(cap(b.bytes)))
	b.bytes, b.dropped = nil, ""
}
