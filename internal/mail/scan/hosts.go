package scan

// This file keeps the site's networks and servers in the state folder: for the next start, and for `tallyfold report`,
// which tells a user's own mail by them.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"

	"tallyfold.org/tallyfold/internal/mail/site"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const networksFile, serversFile = "networks.json", "servers.json"

// NameNetworks sets those of the site's mail servers, even if it fails to note them in the state folder.
func (s *Scanner) NameNetworks(networks []netip.Prefix) error {
	noted := s.RecallNetworks() == nil && slices.Equal(s.Site.Networks, networks)
	if s.Site.Networks = networks; noted {
		return nil
	}
	return s.note(networksFile, networks)
}

// RecallNetworks sets those that were last named.
func (s *Scanner) RecallNetworks() (err error) {
	s.Site.Networks, err = recall[netip.Prefix](s.config.StateDir, networksFile)
	return err
}

// RecallServers meets those that earlier runs have met.
func (s *Scanner) RecallServers() error {
	servers, err := recall[site.Server](s.config.StateDir, serversFile)
	for _, server := range servers {
		s.Site.Meet(server)
	}
	return err
}

// Meet notes a mail server that has connected. Its mail does not wait for the disk.
func (s *Scanner) Meet(log *slog.Logger, server site.Server) {
	if !s.Site.Meet(server) {
		return
	}
	log.Info("a new mail server has connected", "name", server.Name, "address", server.Address)
	if s.serversChanged.Swap(true) {
		return // The write that is waiting will have it.
	}
	go func() {
		s.notingServers.Lock()
		defer s.notingServers.Unlock()
		s.serversChanged.Store(false)
		if err := s.note(serversFile, s.Site.Servers()); err != nil {
			log.Warn("after a restart, what this server hands on may be judged again; give --state a folder that can be written", "error", err)
		}
	}()
}

func (s *Scanner) note(file string, list any) error {
	if s.config.StateDir == "" {
		return nil
	}
	text, _ := json.Marshal(list) // Names and addresses always encode.
	return errors.Join(disk.MakeSecretDir(s.config.StateDir), disk.Write(filepath.Join(s.config.StateDir, file), text, disk.Secret))
}

// recall finds nothing in a folder that is another user's.
func recall[T any](dir, file string) ([]T, error) {
	if dir == "" {
		return nil, nil
	}
	const maxBytes = 4 << 20
	list, err := disk.Load(filepath.Join(dir, file), maxBytes, func(text []byte) (list []T, err error) {
		err = json.Unmarshal(text, &list)
		return list, err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, nil
	}
	return list, err
}
