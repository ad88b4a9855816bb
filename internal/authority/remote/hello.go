package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
)

// Prefix begins every path. It names the protocol version that last changed what is said here.
const Prefix = "/v3"

// The paths that anyone may call.
const (
	HelloPath   = Prefix + "/hello"
	GenesisPath = Prefix + "/genesis"
	// ChainPath has the versions that are kept, as roster.Chain.Send writes them.
	ChainPath = Prefix + "/chain"
	// VersionsPath, with a number after it, has one of those as its difference from the one before.
	VersionsPath = Prefix + "/versions/"
	// SealPath takes a member's proof that there is a version which the authority lacks.
	SealPath = Prefix + "/seal"
)

// Hello is a check-in, if it comes from a member, and may ask for a change to the caller's own place.
type Hello struct {
	Request  *change.Change `json:"request,omitempty"`
	Withdraw bool           `json:"withdraw,omitempty"` // a member takes its request back
	Contact  *Contact       `json:"contact,omitempty"`  // an authority's own

	Latest uint64 `json:"latest,omitempty"` // a running member's latest roster version
	Epoch  uint64 `json:"epoch,omitempty"`  // by its clock
	// Searched says that the caller has just dialled those whom an Answer missed. Notes has what they gave.
	Searched bool        `json:"searched,omitempty"`
	Notes    []link.Note `json:"notes,omitempty"`
}

// Answer is the answer to a Hello.
type Answer struct {
	Latest   uint64        `json:"latest"`          // the authority's latest roster version
	Final    bool          `json:"final,omitempty"` // it is sure that it has signed no later one
	Contacts []Contact     `json:"contacts"`
	Next     time.Duration `json:"next"`              // when to check in again
	Dropped  string        `json:"dropped,omitempty"` // the caller's last address, if it was dropped for absence and may return
	SeenAs   string        `json:"seen_as"`           // the caller's IP address
	Missing  []roster.ID   `json:"missing,omitempty"` // some silent members, for a member to search for

	// A request gets one of these, in words for a person.
	Refusal  string `json:"refusal,omitempty"`
	Progress string `json:"progress,omitempty"`
}

// Rosters is somebody's chain. It must be safe for concurrent use.
type Rosters interface {
	// Chain returns it as it is now, or nil before the first version.
	Chain() *roster.Chain
	// AddRoster checks and keeps the next version, as roster.Chain.Add does.
	AddRoster(*roster.Roster) error
	// Merge keeps a chain that is further ahead, as roster.Chain.Merge does.
	Merge(*roster.Chain) error
}

// Greet says hello, learns of other authorities from the answer, and gives the roster versions
// that either side has to the other. So one that was signed offline reaches the services too.
func (c *Client) Greet(ctx context.Context, hello Hello, contacts *Directory, rosters Rosters) (Answer, error) {
	answer, err := c.hello(ctx, hello)
	if err == nil {
		err = c.fetch(ctx, contacts.genesis, rosters, answer.Latest)
	}
	if err != nil {
		return answer, err
	}
	chain := rosters.Chain()
	if chain == nil {
		return answer, contacts.Learn(nil, answer.Contacts...)
	}
	if difference := chain.Difference(answer.Latest + 1); difference != nil {
		_, _ = c.do(ctx, http.MethodPost, VersionsPath, difference, MaxMessage) // Somebody else may have been quicker.
	} else if seal, ahead := chain.SealAfter(answer.Latest); ahead {
		_, _ = c.do(ctx, http.MethodPost, SealPath, seal.Encode(), MaxMessage) // The next hello tries again.
	}
	return answer, contacts.Learn(chain.Latest(), answer.Contacts...)
}

func (c *Client) hello(ctx context.Context, hello Hello) (answer Answer, err error) {
	body, _ := json.Marshal(hello) // Strings, numbers and bytes always encode.
	data, err := c.do(ctx, http.MethodPost, HelloPath, body, MaxMessage)
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	return answer, err
}

// fetch brings rosters up to a version: by differences, if the authority still keeps them.
func (c *Client) fetch(ctx context.Context, g *genesis.Genesis, rosters Rosters, version uint64) error {
	for version > 0 {
		held := rosters.Chain()
		switch {
		case held == nil || version >= held.Latest().Version+roster.Kept:
			chain, err := c.receiveChain(ctx, g, version)
			if err != nil {
				return err
			}
			return rosters.Merge(chain)
		case version <= held.Latest().Version:
			return nil
		}
		difference, err := c.Get(ctx, fmt.Sprint(VersionsPath, held.Latest().Version+1), roster.MaxDifference)
		if err != nil {
			return err
		}
		next, err := held.Rebuild(difference)
		if err != nil {
			return err
		}
		// Another authority may have been quicker.
		if err := rosters.AddRoster(next); err != nil && !errors.Is(err, roster.ErrKnown) && !errors.Is(err, roster.ErrOld) {
			return err
		}
	}
	return nil
}

func (c *Client) receiveChain(ctx context.Context, g *genesis.Genesis, version uint64) (*roster.Chain, error) {
	body, err := c.open(ctx, http.MethodGet, ChainPath, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	chain, err := roster.Receive(body, g, sig.NewNetwork(g.ID()), version)
	if err != nil {
		return nil, fmt.Errorf("the rosters from %s: %w", c.address, err)
	}
	return chain, nil
}
