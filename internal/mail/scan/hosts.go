package scan

// This file passes the milter's networks on to `tallyfold report`, which tells a user's own mail by them.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"tallyfold.org/tallyfold/internal/node/disk"
)

func (s *Scanner) networksFile() string { return filepath.Join(s.config.StateDir, "networks.json") }

// NameNetworks sets those of the site's mail servers, even if it fails to note them in the state folder.
func (s *Scanner) NameNetworks(networks []netip.Prefix) error {
	noted := s.RecallNetworks() == nil && slices.Equal(s.Site.Networks, networks)
	if s.Site.Networks = networks; noted || s.config.StateDir == "" {
		return nil
	}
	text, _ := json.Marshal(networks) // Prefixes always encode.
	return errors.Join(os.MkdirAll(s.config.StateDir, 0o700), disk.Write(s.networksFile(), text, disk.Secret))
}

// RecallNetworks sets those that were last named, if the state folder is this user's.
func (s *Scanner) RecallNetworks() error {
	if s.config.StateDir == "" {
		return nil
	}
	const maxBytes = 1 << 20
	networks, err := disk.Load(s.networksFile(), maxBytes, func(text []byte) (networks []netip.Prefix, err error) {
		err = json.Unmarshal(text, &networks)
		return networks, err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	s.Site.Networks = networks
	return err
}
