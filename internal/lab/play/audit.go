package play

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	keptEpochs = 3 // members keep an epoch's reports until this many more have ended

	catchUpLimit = 20 * time.Second // for peers that have been restarted
	savingLimit  = 30 * time.Second // for the first of the audit's own reports
	searchLimit  = 20 * time.Second // for a sender among the holders

	ownReports  = 8 // new reports that a round of the audit starts with
	wholeRounds = 3 // the most crashes of whole committees, while searches are cut short
)

// runAudit gives every promise cases, whatever the trace held. It returns
// false if the network was shut down meanwhile.
func (p *player) runAudit() bool {
	p.callRoll()
	p.mend()
	p.keepStep()
	if len(p.team.honest) == 0 {
		return p.net.Sleep(0)
	}
	p.auditSaved(trace.Restart)
	if !p.auditSaved(trace.Wipe) {
		peer := p.drawHonest()
		p.fault(trace.Line{Fault: trace.Wipe, Peers: peer})
		p.awaitFresh(peer, p.net.Now()+catchUpLimit)
	}
	for _, peer := range p.drawHonest() {
		p.auditStale(peer)
	}
	return p.net.Sleep(0)
}

func (p *player) oneOf(peers []int) int { return peers[p.draw(len(peers))] }

// mend undoes what the trace left broken.
func (p *player) mend() {
	var repairs []trace.Line
	deadline := p.net.Now() + catchUpLimit
	p.await(deadline, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		repairs = p.damage.repairs()
		return len(p.events) == 0
	})
	for _, line := range repairs {
		p.fault(line)
	}
	if len(repairs) > 0 {
		p.awaitFresh(p.members(p.honestHere()), deadline)
	}
}

// awaitFresh waits until those of the peers that run here have an epoch and are not stale.
// An eclipsed peer stays stale, so one that has given an epoch for a while will do.
func (p *player) awaitFresh(peers []int, deadline history.Time) {
	const patience = 8 // answers
	peers = p.local(peers)
	p.inParallel(len(peers), func(i int) {
		answers := 0
		p.await(deadline, func() bool {
			a := p.status(peers[i])
			if a.Code == http.StatusOK {
				answers++
			}
			return a.Code == http.StatusOK && !a.Stale || answers > patience
		})
	})
}

// auditSaved tests promise 3 on members that come back by a restart or a wipe.
// It returns false if no member could be crashed.
func (p *player) auditSaved(comeback string) bool {
	candidates := p.findSaved(func() []saved { return append(p.savedByTrace(), p.savedAnew(comeback)...) })
	c := p.planCrash(candidates, comeback == trace.Wipe)
	if len(c.reports) == 0 {
		return false
	}
	p.survive(c, comeback)
	if comeback == trace.Restart {
		p.auditWholeCommittees(c)
	} else {
		p.revive(c)
	}
	return len(c.members) > 0
}

// auditWholeCommittees goes on with a crash, and now no member stays up.
// Receipts come from a majority, so one that did could hide what the others' disks lost.
func (p *player) auditWholeCommittees(c crash) {
	for round := 1; ; round++ {
		c.members = p.wholeCommittees(c)
		conclusive := p.survive(c, trace.Restart)
		p.revive(c)
		if conclusive || round == wholeRounds {
			return
		}
		// Epochs are short, or the machine slow. A report from the start of an epoch is kept longest.
		p.sleepUntil(p.epochStart(p.epochAt(p.team.metAt) + 1))
		candidates := p.findSaved(func() []saved { return p.savedAnew(fmt.Sprint("round ", round)) })
		if c = p.planCrash(candidates, false); len(c.reports) == 0 {
			return
		}
	}
}

// revive brings a crash's senders back.
func (p *player) revive(c crash) {
	p.fault(trace.Line{Fault: trace.Restart, Peers: c.senders})
	p.awaitFresh(slices.Concat(c.senders, c.members), p.net.Now()+catchUpLimit)
	p.keepStep()
}

