// Package founding makes a new network: its genesis and its first roster.
//
// It performs no I/O, and the same random bytes give the same network.
package founding

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// How many authorities New makes up, and how many sources where one is not trusted.
const localAuthorities, localSources = 3, 3

// Charter is a network founded from public keys alone.
type Charter struct {
	Genesis *genesis.Genesis
	Roster  *roster.Roster
}

// Draft founds a network of members under params, which must lack only
// FirstRoster. The authorities have yet to seed and sign the roster that it returns.
func Draft(params genesis.Genesis, sizes roster.Sizes, members []roster.Member) (*Charter, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	if err := sizes.Validate(len(members)); err != nil {
		return nil, err
	}
	first, err := roster.New(roster.Header{Version: 1, FromEpoch: 1, Sizes: sizes}, members)
	if err != nil {
		return nil, err
	}
	params.FirstRoster = first.ListDigest()
	return &Charter{Genesis: &params, Roster: first}, nil
}

// Network is a network with all of its secrets in one place, which suits tests,
// the simulator and trials on one machine.
type Network struct {
	Charter
	Keys         []*sig.PrivateKey // by peer id
	Source       *sig.PrivateKey   // source 0 of genesis, if it has any
	Sources      []*sig.PrivateKey // all those of genesis
	TicketSecret [32]byte          // shared by the sources, who put tickets in stamps with it
	Authorities  []*sig.PrivateKey

	net *sig.Network
}

// New founds a network of n peers under params, usually genesis.Defaults with a
// Start, and sizes, usually roster.DefaultSizes. It makes up every key, and signs
// the roster. With a nil address the peers get names that cannot be dialled.
func New(rand io.Reader, params *genesis.Genesis, sizes roster.Sizes, n int, address func(i int) string) (*Network, error) {
	return NewWith(sig.NewEd25519(), rand, params, sizes, n, address)
}

// NewWith is New for peers that will all use this backend, such as sigtest's.
func NewWith(backend sig.Backend, rand io.Reader, params *genesis.Genesis, sizes roster.Sizes, n int, address func(i int) string) (*Network, error) {
	if address == nil {
		address = func(i int) string { return fmt.Sprintf("peer-%d.invalid:7400", i) }
	}
	keys, err := generate(rand, 1+localAuthorities+max(n, 0))
	if err != nil {
		return nil, err
	}
	w := &Network{Source: keys[0], Authorities: keys[1 : 1+localAuthorities : 1+localAuthorities], Keys: keys[1+localAuthorities:]}
	if _, err := io.ReadFull(rand, w.TicketSecret[:]); err != nil {
		return nil, fmt.Errorf("generate the ticket secret: %w", err)
	}

	if w.Sources, err = sourcesFor(rand, &params.Policy, w.Source); err != nil {
		return nil, err
	}

	g := *params
	g.Sources, g.Authorities, g.Quorum = nil, nil, localAuthorities/2+1
	for _, key := range w.Sources {
		g.Sources = append(g.Sources, key.Public())
	}
	for _, key := range w.Authorities {
		g.Authorities = append(g.Authorities, key.Public())
	}
	members := make([]roster.Member, len(w.Keys))
	for i, key := range w.Keys {
		members[i] = roster.Member{ID: roster.ID(i), Key: key.Public(), Address: address(i)}
	}
	inParallel(len(members), func(i int) { members[i].VoteKey = backend.VoteKey(w.Keys[i]) })
	charter, err := Draft(g, sizes, members)
	if err != nil {
		return nil, err
	}
	w.Charter, w.net = *charter, sig.NewNetworkWith(charter.Genesis.ID(), backend)
	w.Roster, err = w.Sign(w.Roster)
	return w, err
}

func sourcesFor(rand io.Reader, p *genesis.Policy, first *sig.PrivateKey) ([]*sig.PrivateKey, error) {
	switch {
	case p.Trusts(genesis.OneSource):
		return []*sig.PrivateKey{first}, nil
	case slices.Contains(p.Schemes, "stamp"):
		others, err := generate(rand, localSources-1)
		return append([]*sig.PrivateKey{first}, others...), err
	}
	return nil, nil
}

func generate(rand io.Reader, n int) ([]*sig.PrivateKey, error) {
	seeds := make([][32]byte, n)
	for i := range seeds {
		if _, err := io.ReadFull(rand, seeds[i][:]); err != nil {
			return nil, fmt.Errorf("generate a key: %w", err)
		}
	}
	keys := make([]*sig.PrivateKey, n)
	inParallel(n, func(i int) { keys[i] = sig.FromSeed(seeds[i]) })
	return keys, nil
}

// inParallel calls do for each number below n.
func inParallel(n int, do func(i int)) {
	var workers sync.WaitGroup
	stride := runtime.GOMAXPROCS(0)
	for first := range min(stride, n) {
		workers.Go(func() {
			for i := first; i < n; i += stride {
				do(i)
			}
		})
	}
	workers.Wait()
}

// Sign returns r seeded and signed by a quorum of the authorities, under the policy of genesis.
func (w *Network) Sign(r *roster.Roster) (*roster.Roster, error) {
	return SignWith(r, &w.Genesis.Policy, w.net, w.Authorities)
}

// SignWith returns r seeded and signed by a quorum of a policy's authorities, whose keys are at hand.
func SignWith(r *roster.Roster, signers *genesis.Policy, net *sig.Network, authorities []*sig.PrivateKey) (_ *roster.Roster, err error) {
	for _, key := range authorities[:signers.Quorum] {
		if r, err = r.Draw(signers, net, key); err != nil {
			return nil, err
		}
	}
	for _, key := range authorities[:signers.Quorum] {
		if r, err = r.Sign(signers, net, key); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// Next returns the signed version after previous, to govern from that epoch. It has
// a new seed, and whatever changes are made to its draft: see roster.Draft.
func (w *Network) Next(previous *roster.Roster, fromEpoch uint64, changes ...func(*roster.Draft)) (*roster.Roster, error) {
	d := previous.Next(fromEpoch)
	for _, change := range changes {
		change(d)
	}
	r, err := d.Roster()
	if err != nil {
		return nil, err
	}
	return SignWith(r, previous.PolicyUnder(w.Genesis), w.net, w.Authorities)
}
