package follower

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Files writes all that a follower needs to begin: genesis.json, the first roster, and each later version's
// difference from the one before. Each comes after its length in four bytes, and a length of 0 ends them.
//
// Strangers ask for them, so whatever takes long to work out is kept. It is safe for concurrent use.
type Files struct {
	mu          sync.Mutex
	firstSize   int64
	differences [][]byte
}

// Write writes a network's files.
func (f *Files) Write(w io.Writer, g *genesis.Genesis, rosters []*roster.Roster) error {
	firstSize, differences := f.prepare(rosters)
	if err := writePart(w, g.Encode()); err != nil {
		return err
	}
	// The first roster can be 50 MB, so it is never held whole.
	if err := binary.Write(w, binary.BigEndian, uint32(firstSize)); err != nil {
		return err
	}
	if _, err := rosters[0].WriteTo(w); err != nil {
		return err
	}
	for _, difference := range differences {
		if err := writePart(w, difference); err != nil {
			return err
		}
	}
	return writePart(w, nil)
}

func (f *Files) prepare(rosters []*roster.Roster) (firstSize int64, differences [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.firstSize == 0 {
		f.firstSize, _ = rosters[0].WriteTo(io.Discard)
	}
	for i := len(f.differences) + 1; i < len(rosters); i++ {
		f.differences = append(f.differences, rosters[i].Difference(rosters[i-1]))
	}
	return f.firstSize, f.differences
}

func writePart(w io.Writer, part []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(part))), part...))
	return err
}

// ReadFiles is the inverse of Files.Write. It believes only what follows from the network's id.
func ReadFiles(from io.Reader, network [32]byte) (*genesis.Genesis, *roster.Chain, error) {
	g, err := readPart(from, genesis.MaxSize, genesis.Decode)
	if err != nil {
		return nil, nil, err
	}
	if g.ID() != network {
		return nil, nil, fmt.Errorf("it belongs to another network, %x", g.ID())
	}
	first, err := readPart(from, roster.MaxSize, roster.Decode)
	if err != nil {
		return nil, nil, err
	}
	chain, err := roster.NewChain(g, sig.NewNetwork(network), first)
	for err == nil {
		var next *roster.Roster
		if next, err = readPart(from, roster.MaxDifference, chain.Rebuild); err == nil {
			err = chain.Add(next)
		}
	}
	if !errors.Is(err, errEnd) {
		return nil, nil, err
	}
	return g, chain, nil
}

var errEnd = errors.New("the files end")

func readPart[T any](from io.Reader, limit uint32, decode func([]byte) (*T, error)) (*T, error) {
	var size uint32
	switch err := binary.Read(from, binary.BigEndian, &size); {
	case err != nil:
		return nil, fmt.Errorf("it sent too little: %w", err)
	case size == 0:
		return nil, errEnd
	case size > limit:
		return nil, fmt.Errorf("it offers a file of %d bytes, and the limit is %d", size, limit)
	}
	part := make([]byte, size)
	if _, err := io.ReadFull(from, part); err != nil {
		return nil, fmt.Errorf("it sent too little: %w", err)
	}
	return decode(part)
}
