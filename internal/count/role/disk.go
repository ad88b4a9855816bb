package role

import (
	"time"

	"tallyfold.org/tallyfold/internal/wire"
)

// Log is where a Disk's records go. Nothing appended is safe until it is synced.
type Log interface {
	Append(epoch uint64, record []byte) (offset int64, err error)
	Read(epoch uint64, offset int64, into []byte) error
	Drop(before uint64) error
}

// Mark is a place in the order of appends.
type Mark uint64

// Extent is where some bytes are in an epoch's log: an offset, and a length under 4 MiB.
type Extent uint64

// NewExtent packs an offset and a length.
func NewExtent(offset int64, length int) Extent { return Extent(offset)<<22 | Extent(length) }

// Len returns the number of bytes.
func (e Extent) Len() int { return int(e & (1<<22 - 1)) }

// Offset returns where they start.
func (e Extent) Offset() int64 { return int64(e >> 22) }

// maxUnsyncedBytes asks for a sync though nothing waits for one: a log refuses records long after.
const maxUnsyncedBytes = 4 << 20

// syncGap is the least time between syncs, each of which costs as much as a dozen frames.
// It grows, up to mostSyncGap, when syncs are slow: a disk that many share is quick again once its queue has drained.
const syncGap, mostSyncGap = 250 * time.Millisecond, 1500 * time.Millisecond

// Disk keeps track of which records are safe. After one failure no more become
// so, since a sync that failed may have lost anything.
type Disk struct {
	log                        Log
	appended, syncing, durable Mark
	wanted                     Mark
	floor                      uint64 // epochs below it are dropped
	unsyncedBytes              int
	took, taking               time.Duration
	startedAt                  time.Duration
	busy                       bool
	err                        error
}

// NewDisk writes to a log that is all durable.
func NewDisk(log Log) *Disk { return &Disk{log: log, startedAt: -mostSyncGap} }

// Append adds a record to an epoch's log. It returns false if the disk has failed, or the epoch is dropped.
func (d *Disk) Append(epoch uint64, k wire.RecordKind) (Extent, bool) {
	if d.err != nil || d.Dropped(epoch) {
		return 0, false
	}
	record := wire.EncodeRecord(k)
	offset, err := d.log.Append(epoch, record)
	if err != nil {
		d.err = err
		return 0, false
	}
	d.appended++
	if d.unsyncedBytes += len(record); d.unsyncedBytes > maxUnsyncedBytes {
		d.Want(d.appended)
	}
	return NewExtent(offset, len(record)), true
}

// Drop removes the epochs before one, for good.
func (d *Disk) Drop(before uint64) error {
	d.floor = max(d.floor, before)
	return d.log.Drop(before)
}

// Dropped says whether an epoch has been removed.
func (d *Disk) Dropped(epoch uint64) bool { return epoch < d.floor }

// Read returns bytes of an epoch's log, unchecked, or nil.
func (d *Disk) Read(epoch uint64, at Extent) []byte {
	b := make([]byte, at.Len())
	if d.log.Read(epoch, at.Offset(), b) != nil {
		return nil
	}
	return b
}

// Record is Read for a whole record. It returns nil if there is none.
func (d *Disk) Record(epoch uint64, at Extent) wire.RecordKind {
	k, _ := wire.DecodeRecord(d.Read(epoch, at))
	return k
}

// Appended returns the mark that covers every record so far.
func (d *Disk) Appended() Mark { return d.appended }

// Durable returns the mark up to which records are safe, and the disk's failure if it has failed.
func (d *Disk) Durable() (Mark, error) { return d.durable, d.err }

// Want asks for a sync that covers a mark, and says whether there has been one.
func (d *Disk) Want(m Mark) bool {
	d.wanted = max(d.wanted, m)
	return m <= d.durable
}

// StartSync says whether the driver should sync now. If so, EndSync must follow.
// A machine that is crowded rests longer between them.
func (d *Disk) StartSync(now, crowding time.Duration) bool {
	if d.busy || d.err != nil || d.wanted <= d.durable || now-d.startedAt < min(syncGap+3*d.took+32*crowding, mostSyncGap) {
		return false
	}
	d.busy, d.syncing, d.unsyncedBytes, d.startedAt = true, d.appended, 0, now
	return true
}

// Lag returns how long the last sync took, or the one in progress if that is longer. Call it at each tick.
func (d *Disk) Lag(now time.Duration) time.Duration {
	if d.busy {
		d.taking = now - d.startedAt
	}
	return max(d.took, d.taking)
}

// EndSync takes the result of a sync.
func (d *Disk) EndSync(err error) {
	d.busy, d.took, d.taking = false, d.taking, 0
	if d.err == nil {
		d.err = err
	}
	if d.err == nil {
		d.durable = d.syncing
	}
}
