package play

import (
	"encoding/hex"
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

const cutOffFor = 7 * time.Second

// auditStale cuts one peer off. Where the network cannot be partitioned, it
// pauses just over half of that peer's neighbours.
func (p *player) auditStale(peer int) {
	var others []int
	for _, other := range p.everyone() {
		if other != peer {
			others = append(others, other)
		}
	}
	refusal := p.impose(trace.Line{Fault: trace.Partition, Sides: [][]int{{peer}, others}})
	if !p.anyOf(refusal != nil) {
		p.pester(peer, cutOffFor)
		p.fault(trace.Line{Fault: trace.Heal})
		return
	}
	if refusal == nil {
		p.fail(errors.New("some machines can impose a partition and some cannot, so the record of this one is false"))
		return
	}
	var neighbours []int
	if p.mail[peer] != nil {
		neighbours = p.status(peer).Neighbours
	}
	if neighbours = pooled(p, neighbours); len(neighbours) > 0 {
		most := neighbours[:len(neighbours)/2+1]
		p.fault(trace.Line{Fault: trace.Pause, Peers: most})
		p.keepStep()
		p.pester(peer, cutOffFor)
		p.fault(trace.Line{Fault: trace.Resume, Peers: most})
	}
}

// pester keeps asking a peer that has been cut off. The other machines wait for the one that runs it.
func (p *player) pester(peer int, d time.Duration) {
	defer p.keepStep()
	if p.mail[peer] == nil {
		return
	}
	probe := p.subject("", hex.EncodeToString(p.head.Network[:]))
	p.await(p.net.Now()+d, func() bool {
		p.lookup(peer, probe)
		p.status(peer)
		return false
	})
}
