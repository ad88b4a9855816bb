package home

// This file keeps the versions that have left the chain, so that what was signed under them can still be verified, or read from the log.
// Each is kept as its difference from the one before, and now and then one is kept whole.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	differenceSuffix = ".difference"
	pastSuffix       = ".past"
	// wholeEvery bounds how many differences it takes to rebuild a version.
	wholeEvery = 1024
)

func versionPath(dir string, version uint64, suffix string) string {
	return filepath.Join(dir, rostersDir, fmt.Sprint(version, suffix))
}

// keepDifferences must follow the writing of the versions: a difference on disk says that the one before it was there.
func keepDifferences(dir string, chain *roster.Chain) error {
	for _, r := range chain.Versions()[1:] {
		path := versionPath(dir, r.Version, differenceSuffix)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		if err := disk.Write(path, chain.Difference(r.Version), disk.Public); err != nil {
			return err
		}
	}
	return nil
}

// retire takes a version out of the chain's files.
func retire(dir string, version uint64) error {
	if _, err := os.Stat(versionPath(dir, version, differenceSuffix)); err == nil && version%wholeEvery != 0 {
		return os.Remove(RosterPath(dir, version))
	}
	return os.Rename(RosterPath(dir, version), versionPath(dir, version, pastSuffix))
}

// ReadPast rebuilds and checks the chain as it was when a version that has left it was about to. present is dir's chain now.
// The result has that version and at least the next, which says when its juries retired.
func ReadPast(dir string, present *roster.Chain, version uint64) (*roster.Chain, error) {
	chain, err := rebuild(dir, present, version, version+roster.Kept-1)
	if err == nil && (chain == nil || chain.Latest().Version <= version) {
		return nil, fmt.Errorf("%s has not kept roster %d and its successor; name the folder of a node or an authority that ran at that time", dir, version)
	}
	return chain, err
}

// ReadPastVersion is ReadPast for one version alone. It returns nil if dir has not kept it.
func ReadPastVersion(dir string, present *roster.Chain, version uint64) (*roster.Roster, error) {
	chain, err := rebuild(dir, present, version, version)
	if chain == nil {
		return nil, err
	}
	return chain.Version(version), nil
}

// rebuild begins at the last whole version up to one, and goes as far toward another as it can. With no such beginning it returns nil.
func rebuild(dir string, present *roster.Chain, version, last uint64) (*roster.Chain, error) {
	whole, _ := listVersions(dir, pastSuffix) // With no folder there are none.
	at, _ := slices.BinarySearch(whole, version+1)
	if at == 0 {
		return nil, nil
	}
	first, err := readRoster(versionPath(dir, whole[at-1], pastSuffix), nil)
	if err != nil {
		return nil, err
	}
	chain, err := present.From(first)
	for err == nil && chain.Latest().Version < last {
		var r *roster.Roster
		if r, err = disk.Load(versionPath(dir, chain.Latest().Version+1, differenceSuffix), roster.MaxDifference, chain.Rebuild); err == nil {
			err = chain.Add(r)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return chain, nil
}
