package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// ErrTryLater is in Install's error if too few authorities have answered.
var ErrTryLater = errors.New("try again later")

// Install gives dir the genesis, rosters and contacts of the network that a link names. Its rosters may not be the latest.
//
// That a chain follows from genesis is not enough: those who were once a quorum can sign another history from their
// time on, and one of them may still be an authority. So Install asks all of the link's authorities at once, and takes
// a chain that a quorum of them bear out. If so many do not answer, more than can be lying will do, provided that none disagrees.
func Install(ctx context.Context, dir string, key *sig.PrivateKey, link change.Link) (*Folder, error) {
	if held, err := home.ReadGenesis(dir); err == nil && held.ID() != link.Network {
		return nil, fmt.Errorf("%s belongs to network %.8x; use a new folder for %.8x", dir, held.ID(), link.Network)
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(link.Addresses)))
	var heard []account
	var failures []error
	for a, err := range askAll(ctx, addresses, func(ctx context.Context, address string) (account, error) {
		return fetchAccount(ctx, address, key, link.Network)
	}) {
		if err != nil {
			failures = append(failures, err)
			continue
		}
		heard = append(heard, a)
		if best, witnesses := bestAttested(heard); witnesses >= agree.Quorum(len(addresses)) {
			if f, err := adopt(dir, best, heard); err != nil || len(f.Directory.Contacts()) >= change.Quorum(f.Policy()) {
				return f, err
			}
		}
	}
	best, witnesses := bestAttested(heard)
	switch {
	case witnesses < len(heard) && witnesses < agree.Quorum(len(addresses)):
		return nil, fmt.Errorf("the authorities of network %.8x give rosters of different histories, and no quorum agree; tell them", link.Network)
	case witnesses <= agree.Tolerated(len(addresses)):
		if f, err := OpenFolder(dir); err == nil && f.Chain() != nil && len(f.Directory.Contacts()) > 0 && witnesses > 0 {
			return f, nil // It was installed before, and takes only what goes on from that.
		}
		return nil, fmt.Errorf("only %d of the %d authorities of network %.8x answer; %w:\n%w", witnesses, len(addresses), link.Network, ErrTryLater, errors.Join(failures...))
	}
	f, err := adopt(dir, best, heard)
	if err == nil && len(f.Directory.Contacts()) == 0 {
		return nil, fmt.Errorf("those who answer for network %.8x know where none of its authorities is; ask for a new link", link.Network)
	}
	return f, err
}

// askAll asks each at once, so that a slow one holds up no other, and yields the answers as they come.
func askAll[Whom, T any](ctx context.Context, all []Whom, ask func(context.Context, Whom) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		type result struct {
			answer T
			err    error
		}
		results := make(chan result, len(all))
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, whom := range all {
			asking.Go(func() {
				answer, err := ask(ctx, whom)
				results <- result{answer, err}
			})
		}
		for range all {
			if r := <-results; !yield(r.answer, r.err) {
				return
			}
		}
	}
}

// An account is what one authority says of a network.
type account struct {
	genesis  *genesis.Genesis
	chain    *roster.Chain // nil before the first version
	contacts []Contact
}

func fetchAccount(ctx context.Context, address string, key *sig.PrivateKey, network [32]byte) (account, error) {
	var speaker atomic.Value
	config := TLS(key)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		speaker.Store(KeyOf(&state))
		return nil
	}
	c := newClient(address, config)
	defer c.Close()
	a := account{genesis: new(genesis.Genesis)}
	if err := c.GetJSON(ctx, GenesisPath, MaxMessage, a.genesis); err != nil {
		return a, err
	}
	if a.genesis.ID() != network {
		return a, fmt.Errorf("%s serves network %.8x", address, a.genesis.ID())
	}
	answer, err := c.hello(ctx, Hello{})
	if a.contacts = answer.Contacts; err == nil && answer.Latest > 0 {
		a.chain, err = c.receiveChain(ctx, a.genesis, answer.Latest)
	}
	if err == nil && !a.names(speaker.Load().(sig.PublicKey)) {
		err = fmt.Errorf("%s has not yet got the roster that makes it an authority", address)
	}
	return a, err
}

// names says whether a key is or was an authority's, by this account. One that is not in its own
// account is so far behind that it would bear out whatever those before it have made up.
func (a account) names(key sig.PublicKey) bool {
	named := func(s roster.Seal) bool { return slices.Contains(s.PolicyUnder(a.genesis).Authorities, key) }
	return slices.Contains(a.genesis.Authorities, key) || a.chain != nil && slices.ContainsFunc(a.chain.Changes(), named)
}

// bearsOut says whether another's chain is a's own, or goes on from it by the word of a's latest authorities.
// An older chain is not borne out, true as it may be: its authorities could go on from it as they liked.
func (a account) bearsOut(other account) bool {
	switch {
	case a.chain == nil:
		return other.chain == nil || other.chain.Latest().Version == 1
	case other.chain == nil || other.chain.Latest().Version < a.chain.Latest().Version:
		return false
	}
	_, err := a.chain.Merge(other.chain)
	return err == nil
}

// bestAttested returns the account that the most bear out, and how many those are.
func bestAttested(heard []account) (best account, most int) {
	for _, candidate := range heard {
		witnesses := 0
		for _, a := range heard {
			if a.bearsOut(candidate) {
				witnesses++
			}
		}
		if witnesses > most {
			best, most = candidate, witnesses
		}
	}
	return best, most
}

// adopt keeps an account in dir. Contacts are signed, so it takes those from everyone.
func adopt(dir string, a account, heard []account) (*Folder, error) {
	if err := home.WriteGenesis(dir, a.genesis); err != nil {
		return nil, err
	}
	f, err := OpenFolder(dir)
	if err != nil && a.chain != nil && home.WriteChain(dir, a.chain) == nil { // Its rosters may be damaged.
		f, err = OpenFolder(dir)
	}
	if err == nil && a.chain != nil {
		err = f.Merge(a.chain)
	}
	for i := 0; i < len(heard) && err == nil; i++ {
		err = f.Directory.Learn(f.Roster(0), heard[i].contacts...)
	}
	return f, err
}
