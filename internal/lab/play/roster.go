package play

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// bearers is how many members on each side of a partition are given a version. The rest have it from those.
const bearers = 3

// expectNewcomers gives this machine's newcomers their mailboxes, which stay shut for now.
func (p *player) expectNewcomers(line trace.Line) {
	for _, peer := range line.Join {
		if p.machineOf(peer) == p.head.Machine {
			p.mail[peer] = &mailbox{peer: peer, sparing: p.Sparing}
			p.mail[peer].early.Store(true)
		}
	}
}

// changeRoster makes the next version, as every machine does by itself, and starts its newcomers.
func (p *player) changeRoster(line trace.Line) error {
	next, keys, err := p.draft(line)
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.rosters = append(p.rosters, next)
	rosters := slices.Clip(p.rosters)
	p.mu.Unlock()
	v := history.Version{
		Number: next.Version, FromEpoch: next.FromEpoch, Leave: line.Leave,
		CommitteeSize: next.Sizes.CommitteeSize, Links: next.Sizes.Links, Seed: next.Seed,
	}
	for i, key := range keys {
		v.Join = append(v.Join, history.Newcomer{Peer: int(next.NextID) - len(keys) + i, Key: key.Public(), KeySeed: key.Seed()})
	}
	p.rec.Version(v)
	for i, n := range v.Join {
		if p.mail[n.Peer] == nil {
			continue
		}
		if err := p.net.Join(n.Peer, keys[i], rosters); err != nil {
			return err
		}
		p.welcome(n.Peer, next.FromEpoch)
	}
	if here := p.local(line.Join); line.At() < p.past.until && len(here) > 0 {
		p.recordOutage(here)
	}
	p.net.Go(func() { p.submit(next) })
	return nil
}

// draft returns the version that a line asks for, signed, and its newcomers' keys.
func (p *player) draft(line trace.Line) (_ *roster.Roster, keys []*sig.PrivateKey, _ error) {
	last := p.rosterAt(math.MaxUint64)
	if len(line.Join) > 0 && p.net.Address(slices.Max(line.Join)) == "" {
		return nil, nil, fmt.Errorf("the lab has no place for peer %d; add machines, or run as root with nftables", slices.Max(line.Join))
	}
	zero := int(p.epochAt(0))
	first := zero + trace.FirstEpoch(line.At(), p.head.Epoch, int(last.FromEpoch)-zero)
	next, err := p.Founded.Next(last, uint64(first), func(d *roster.Draft) {
		for range line.Join {
			key := sig.FromSeed(sha256.Sum256(fmt.Appendf(nil, "newcomer %d of %x", d.NextID, p.head.Network)))
			keys = append(keys, key)
			d.Join(key.Public(), p.Signer.VoteKey(key), p.net.Address(int(d.NextID)))
		}
		gone := map[roster.ID]bool{}
		for _, peer := range line.Leave {
			gone[roster.ID(peer)] = true
		}
		d.LeaveAll(gone)
		d.WritesOff = len(gone) > 0 // As in any draft that removes peers unasked.
		d.Sizes = p.Header.SizesFor(d.Len())
	})
	if err == nil {
		err = next.Sizes.CheckWindow(next.Len()) // The checker knows of one window.
	}
	return next, keys, err
}

// welcome watches a newcomer from now on. A node discards the mail from before its first epoch, so that waits.
func (p *player) welcome(peer int, firstEpoch uint64) {
	p.mu.Lock()
	p.honest = append(slices.Clip(p.honest), peer)
	p.mu.Unlock()
	p.watch(peer)
	p.net.Go(func() {
		p.sleepUntil(p.epochStart(firstEpoch))
		p.mail[peer].early.Store(false)
	})
}

// submit gives a version to a few of this machine's members on each side of a partition.
// While none of a side takes it, it tries again.
func (p *player) submit(next *roster.Roster) {
	taken := map[int]bool{}
	p.await(math.MaxInt64, func() bool {
		spread := true
		for _, side := range p.sides(p.members(p.honestHere())) {
			if slices.ContainsFunc(side, func(peer int) bool { return taken[peer] }) {
				continue
			}
			before, first := len(taken), p.draw(len(side))
			for _, peer := range slices.Concat(side[first:], side[:first]) {
				if len(taken) < before+bearers && p.running(peer) && p.net.Node(peer).AddRoster(next) == nil {
					taken[peer] = true
				}
			}
			spread = spread && len(taken) > before
		}
		return spread || p.audit.Load()
	})
}

// sides groups peers by their side of the partition. No group is empty.
func (p *player) sides(peers []int) [][]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	groups := make([][]int, 1+len(p.damage.sides))
	for _, peer := range peers {
		side := 1 + slices.IndexFunc(p.damage.sides, func(side []int) bool { return slices.Contains(side, peer) })
		groups[side] = append(groups[side], peer)
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return len(group) == 0 })
}

func (p *player) running(peer int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.damage.killed[peer] && !p.damage.paused[peer]
}

// rosterAt returns the version that governs an epoch.
func (p *player) rosterAt(epoch uint64) (r *roster.Roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, version := range p.rosters {
		if version.FromEpoch <= epoch {
			r = version
		}
	}
	return r
}

// members returns those of some peers that are on the roster now.
func (p *player) members(peers []int) []int {
	return onRoster(p.rosterAt(p.epochAt(p.net.Now())), peers)
}

func onRoster(r *roster.Roster, peers []int) []int {
	return slices.DeleteFunc(slices.Clone(peers), func(peer int) bool {
		_, is := r.Member(roster.ID(peer))
		return !is
	})
}

// everyone returns all the peers that there have been.
func (p *player) everyone() (peers []int) {
	for id := range p.rosterAt(math.MaxUint64).NextID {
		peers = append(peers, int(id))
	}
	return peers
}

// honestHere returns this machine's honest peers, on the roster or not.
func (p *player) honestHere() []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.honest
}
