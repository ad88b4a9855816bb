package remote

// An authority cannot tell a member that has gone from one that cannot reach it. So those who check in search for the silent.

import (
	"context"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
)

// MaxSought is how many members one check-in searches for.
const MaxSought = 64

// CheckIn is Greet for a running member. If the authority misses others, it dials them, and brings it their notes.
func (c *Client) CheckIn(ctx context.Context, contacts *Directory, rosters Rosters) (Answer, error) {
	hello := Hello{Epoch: contacts.genesis.EpochAt(time.Now())}
	if chain := rosters.Chain(); chain != nil {
		hello.Latest = chain.Latest().Version
	}
	answer, err := c.Greet(ctx, hello, contacts, rosters)
	if err == nil && len(answer.Missing) > 0 {
		notes := search(ctx, contacts.genesis, rosters.Chain().Latest(), answer.Missing)
		_, err = c.hello(ctx, Hello{Epoch: hello.Epoch, Searched: true, Notes: notes})
	}
	return answer, err
}

// search returns the true notes that some members give in time.
func search(ctx context.Context, g *genesis.Genesis, r *roster.Roster, missing []roster.ID) (notes []link.Note) {
	ctx, cancel := context.WithTimeout(ctx, min(Timeout, g.Epoch)/2)
	defer cancel()
	var addresses []string
	for _, id := range missing[:min(len(missing), MaxSought)] {
		if member, enrolled := r.Member(id); enrolled {
			addresses = append(addresses, member.Address)
		}
	}
	network := sig.NewNetwork(g.ID())
	for note, err := range askAll(ctx, addresses, link.FetchNote) {
		if err == nil && note.Verify(network, r) {
			notes = append(notes, note)
		}
	}
	return notes
}
