package home

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const genesisFile = "genesis.json"

// ReadGenesis reads the genesis.json in dir.
func ReadGenesis(dir string) (*genesis.Genesis, error) {
	g, err := disk.Load(filepath.Join(dir, genesisFile), genesis.MaxSize, genesis.Decode)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s belongs to no network yet; found one with `tallyfold init`, or join one with `tallyfold install` (%w)", dir, err)
	}
	return g, err
}

// WriteGenesis writes the genesis.json in dir.
func WriteGenesis(dir string, g *genesis.Genesis) error {
	return disk.Write(filepath.Join(dir, genesisFile), g.Encode(), disk.Public)
}

// RosterPath returns where dir keeps that version.
func RosterPath(dir string, version uint64) string {
	return filepath.Join(dir, "rosters", fmt.Sprintf("%d.roster", version))
}

// ReadRosters reads the versions in dir, from 1 up to the first that is missing.
// It does not check their signatures.
func ReadRosters(dir string) ([]*roster.Roster, error) {
	var rosters []*roster.Roster
	var previous *roster.Roster
	for version := uint64(1); ; version++ {
		r, err := readRoster(RosterPath(dir, version), previous)
		if errors.Is(err, fs.ErrNotExist) && version > 1 {
			return rosters, nil
		}
		if err != nil {
			return nil, err
		}
		rosters, previous = append(rosters, r), r
	}
}

func readRoster(path string, previous *roster.Roster) (*roster.Roster, error) {
	f, size, err := disk.Open(path, roster.MaxSize)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r, err := roster.Read(f, size, previous)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// WriteRoster keeps r in dir.
func WriteRoster(dir string, r *roster.Roster) error {
	return disk.Stream(RosterPath(dir, r.Version), r, disk.Public)
}

// ReadChain reads and checks the genesis and rosters in dir. It takes no lock, so
// it works beside a running node.
func ReadChain(dir string) (*genesis.Genesis, *roster.Chain, error) {
	g, err := ReadGenesis(dir)
	if err != nil {
		return nil, nil, err
	}
	rosters, err := ReadRosters(dir)
	if err != nil {
		return nil, nil, err
	}
	chain, err := roster.NewChain(g, sig.NewNetwork(g.ID()), rosters...)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", dir, err)
	}
	return g, chain, nil
}
