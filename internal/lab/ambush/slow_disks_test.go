package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Every sync takes 1.4 s, as on a full machine, while listings keep coming.
func TestSlowDisksMakeNoMoreHeads(t *testing.T) {
	const lasting, syncSteps = 30 * time.Second, 14
	a := inCommittees(t)
	a.run(5 * time.Second)
	proposals, steps := map[string]bool{}, 0
	a.Watch(scene.Heads).Do(func(_, _ roster.ID, m wire.Message) { proposals[string(m.Body)] = true })
	a.keepDenying(lasting, func() {
		if steps++; steps%4 == 0 {
			a.deliver(a.item(evidence.Stamp), a.honest...)
		}
		for i, p := range a.peers {
			if p.diskHangs = true; p.syncing && (i+steps)%syncSteps == 0 {
				p.log.Sync()
				p.Synced(nil)
				p.syncing = false
			}
		}
	})
	if calm := int(lasting / params.Idle); len(proposals) > calm+1 {
		t.Errorf("%d heads were proposed, where %d would do", len(proposals), calm)
	}
}

// A witness goes by a head that it has not synced. It must vote for none that leads, even through such a head, to an entry which a crash would lose.
func TestAHeadThatIsNotSyncedGetsNoVoteForAnEntryThatIsNot(t *testing.T) {
	s := besiege(t)
	s.hangDisks()
	listing := s.hoarded(0, s.entry())
	s.say(s.crew[0], listing.Message(), s.honest...)
	if votes := s.askThrough(listing); votes > 0 {
		t.Errorf("heads that cover an entry which is on no disk got %d votes", votes)
	}
}

// The witnesses vote for a head that covers an entry only through its parent. A power cut then loses both heads.
func TestAPowerCutThatLosesHeadsFreesNoWitnessOfItsVote(t *testing.T) {
	s := besiege(t)
	s.Drop(scene.Heads, scene.From(s.honest...))
	listing := s.hoarded(0, s.entry())
	s.say(s.crew[0], listing.Message(), s.honest...)
	s.run(step)
	s.hangDisks()
	if s.askThrough(listing) == 0 {
		t.Fatal("setting up: nobody voted")
	}
	for _, id := range s.honest {
		s.peers[id].diskHangs = false
	}
	s.kill(s.crew[1:]...)
	s.restart(s.honest...)
	if votes := s.ask(5 * time.Second); votes > 0 {
		t.Errorf("heads that leave the entry out got %d votes", votes)
	}
	if s.ask(5*time.Second, listing) == 0 {
		t.Error("nor did those that name it get any")
	}
}

func (s *siege) hangDisks() {
	for _, id := range s.honest {
		s.peers[id].diskHangs = true
	}
}

// askThrough shows the honest peers a certified head that names an update, and returns the votes for its children.
func (s *siege) askThrough(named rules.Update) int {
	parent := s.Update(s.child(s.parent(5*time.Second), named)).Update()
	s.say(s.crew[0], parent.Message(), s.honest...)
	s.run(step)
	return s.askFor(2*time.Second, func() rules.Proposal { return s.child(parent) })
}

// Seed 88 of the soak. Nothing has been certified in this epoch, so by the last head, the first epoch's updates have yet to expire.
// No new head can be made without the votes of the wiped peers.
func TestWipedPeersFetchAllThatTheLastHeadCovers(t *testing.T) {
	const epoch = 30 * time.Second
	a := newArena(t, 34, epoch)
	wiped, away := a.honest[:9], a.liars
	a.deliver(a.item(evidence.Stamp), a.honest...)
	a.run(4*epoch - 3*time.Second - a.elapsed)
	a.kill(away...)
	a.kill(wiped...)
	a.run(6 * time.Second)
	a.Watch(scene.Updates).Do(func(_, _ roster.ID, m wire.Message) {
		if u, _ := rules.ReadUpdate(m); u.IsHead() && u.Epoch == 5 && u.Names == nil {
			t.Fatal("a head with no parent has broken the past")
		}
	})
	a.Drop(scene.Proposals).MayBeIdle() // A pulse would begin the epoch.
	a.wipe(wiped...)
	a.await("a head", 8*time.Second, func() bool {
		return a.peers[wiped[0]].Standing().Epoch == 5 && a.peers[wiped[0]].Standing().Head != nil
	})
}

func TestAPeerWhoseSyncsTakeTwoSecondsStaysCurrent(t *testing.T) {
	w := newTown(t, 12, 5*time.Minute)
	p, steps, syncing := w.peers[11], 0, time.Duration(0)
	p.diskHangs = true
	stale := w.staleInAMinute(p.id, func() {
		if steps++; steps%10 == 0 {
			w.deliver(w.item(evidence.Stamp), 0, 1, 2, 3, 4)
		}
		if p.syncing {
			syncing += step
		}
		if syncing == 2*time.Second {
			p.log.Sync()
			p.Synced(nil)
			p.syncing, syncing = false, 0
		}
	})
	if stale > 5*time.Second {
		t.Errorf("it is stale for %v of a minute", stale)
	}
}
