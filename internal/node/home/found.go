package home

import (
	"errors"
	"fmt"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Found writes a whole network under dir: a folder for each node, for each
// authority and for the source of stamps. config gives node i's settings.
func Found(dir string, w *founding.Network, config func(i int) Config) error {
	if err := FoundSigners(dir, w); err != nil {
		return err
	}
	for i := range w.Keys {
		if err := FoundNode(NodeDir(dir, i), w, i, config(i)); err != nil {
			return err
		}
	}
	return nil
}

// FoundSigners writes the folders of w's authorities and sources under dir.
func FoundSigners(dir string, w *founding.Network) error {
	var err error
	for i, key := range w.Sources {
		own := SourceDir(dir)
		if i > 0 {
			own = fmt.Sprintf("%s-%d", own, i)
		}
		if err := writeIdentity(own, w, key); err != nil {
			return err
		}
		err = errors.Join(err, WriteTicketSecret(own, w.TicketSecret))
	}
	for i, key := range w.Authorities {
		err = errors.Join(err, writeIdentity(AuthorityDir(dir, i), w, key))
	}
	return err
}

// FoundNode writes the folder of w's peer i. Several calls may run at once.
func FoundNode(dir string, w *founding.Network, i int, config Config) error {
	if err := writeIdentity(dir, w, w.Keys[i]); err != nil {
		return err
	}
	return errors.Join(markUnused(dir, w.Keys[i]), WriteConfig(dir, config))
}

func writeIdentity(dir string, w *founding.Network, key *sig.PrivateKey) error {
	if _, err := ReadKeys(dir); err == nil {
		return fmt.Errorf("%s already holds a key; found the network in an empty folder", dir)
	}
	return errors.Join(WriteKey(dir, key), WriteGenesis(dir, w.Genesis), WriteRoster(dir, w.Roster))
}

// NodeDir returns where Found puts node i.
func NodeDir(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("node-%04d", i)) }

// AuthorityDir returns where Found puts authority i.
func AuthorityDir(dir string, i int) string {
	return filepath.Join(dir, fmt.Sprintf("authority-%d", i))
}

// SourceDir returns where Found puts the first source of stamps; any other has its number added. ReadKeys gives its key,
// and ReadTicketSecret its secret.
func SourceDir(dir string) string { return filepath.Join(dir, "source") }
