package follower

import (
	"fmt"
	"io"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// WriteFiles writes all that a follower needs to begin: genesis.json, and then the chain of rosters.
func WriteFiles(w io.Writer, g *genesis.Genesis, chain *roster.Chain) error {
	if err := roster.WriteParts(w, g.Encode()); err != nil {
		return err
	}
	return chain.Send(w)
}

// ReadFiles is the inverse of WriteFiles. It believes only what follows from the network's id.
// It fails early, with roster.ErrOld, if the files do not reach the version that is wanted.
func ReadFiles(from io.Reader, network [32]byte, wanted uint64) (*genesis.Genesis, *roster.Chain, error) {
	part, err := roster.ReadPart(from, genesis.MaxSize)
	if err != nil {
		return nil, nil, err
	}
	g, err := genesis.Decode(part)
	if err != nil {
		return nil, nil, err
	}
	if g.ID() != network {
		return nil, nil, fmt.Errorf("it belongs to another network, %x", g.ID())
	}
	chain, err := roster.Receive(from, g, sig.NewNetwork(network), wanted)
	return g, chain, err
}
