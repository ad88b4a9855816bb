package play

import (
	"encoding/hex"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	cutOffFor = 7 * time.Second
	// cutOffMargin allows for machines that do not begin at quite the same time.
	cutOffMargin = 3 * time.Second
)

// auditStale cuts one peer off. Where the network cannot be partitioned, it
// pauses just over half of that peer's neighbours.
func (p *player) auditStale(peer int) {
	var others []int
	for other := range p.head.Nodes {
		if other != peer {
			others = append(others, other)
		}
	}
	if p.impose(trace.Line{Fault: trace.Partition, Sides: [][]int{{peer}, others}}) == nil {
		p.pester(peer, cutOffFor)
		p.fault(trace.Line{Fault: trace.Heal})
		return
	}
	if neighbours := p.status(peer).Neighbours; len(neighbours) > 0 {
		most := neighbours[:len(neighbours)/2+1]
		p.fault(trace.Line{Fault: trace.Pause, Peers: most})
		p.pester(peer, cutOffFor)
		p.fault(trace.Line{Fault: trace.Resume, Peers: most})
	}
}

// auditStaleTogether is for a network across machines, none of which can take
// most of a peer's neighbours away by itself. When the watch ends, each pauses
// all of its nodes but one.
func (p *player) auditStaleTogether() {
	p.net.Sleep(cutOffMargin) // The others may still be watching.
	var paused []int
	spared := -1
	p.mu.Lock()
	for peer, box := range p.mail {
		if box != nil && !p.damage.killed[peer] && !p.damage.paused[peer] {
			paused = append(paused, peer)
		}
	}
	p.mu.Unlock()
	if i := slices.IndexFunc(paused, func(peer int) bool { return !p.liar[peer] }); i >= 0 {
		spared, paused = paused[i], slices.Concat(paused[:i], paused[i+1:])
	}
	p.fault(trace.Line{Fault: trace.Pause, Peers: paused})
	if spared >= 0 {
		p.pester(spared, cutOffFor+cutOffMargin)
	} else {
		p.net.Sleep(cutOffFor + cutOffMargin)
	}
	p.fault(trace.Line{Fault: trace.Resume, Peers: paused})
	p.awaitFresh(p.honest, p.net.Now()+catchUpLimit)
}

// pester keeps asking a peer that has been cut off.
func (p *player) pester(peer int, d time.Duration) {
	probe := p.subject("", hex.EncodeToString(p.head.Network[:]))
	p.await(p.net.Now()+d, func() bool {
		p.lookup(peer, probe)
		p.status(peer)
		return false
	})
}
