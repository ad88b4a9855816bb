package link

import (
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// The protocol versions that this program speaks. One covers the framing and what the frames hold.
// A link speaks the highest that both ends do.
const (
	OldestProtocol = 9
	NewestProtocol = 9
)

// protocolName is how TLS's ALPN extension names a version.
func protocolName(version int, network [32]byte) string {
	return fmt.Sprintf("tallyfold/%d/%x", version, network)
}

// versionOf is the inverse of protocolName. It returns 0 for any other name.
func (m *Mesh) versionOf(name string) int {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, "tallyfold/"), "/")
	version, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || name != protocolName(int(version), m.network.ID) {
		return 0
	}
	return int(version)
}

// protocolNames returns what this end will speak now, the newest first. A program that is too old
// for its network still offers its newest, so that its neighbours can tell why they refuse it.
func (m *Mesh) protocolNames() (names []string) {
	least := min(m.credentials.Load().leastProtocol, m.newest)
	for version := m.newest; version >= max(least, OldestProtocol); version-- {
		names = append(names, protocolName(version, m.network.ID))
	}
	return names
}

// formerNames returns the versions that this program no longer speaks. A member cannot tell a follower why
// it refuses it, so a follower offers these last, and ends the connection if one is picked.
func (m *Mesh) formerNames() (names []string) {
	for version := OldestProtocol - 1; version > 0 && m.listener == nil; version-- {
		names = append(names, protocolName(version, m.network.ID))
	}
	return names
}

// checkHello turns away, before any arithmetic, a dialler with which there is no version in common.
func (m *Mesh) checkHello(hello *tls.ClientHelloInfo) (offered int, err error) {
	ours, common := m.protocolNames(), false
	for _, name := range hello.SupportedProtos {
		offered = max(offered, m.versionOf(name))
		common = common || slices.Contains(ours, name)
	}
	switch {
	case common:
		return offered, nil
	case offered == 0:
		return 0, errStranger
	default:
		return offered, errProtocol
	}
}

// RequireProtocol ends the links that speak a version below least, and admits no more of them.
func (m *Mesh) RequireProtocol(least int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := *m.credentials.Load()
	next.leastProtocol = least
	m.credentials.Store(&next)
	for _, n := range m.neighbours {
		m.expel(n)
	}
}

// Protocols returns, for each neighbour of which it is known, the version that its link speaks.
// For one that was refused for its version, that is the newest which it offered.
func (m *Mesh) Protocols() map[roster.ID]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	versions := map[roster.ID]int{}
	for id, n := range m.neighbours {
		versions[id] = n.protocol
	}
	maps.DeleteFunc(versions, func(_ roster.ID, version int) bool { return version == 0 })
	return versions
}

// noteRefused keeps what a neighbour offered, unless it has a link.
func (m *Mesh) noteRefused(id roster.ID, offered int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.neighbours[id]; n != nil && n.conn == nil {
		n.protocol = offered
	}
}
