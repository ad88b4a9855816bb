package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/node/disk"
)

const formatsFile = "formats.json"

// Formats returns the version in which this program stores each kind of file, but for rosters and genesis, which have
// marks of their own. A folder that lacks formats.json has the first released version of each.
//
// Each version is tied to a golden file in e2e/upgrade. A format's next version must take new file
// names, so that a migration which was killed can tell what is left to do. See journal/stored-formats.md.
func Formats() map[string]int {
	return map[string]int{
		"keys": 1, "settings": 1, "contacts": 1,
		"log": 4, "shelves": 1, "allow list": 1, "senders": 1, "past listings": 1, // a node's
		"votes": 1, "motions": 1, "pledges": 1, "records": 1, "attendance": 1, // an authority's
	}
}

// readFormats refuses a folder that has a later format, which this program might misread and overwrite.
func readFormats(dir string) (map[string]int, error) {
	path, known := filepath.Join(dir, formatsFile), Formats()
	marked, err := disk.Load(path, maxSmallFile, func(text []byte) (marked map[string]int, err error) {
		err = json.Unmarshal(text, &marked)
		return marked, err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; if no newer tallyfold has run in this folder, remove that file", err)
	}
	for format, version := range marked {
		if version > known[format] {
			return nil, fmt.Errorf("a newer tallyfold has written the %s in %s, in version %d; install that one again",
				format, dir, version)
		}
	}
	return marked, nil
}

// ClaimFormats marks a folder, unless it has a later format. The caller must hold the folder's lock.
func ClaimFormats(dir string) error {
	marked, err := readFormats(dir)
	if err != nil {
		return err
	}
	if path, known := filepath.Join(dir, formatsFile), Formats(); !maps.Equal(marked, known) {
		text, _ := json.Marshal(known) // Strings and numbers always encode.
		// A full disk stops only an upgrade: the old marks would let the last release misread what this one writes.
		if err := disk.Write(path, append(text, '\n'), disk.Public); err != nil && marked != nil {
			return fmt.Errorf("%w; free some space, so that the folder can be upgraded", err)
		}
	}
	return nil
}
