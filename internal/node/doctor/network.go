package doctor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	// maxDials bounds the calls under way at once; a peer has about 100 neighbours.
	maxDials = 128
	// maxNamed is how many unreachable neighbours a finding names.
	maxNamed = 3
)

func (p *patient) checkPorts(ctx context.Context) Finding {
	for _, port := range p.config.Ports() {
		if p.mayHold(port) {
			host, _, _ := net.SplitHostPort(port.Address)
			port.Address = net.JoinHostPort(host, "0") // The node itself has the port, but the host may be new.
		}
		if err := tryListen(port.Network, port.Address); err != nil {
			_, number, _ := net.SplitHostPort(port.Address)
			return failure(fmt.Sprintf("change %s in node.toml, or stop what has the port: ss -lntup 'sport = :%s' names it", port.Setting, number), "%v", err)
		}
	}
	if p.config.Alone {
		return good("API at %s; a node that is alone accepts no links", p.config.API)
	}
	if p.config.Follower {
		return good("API at %s; a follower accepts no links", p.config.API)
	}
	if p.early && p.status != nil {
		return good("API at %s; it accepts links from an epoch before it counts", p.config.API)
	}
	_, listening, _ := net.SplitHostPort(p.config.Listen)
	_, advertised, _ := net.SplitHostPort(p.self.Address)
	fix := fmt.Sprintf("let TCP port %s through to listen = '%s'; if the roster's address is wrong, ask the authorities to move it", advertised, p.config.Listen)
	switch {
	case p.status == nil && listening != advertised:
		return doubt(fix, "the node would listen on port %s, but peers dial %s", listening, p.self.Address)
	case p.status == nil:
		return good("nothing else has them")
	}
	// Only a doubt, since some NATs do not let a machine call its own public address.
	if err := tryDial(ctx, p.self.Address); err != nil {
		return doubt(fix, "peers dial %s, which cannot be reached from here: %v", p.self.Address, err)
	}
	return good("links at %s, API at %s", p.self.Address, p.config.API)
}

// mayHold is true of every port if a node is running, but has not named its own.
func (p *patient) mayHold(port home.Port) bool {
	if p.status == nil {
		return p.wantsToken() || p.hangs()
	}
	return len(p.status.Ports) == 0 || slices.Contains(p.status.Ports, port.Name())
}

// checkJuries asks whether enough of the roster is left for a jury to have a majority.
// Juries are drawn at random, so a random sample of the peers stands for any of them.
func (p *patient) checkJuries(ctx context.Context) Finding {
	if s := p.status; s != nil && s.Epoch > 0 && !s.Stale {
		return good("the network's updates are arriving")
	}
	others := slices.DeleteFunc(slices.Clone(p.roster.IDs()), func(id roster.ID) bool { return id == p.self.ID })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), maxDials)]
	tried := len(others) + 1 // This peer counts as there.
	there := tried - len(p.dial(ctx, others))
	found := fmt.Sprintf("%d of %d peers tried are there", there, tried)
	const fix = "if other operators see the same, and the rest are gone for good, ask the authorities for a roster without them (roster draft --leave); that takes no running node"
	switch {
	case 2*there <= tried:
		return failure(fix, "only %s: unless this machine is cut off, so many are gone that too few are left to sign listings", found)
	case 3*there < 2*tried:
		return doubt(fix, "only %s, so too few may be left to sign listings", found)
	default:
		return good("%s", found)
	}
}

// checkNeighbours goes by the node's word if it is running. If not, or if many
// are silent, it dials them, to tell a closed way from a refused link.
func (p *patient) checkNeighbours(ctx context.Context) Finding {
	s := p.status
	if p.early {
		s = nil
	}
	if s != nil && 3*s.Heard >= 2*len(s.Neighbours) && s.Heard > 0 {
		return good("%d of %d are answering", s.Heard, len(s.Neighbours))
	}
	if p.config.Follower {
		const fix = "let outgoing TCP through; if the members have all changed, run tallyfold follow with a present member's address"
		if s == nil {
			return good("a follower draws them when it starts")
		}
		return doubt(fix, "%d of %d members are answering; the follower is stale unless half do", s.Heard, len(s.Neighbours))
	}
	neighbours := overlay.New(p.genesis.ID(), p.roster).Neighbours(p.self.ID)
	all, unreached := len(neighbours), p.dial(ctx, neighbours)
	reached := all - len(unreached)
	const fix = "let outgoing TCP through to them, and check DNS; if they are down, tell their operators"
	found := fmt.Sprintf("%d of %d can be reached", reached, all)
	if len(unreached) > 0 {
		found += "; not " + strings.Join(unreached[:min(maxNamed, len(unreached))], ", ")
	}
	switch {
	case 2*reached < all:
		return failure(fix, "a node needs half, but %s", found)
	case s != nil && s.Cause != nil && s.Cause.Topic == "protocol":
		return failure(s.Cause.Fix, "%s, but %s", found, s.Cause.Found)
	case s != nil && 2*s.Heard < len(s.Neighbours):
		return failure("wait a few seconds; then tallyfold install a fresh copy of the rosters, in case this node missed some", "%s, but only %d are answering", found, s.Heard)
	case s != nil || 3*reached < 2*all:
		return doubt(fix, "%s; the node is stale unless half answer", found)
	default:
		return good("%s", found)
	}
}

// services returns the addresses of the authorities' services, as far as the node knows them.
func (p *patient) services() []string {
	if p.genesis == nil {
		return nil
	}
	directory, err := remote.OpenDirectory(p.dir, p.genesis)
	if err != nil {
		return nil // Only another user cannot read it, and the check of the disk says so.
	}
	return directory.Addresses()
}

// checkAuthorities only doubts, since the authorities may be the ones that are down.
func (p *patient) checkAuthorities(ctx context.Context, services []string) Finding {
	unreached := dialAll(ctx, services)
	reached := len(services) - len(unreached)
	if reached >= min(len(services), change.Quorum(p.latest.PolicyUnder(p.genesis))) {
		return good("%d of %d can be reached", reached, len(services))
	}
	return doubt("let outgoing TCP through to them, and check DNS; a peer that was dropped for absence then returns by itself while it runs",
		"only %d of %d can be reached, and a peer that does not check in is dropped; not %s", reached, len(services), strings.Join(unreached[:min(maxNamed, len(unreached))], ", "))
}

// dial returns the addresses of those peers that cannot be reached.
func (p *patient) dial(ctx context.Context, ids []roster.ID) (unreached []string) {
	addresses := make([]string, len(ids))
	for i, id := range ids {
		m, _ := p.roster.Member(id)
		addresses[i] = m.Address
	}
	return dialAll(ctx, addresses)
}

func dialAll(ctx context.Context, addresses []string) (unreached []string) {
	failed := make([]string, len(addresses))
	var dials errgroup.Group
	dials.SetLimit(maxDials)
	for i, address := range addresses {
		dials.Go(func() error {
			if tryDial(ctx, address) != nil {
				failed[i] = address
			}
			return nil
		})
	}
	_ = dials.Wait() // None returns an error.
	for _, address := range failed {
		if address != "" {
			unreached = append(unreached, address)
		}
	}
	return unreached
}

func tryDial(ctx context.Context, address string) error {
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func tryListen(network, address string) error {
	if network == "udp" {
		conn, err := net.ListenPacket(network, address)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	l, err := net.Listen(network, address)
	if err != nil {
		return err
	}
	return l.Close()
}
