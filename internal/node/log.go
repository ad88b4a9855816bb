package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/node/importer"
	"tallyfold.org/tallyfold/internal/node/mark"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/wire"
)

// peerLog is the log as a machine has it. It notes which roster versions the records rest on, and deletes no file in a tick.
type peerLog struct {
	*wal.Log
	// version is the highest that a record has named since the start. Only the machine stores it.
	version atomic.Uint64
	// present is the highest epoch that one has named, or that of the start. The counting window's reports are in the files of later ones.
	present atomic.Uint64
	floor   atomic.Uint64
	raised  chan struct{}
	// unreadable is the read that was given up, if any.
	unreadable atomic.Pointer[error]
	// rereading is set while a read waits.
	rereading atomic.Bool
	salvaging bool // only the machine uses it
	logger    *slog.Logger
	// mark is a member's.
	mark *mark.Keeper
}

func newPeerLog(log *wal.Log, logger *slog.Logger) *peerLog {
	return &peerLog{Log: log, raised: make(chan struct{}, 1), logger: logger}
}

// A read that the disk fails is tried again so often, for so long.
const rereadEvery, rereadFor = 100 * time.Millisecond, 30 * time.Second

// Read waits for a disk that gives errors, so that to the machine they are a pause: it takes what it cannot read to be lost.
// If they last, the disk has failed, and the next start finds out what is left.
func (l *peerLog) Read(epoch uint64, offset int64, into []byte) error {
	gaveUp, err := l.reread(func() error { return l.Log.Read(epoch, offset, into) })
	if gaveUp {
		l.unreadable.Store(new(err))
	}
	return err
}

// ReadFile waits as Read does, but once. From then on a bad page is damage, since no start reads the shelves through.
func (l *peerLog) ReadFile(name string, offset int64, into []byte) error {
	if !l.salvaging {
		gaveUp, err := l.reread(func() error { return l.Log.ReadFile(name, offset, into) })
		if !gaveUp {
			return err
		}
		l.salvaging = true
	}
	return l.SalvageFile(name, offset, into)
}

func (l *peerLog) reread(read func() error) (gaveUp bool, err error) {
	for waited := time.Duration(0); ; waited += rereadEvery {
		err := read()
		if _, ofDisk := errors.AsType[syscall.Errno](err); !ofDisk || l.unreadable.Load() != nil {
			return false, err
		}
		if waited == 0 {
			l.rereading.Store(true)
			defer l.rereading.Store(false)
			l.logger.Warn("the log cannot be read; waiting for the disk", "error", err)
		} else if waited >= rereadFor {
			return true, err
		}
		time.Sleep(rereadEvery)
	}
}

// Sync fails for good once a read has been given up.
func (l *peerLog) Sync() error {
	if err := l.unreadable.Load(); err != nil {
		return fmt.Errorf("the log cannot be read; mend or replace the disk, then restart: %w", *err)
	}
	if err := l.Log.Sync(); err != nil || l.mark == nil {
		return err
	}
	// A mark that lags only notices less, unless the next start is to trust it.
	if err := l.mark.Note(l.Lengths(), l.present.Load()+1); err != nil && l.mark.Exact {
		return fmt.Errorf("the mark that trust_disk needs cannot be written; mend that, then restart: %w", err)
	}
	return nil
}

// seal must follow the last Sync.
func (l *peerLog) seal() {
	if l.mark != nil {
		_ = l.mark.Seal(l.Lengths(), l.present.Load()+1) // Without that, the next start is as after a crash.
	}
}

func (l *peerLog) Append(epoch uint64, record []byte) (offset int64, err error) {
	if m, err := wire.Decode(record); err == nil && !m.Kind.In(importer.WindowRecord, importer.ArrearsRecord) {
		l.version.Store(max(l.version.Load(), m.Version))
		l.present.Store(max(l.present.Load(), epoch))
	}
	return l.Log.Append(epoch, record)
}

// Drop leaves the work to sweep.
func (l *peerLog) Drop(before uint64) error {
	l.floor.Store(before)
	select {
	case l.raised <- struct{}{}:
	default:
	}
	return nil
}

// sweep deletes the files of dropped epochs until ctx is done, each time once their listings have been saved elsewhere.
func (l *peerLog) sweep(ctx context.Context, save func(context.Context) bool) {
	for {
		select {
		case <-l.raised:
			if floor := l.floor.Load(); save(ctx) {
				_ = l.Log.Drop(floor) // A file that stays only takes room, and is dropped again after the next start.
			}
		case <-ctx.Done():
			return
		}
	}
}

// sync makes the log durable, and with it the rosters: the next start would skip a record whose version it lacks.
func (n *node) sync() error {
	if err := n.peerLog.Sync(); err != nil {
		return err
	}
	if n.peerLog.version.Load() > n.keptVersion.Load() {
		if err := n.saveRosters(); err != nil {
			return fmt.Errorf("the roster in force cannot be written; free some space, then restart: %w", err)
		}
	}
	return nil
}
