package play

// Across machines, every player goes through the whole audit. Each imposes faults on its own peers
// alone, and they meet wherever a step must wait for the others, or needs what one of them has seen.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

const (
	// rollPatience is for the first meeting, to which all set out at the same time.
	rollPatience = 10 * time.Second
	// stepPatience is longer than any step of the audit.
	stepPatience = savingLimit + searchLimit + RequestTimeout
)

// team is the machines that audit together. It may be just this one.
type team struct {
	honest   []int // the peers of those that came to the first meeting, if they are on the roster to stay
	meetings int
	metAt    history.Time // when the last came to the latest, by its own clock
	broken   bool         // a meeting failed, which ends the audit
}

// note is what a machine brings to a meeting.
type note[T any] struct {
	Now  history.Time
	News T
}

// callRoll finds out which machines are left.
func (p *player) callRoll() {
	came := meetWithin(p, rollPatience, true)
	for _, peer := range onRoster(p.rosterAt(math.MaxUint64), p.members(p.everyone())) {
		if !p.liar[peer] && came[p.machineOf(peer)] {
			p.team.honest = append(p.team.honest, peer)
		}
	}
}

func (p *player) machineOf(peer int) int { return peer % max(1, p.head.Machines) }

// leads says whether this is the machine that does what only one should.
func (p *player) leads() bool { return p.mail[p.team.honest[0]] != nil }

// keepStep returns when all machines have got this far.
func (p *player) keepStep() { meet(p, false) }

// anyOf says whether something is true on any machine.
func (p *player) anyOf(here bool) bool { return slices.Contains(meet(p, here), true) }

// pooled returns the lists of all machines as one.
func pooled[T any](p *player, here []T) []T { return slices.Concat(meet(p, here)...) }

// meet returns every machine's news, in the same order on each.
func meet[T any](p *player, news T) (all []T) {
	byMachine := meetWithin(p, stepPatience, news)
	for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
		all = append(all, byMachine[machine])
	}
	return all
}

func meetWithin[T any](p *player, patience time.Duration, news T) map[int]T {
	p.team.metAt = p.net.Now()
	if p.Meet == nil {
		return map[int]T{0: news}
	}
	if p.team.broken {
		return nil
	}
	p.team.meetings++
	notes, err := p.Meet(fmt.Sprint("audit ", p.team.meetings), note[T]{p.team.metAt, news}, patience)
	all := map[int]T{}
	for machine, text := range notes {
		var n note[T]
		if err == nil {
			err = json.Unmarshal(text, &n)
		}
		all[machine], p.team.metAt = n.News, max(p.team.metAt, n.Now)
	}
	if err != nil {
		p.team.broken = true
		p.announce(fmt.Sprint("giving up the audit: ", err))
		return nil
	}
	// Clocks differ a little. The record must show that what follows came after all that went before.
	p.sleepUntil(p.team.metAt)
	return all
}

// drawHonest returns a list of one honest peer, the same on every machine. It is empty if they could not meet.
func (p *player) drawHonest() []int {
	var drawn []int
	if p.leads() {
		drawn = append(drawn, p.team.honest[p.draw(len(p.team.honest))])
	}
	return pooled(p, drawn)
}

// savedNews is a saved report, as one machine tells the others of it.
type savedNews struct {
	Item   history.Item
	Epoch  uint64
	Answer history.Report
}

// findSaved has the leading machine look for saved reports, and returns them on all.
func (p *player) findSaved(look func() []saved) (found []saved) {
	var news []savedNews
	if p.leads() {
		for _, s := range look() {
			news = append(news, savedNews{s.Item, s.epoch, s.answer})
		}
	}
	for _, n := range pooled(p, news) {
		item := p.subject(n.Item.Scheme, n.Item.Fingerprint)
		n.Answer.Item = item.id // Each machine numbers items by itself.
		found = append(found, saved{holding{item, n.Answer.Peer, n.Epoch}, n.Answer})
	}
	return found
}

// askersFor deals out the searches among the machines that have some of the askers.
// It returns this machine's askers if it is to make search i, and otherwise none.
func (p *player) askersFor(i int, askers []int) []int {
	if len(askers) == 0 {
		return nil
	}
	// They are spread over the roster, and so over the machines.
	if first := askers[i*len(askers)/(2*ownReports)%len(askers)]; p.mail[first] == nil {
		return nil
	}
	return p.local(askers)
}
