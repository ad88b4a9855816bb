package play

import (
	"net/http"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
)

const (
	lookupEvery = 200 * time.Millisecond
	tallyEvery  = time.Second
	reportEvery = 500 * time.Millisecond
	poolSize    = 64
)

// pool holds the latest few things of one kind that are worth asking about.
type pool struct {
	kept  []holding
	added int
}

func (p *pool) add(h holding) {
	if len(p.kept) < poolSize {
		p.kept = append(p.kept, h)
	} else {
		p.kept[p.added%poolSize] = h
	}
	p.added++
}

// subjects is what the samples are drawn from.
type subjects struct {
	narrow, wide, attacked, saved pool

	unseen     history.ItemID // an item below this has been offered before
	nextFollow history.Time
}

// noteOffer files an offered item, and returns the recipient whose report is
// to be followed, or -1. The choice is made before any node has seen the
// delivery, so it owes nothing to the delivery's fate.
func (p *player) noteOffer(s subject, to []int) (followed int) {
	now := p.net.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	all := &p.subjects
	if len(to) == 1 && s.id >= all.unseen {
		all.narrow.add(holding{subject: s})
	} else {
		all.wide.add(holding{subject: s})
	}
	all.unseen = max(all.unseen, s.id+1)

	if now < all.nextFollow {
		return -1
	}
	followed = to[p.random.IntN(len(to))]
	if p.liar[followed] {
		return -1
	}
	all.nextFollow = now + max(minFollowGap, followPerPeer/time.Duration(max(1, len(p.honest))))
	return followed
}

func (p *player) remember(in *pool, h holding) {
	p.mu.Lock()
	defer p.mu.Unlock()
	in.add(h)
}

// sample asks random honest peers about each pool in turn, until the audit.
func (p *player) sample(every time.Duration, ask func(peer int, about holding), pools ...*pool) {
	for turn := 0; len(p.honestHere()) > 0 && p.net.Sleep(every) && !p.audit.Load(); turn++ {
		p.mu.Lock()
		if kept := pools[turn%len(pools)].kept; len(kept) > 0 {
			peer, about := p.honest[p.random.IntN(len(p.honest))], kept[p.random.IntN(len(kept))]
			p.net.Go(func() { ask(peer, about) })
		}
		p.mu.Unlock()
	}
}

func (p *player) sampleLookups() {
	ask := func(peer int, about holding) { p.lookup(peer, about.subject) }
	p.sample(lookupEvery, ask, &p.subjects.wide, &p.subjects.narrow, &p.subjects.attacked)
}

func (p *player) sampleTallies() {
	ask := func(peer int, about holding) {
		if t := p.tally(peer, about.subject, about.epoch); t.Code == http.StatusOK {
			p.rec.Tally(t)
		} else {
			p.rec.Answer(t.Answer)
		}
	}
	every := tallyEvery
	if p.head.Machine > 0 {
		every *= 10 // A question is put to several whole committees, and many machines are asking.
	}
	p.sample(every, ask, &p.subjects.wide, &p.subjects.narrow, &p.subjects.attacked, &p.subjects.saved)
}

// follow asks after a report until it is saved or excused, or its holding ends.
func (p *player) follow(h holding) {
	end := p.epochStart(h.epoch + uint64(p.head.Hold))
	// The first wait is random, so that times to saved are not all rounded alike.
	for pause := time.Duration(p.draw(int(reportEvery))); p.net.Sleep(pause) && p.net.Now() < end; pause = reportEvery {
		switch answer := p.report(h); answer.Body.State {
		case client.Saved:
			p.remember(&p.subjects.saved, h)
			if p.head.Window > 0 {
				p.net.Go(func() { p.recall(saved{h, answer}) })
			}
			if p.Pursue != nil && p.Pursue(answer) && p.sleepUntil(end) {
				p.search(saved{h, answer}, p.honestHere())
				p.revisit(h)
			}
			return
		case client.Unsampled:
			return
		}
	}
}

// revisit asks, once in every epoch to come, about each kept epoch of a holding and about the first after it.
func (p *player) revisit(first holding) {
	expired := first.epoch + uint64(p.head.Hold)
	for now := expired; p.Revisit && now <= expired+keptEpochs; now++ {
		if !p.sleepUntil(p.epochStart(now)+p.head.Epoch/4) || p.audit.Load() {
			return
		}
		for h := first; h.epoch <= expired; h.epoch++ {
			if h.epoch+keptEpochs >= now {
				p.net.Go(func() { p.seek(h) })
			}
		}
	}
}

// seek audits a report in an epoch for which it is called saved, and otherwise records that epoch's tally.
func (p *player) seek(h holding) {
	if answer := p.report(h); answer.Body.State == client.Saved {
		p.search(saved{h, answer}, p.honestHere())
	} else {
		p.rec.Tally(p.tally(p.oneOf(p.honestHere()), h.subject, h.epoch))
	}
}
