package inlet

// This file keeps the checks that come beyond what the peer takes. To have them wait would cost every verdict, and count no more.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/backlog"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// For so long after a refusal, checks go straight to the backlog.
	beyondFor = time.Second
	// syncEvery bounds what a power cut loses of the backlog.
	syncEvery = time.Second
	// askAgain is how soon the backlog is offered to a peer that had no room.
	askAgain = 250 * time.Millisecond
	// maxAhead sightings in memory leave no room for second copies.
	maxAhead = maxQueued / 4
)

// errBeyond sends a check that was waiting for the peer to the backlog.
var errBeyond = errors.New("the sighting is beyond what the node takes")

// A way is what is to be done with a check's sighting.
type way int

const (
	mustWait way = iota
	isOnDisk
	hasPlace
	hasNoPlace
)

// sort takes the time at which the check came, by the node's clocks and by Go's.
func (in *Inlet) sort(item evidence.Item, came clock.Time, now time.Time) way {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.turnTo(in.genesis.EpochAt(came.Wall))
	was, again := in.seen[item]
	if was.saved {
		in.counts.repeated++
		return isOnDisk
	}
	// After a restart only the wall clock can say when a sighting came.
	if beyond := came.Mono < in.beyondUntil || in.isFull(1); !beyond || !in.sureOfClock {
		return mustWait
	}
	if again && !was.queued && len(in.queue) < maxAhead { // A second copy may be a campaign's, and goes ahead of the backlog.
		in.seen[item] = known{queued: true, backlogged: was.backlogged}
		in.enqueue(sighting{item: item, came: came.Mono})
	}
	switch {
	case was.backlogged:
		in.counts.repeated++
		return isOnDisk
	case in.backlog.Reserve(now):
		return hasPlace
	case !again:
		in.seen[item] = known{}
	}
	in.drop(1)
	return hasNoPlace
}

// noteRefusal sends the checks that wait for the peer to the backlog, and those that follow them.
func (in *Inlet) noteRefusal(now time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.sureOfClock {
		return
	}
	in.beyondUntil = now + beyondFor
	in.queue = slices.DeleteFunc(in.queue, func(s sighting) bool {
		if s.isCheck {
			s.outcomes <- outcome{err: errBeyond}
		}
		return s.isCheck
	})
}

// keepForLater says whether the backlog has taken a sighting.
func (in *Inlet) keepForLater(s backlog.Sighting) bool {
	if in.backlog.Reserve(time.Now()) {
		return in.write([]backlog.Sighting{s})
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.drop(1)
	return false
}

// write takes sightings that have their places, and says whether they are in the backlog.
func (in *Inlet) write(sightings []backlog.Sighting) bool {
	err := in.backlog.Write(sightings)
	in.mu.Lock()
	defer in.mu.Unlock()
	if err != nil {
		in.drop(len(sightings))
		return false
	}
	in.counts.backlogged += uint64(len(sightings))
	for _, s := range sightings {
		if in.genesis.EpochAt(s.Came) == in.seenIn {
			k := in.seen[s.Item]
			k.backlogged = true
			in.seen[s.Item] = k
		}
	}
	signal(in.unsynced)
	signal(in.unworked)
	return true
}

// KeepBacklog loads the backlog in a folder, syncs it and works it off, until ctx is done.
func (in *Inlet) KeepBacklog(ctx context.Context, dir string, log *slog.Logger) {
	for tries := 0; ; tries++ {
		err := in.backlog.Load(dir)
		if err == nil {
			break
		}
		if tries == 0 {
			log.Warn("checks beyond this node's rate will not be counted until their folder can be read", "error", err)
		}
		if !rest(ctx, time.Minute) {
			return
		}
	}
	synced := make(chan struct{})
	go func() {
		defer close(synced)
		in.keepSyncing(ctx, log)
	}()
	for in.workOff(ctx) {
	}
	<-synced
}

func (in *Inlet) keepSyncing(ctx context.Context, log *slog.Logger) {
	defer in.backlog.Close()
	for failing, going := false, true; going; {
		select {
		case <-in.unsynced:
		case <-ctx.Done():
		}
		going = rest(ctx, syncEvery)
		err := in.backlog.Sync()
		if err != nil && !failing {
			log.Warn("a power cut may lose the checks that wait to be counted", "error", err)
		}
		failing = err != nil
	}
}

// workOff gives the peer the newest part, or waits for one. It returns false once ctx is done.
func (in *Inlet) workOff(ctx context.Context) bool {
	part, sightings, err := in.backlog.Newest()
	switch {
	case part == nil:
		select {
		case <-in.unworked:
		case <-ctx.Done():
		}
		return rest(ctx, askAgain) // So that a part has more than a few.
	case err != nil:
		in.backlog.PutOff(part)
		return rest(ctx, askAgain)
	case !in.hasRoomFor(sightings):
		return rest(ctx, askAgain)
	}
	mark, rejected, given := in.give(ctx, sightings)
	if !given || in.node.AwaitDurable(ctx, mark) != nil { // The part stays, for a run whose disk works.
		return rest(ctx, time.Minute)
	}
	damaged := max(0, in.backlog.Remove(part)-len(sightings))
	in.mu.Lock()
	defer in.mu.Unlock()
	in.counts.taken += uint64(len(sightings) - rejected)
	in.drop(rejected + damaged)
	return true
}

// hasRoomFor says whether the peer could take all at once. As they are then given no faster than its rate, they take nothing from new mail.
func (in *Inlet) hasRoomFor(sightings []backlog.Sighting) (room bool) {
	items := lo.Map(sightings, func(s backlog.Sighting, _ int) evidence.Item { return s.Item })
	in.node.With(func(now clock.Time, m peer.Machine) { room = m.SureOfClock(now) && m.HasRoom(now, items) })
	return room
}

// give returns the mark at which the sightings are on disk, but for those that the network would never count.
func (in *Inlet) give(ctx context.Context, sightings []backlog.Sighting) (mark peer.Mark, rejected int, given bool) {
	const turnEvery = peer.MailPerTurn * time.Second / params.MailPerSecond
	for len(sightings) > 0 {
		var err error
		next := time.Now().Add(turnEvery)
		in.node.With(func(now clock.Time, m peer.Machine) {
			for range min(len(sightings), peer.MailPerTurn) {
				s, epoch := sightings[0], uint64(0)
				if err = peer.ErrUndated; m.SureOfClock(now) {
					epoch, err = offer(m, now, s.Item, now.Wall.Sub(s.Came))
				}
				if errors.Is(err, peer.ErrOverloaded) || errors.Is(err, peer.ErrNoEpoch) || errors.Is(err, peer.ErrDisk) {
					next = next.Add(askAgain)
					return
				}
				if sightings = sightings[1:]; err != nil || epoch == 0 {
					rejected++
				} else {
					mark = m.Appended()
				}
			}
		})
		if errors.Is(err, peer.ErrDisk) || !rest(ctx, time.Until(next)) {
			return 0, 0, false
		}
	}
	return mark, rejected, true
}

// rest returns false if ctx is done.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
