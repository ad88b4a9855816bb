package node

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	// burstSignatures is more than a certificate has: only a juror's or an editor's checks come to so many.
	burstSignatures = 128
	burstProcs      = 4
	// burstFor keeps the threads from one proposal to the next, since each change stops the world.
	burstFor = 5 * time.Second
)

// bursting is a sig.Backend that checks a large batch on several threads. The whole network
// waits for its jury; and a full machine shares itself by thread, so on one a juror would starve.
type bursting struct {
	sig.Backend
	calm *time.Timer
}

// newSignatures leaves the threads alone if GOMAXPROCS has set them.
func newSignatures() sig.Backend {
	if os.Getenv("GOMAXPROCS") != "" {
		return sig.NewEd25519()
	}
	return bursting{sig.NewEd25519(), time.AfterFunc(burstFor, func() { runtime.GOMAXPROCS(procs) })}
}

func (b bursting) VerifyAll(batch []sig.Signed) bool {
	if len(batch) < burstSignatures {
		return b.Backend.VerifyAll(batch)
	}
	b.calm.Reset(burstFor)
	runtime.GOMAXPROCS(min(burstProcs, runtime.NumCPU()))
	var checking sync.WaitGroup
	var forged atomic.Bool
	for part := range slices.Chunk(batch, (len(batch)+burstProcs-1)/burstProcs) {
		checking.Go(func() {
			if !b.Backend.VerifyAll(part) {
				forged.Store(true)
			}
		})
	}
	checking.Wait()
	return !forged.Load()
}