// survive crashes senders and members, brings the members back, and looks for the reports.
// It returns false if every search was cut short.
func (p *player) survive(c crash, comeback string) bool {
	p.fault(trace.Line{Fault: trace.Kill, Peers: slices.Concat(c.senders, c.members)})
	p.keepStep()
	p.fault(trace.Line{Fault: comeback, Peers: c.members})

	// The members that crashed should have their say in the tally, but the
	// search must not lose all its time to them.
	now, left := p.net.Now(), searchLimit
	for _, r := range c.reports {
		left = min(left, p.keptUntil(r.epoch)-now)
	}
	p.awaitFresh(c.members, now+left/2)
	p.keepStep()

	askers := slices.DeleteFunc(slices.Clone(p.team.honest), c.crashed)
	if len(askers) == 0 {
		askers = c.members
	}
	var conclusive atomic.Bool
	p.inParallel(len(c.reports), func(i int) {
		if here := p.askersFor(i, askers); len(here) > 0 && p.search(c.reports[i], here) {
			conclusive.Store(true)
		}
	})
	return p.anyOf(conclusive.Load())
}

func (p *player) keptUntil(epoch uint64) history.Time { return p.epochStart(epoch + keptEpochs + 1) }

// saved is a report, and the answer that said that it is saved.
type saved struct {
	holding
	answer history.Report
}

// savedByTrace returns some of the trace's own reports, in the last epoch of
// their holding, if members will keep them for the whole search.
func (p *player) savedByTrace() []saved {
	p.mu.Lock()
	recent := slices.Clone(p.subjects.saved.kept)
	p.mu.Unlock()
	return p.gather(min(len(recent), ownReports), func(i int, _ func() bool) saved {
		h := recent[i]
		h.epoch += uint64(p.head.Hold - 1)
		if p.keptUntil(h.epoch) < p.net.Now()+searchLimit || p.epochStart(h.epoch) > p.net.Now() {
			return saved{}
		}
		return saved{h, p.report(h)}
	})
}

// savedAnew delivers new items until some of their reports are saved.
func (p *player) savedAnew(label string) []saved {
	deadline := p.net.Now() + savingLimit
	return p.gather(ownReports, func(i int, enough func() bool) (s saved) {
		attempt := 0
		p.await(deadline, func() bool {
			if s.epoch == 0 || s.answer.Body.State == client.Unsampled || p.net.Now() > p.epochStart(s.epoch+2) {
				attempt++
				s = saved{holding: p.deliverNew(fmt.Sprint(label, i, attempt))}
			}
			if s.epoch != 0 {
				s.answer = p.report(s.holding)
			}
			return s.answer.Body.State == client.Saved || enough()
		})
		return s
	})
}

// gather runs n attempts side by side, and returns those that found a saved
// report. An attempt can ask whether the others have found enough.
func (p *player) gather(n int, attempt func(i int, enough func() bool) saved) (found []saved) {
	const grace = time.Second // after the first find, so that it does not grow old
	var mu sync.Mutex
	enough := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(found) > 0 && p.net.Now() > found[0].answer.Received+grace
	}
	p.inParallel(n, func(i int) {
		if s := attempt(i, enough); s.answer.Body.State == client.Saved {
			mu.Lock()
			defer mu.Unlock()
			found = append(found, s)
		}
	})
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(found)
}

// deliverNew delivers an item that no trace has to a random honest peer. The
// result's epoch is 0 if the peer did not accept it.
func (p *player) deliverNew(label string) holding {
	fingerprint := sha256.Sum256(fmt.Appendf(p.head.Network[:], "audit %s", label))
	h := holding{subject: p.subject("", hex.EncodeToString(fingerprint[:])), peer: p.oneOf(p.local(p.team.honest))}
	p.rec.Offer(history.Offer{At: p.net.Now(), Item: h.id, To: []int{h.peer}})
	h.epoch = p.deliver(h.peer, []letter{{subject: h.subject}})[0]
	return h
}

// search asks for a report's tally until its sender is among the holders. It
// returns false if the report's epoch was dropped too soon to call it lost.
func (p *player) search(s saved, askers []int) bool {
	audit := history.Audit{Report: s.answer, Epoch: s.epoch}
	ample := p.keptUntil(s.epoch)-p.net.Now() >= min(searchLimit, 2*p.head.Epoch)
	deadline := min(p.net.Now()+searchLimit, p.keptUntil(s.epoch))
	found := p.await(deadline, func() bool {
		t := p.tally(askers[p.draw(len(askers))], s.subject, s.epoch)
		audit.Tallies = append(audit.Tallies, t)
		return slices.Contains(t.Body.Holders, s.peer)
	})
	if p.net.Sleep(0) { // A search that the lab's own shutdown ended has lost nothing.
		p.rec.Audit(audit)
	}
	return found || ample
}
