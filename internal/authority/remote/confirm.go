package remote

import (
	"context"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Confirm fetches the authorities' versions, and says whether there was then no later one. That takes the word
// of so many that any quorum which had signed one would have an honest authority among them.
func Confirm(ctx context.Context, key *sig.PrivateKey, g *genesis.Genesis, contacts []Contact, rosters Rosters) bool {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	latest := rosters.Chain().Latest()
	policy := latest.PolicyUnder(g)
	words := make(chan bool, len(policy.Authorities))
	for _, authority := range policy.Authorities {
		go func() {
			contact, found := lo.Find(contacts, func(c Contact) bool { return c.Key == authority })
			words <- found && hasNoneAfter(ctx, Dial(key, contact), latest.Version, g, rosters)
		}()
	}
	wanted := max(policy.Quorum, len(policy.Authorities)-policy.Quorum+1)
	for range policy.Authorities {
		if <-words {
			wanted--
		}
		if wanted == 0 {
			cancel()
		}
	}
	return wanted <= 0
}

func hasNoneAfter(ctx context.Context, c *Client, version uint64, g *genesis.Genesis, rosters Rosters) bool {
	defer c.Close()
	answer, err := c.hello(ctx, Hello{Latest: version})
	if err == nil {
		err = c.fetch(ctx, g, rosters, answer.Latest)
	}
	return err == nil && answer.Final && answer.Latest <= version
}
