package site

// This file keeps the site's mail servers. One is known by having shown us mail: to be allowed to connect proves nothing,
// since a proxy or a container's gateway may be in the same network, and bring strangers' mail.

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

// So many servers are kept, and the first to be met is the first to go. A name is cut at maxNameBytes.
const maxServers, maxNameBytes = 1000, 255

// Server is a mail server that has its mail judged here.
type Server struct {
	Name string `json:"name"`
	// Program is the first word of what it calls its software, if it says.
	Program string `json:"program"`
	// Address is the one from which it has connected. A Unix socket counts as loopback.
	Address netip.Addr `json:"address"`
}

// Meet notes a server, and says whether it is new.
func (s *Site) Meet(server Server) bool {
	server.Address = server.Address.Unmap().WithZone("")
	if server.Name == "" || len(server.Name) > maxNameBytes || len(server.Program) > maxNameBytes {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.servers, server) {
		return false
	}
	s.servers = append(s.servers[max(0, len(s.servers)+1-maxServers):], server)
	return true
}

// Servers returns those that have been met.
func (s *Site) Servers() []Server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.servers)
}

func (s *Site) hasServer(name string, fits func(Server) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.servers, func(server Server) bool { return strings.EqualFold(server.Name, name) && fits(server) })
}

func (s *Site) knows(name string) bool { return s.hasServer(name, func(Server) bool { return true }) }

// wrote tells a server's own field from that of a filter on the same machine.
func (s *Site) wrote(h hop) bool {
	return s.hasServer(h.server, func(server Server) bool { return strings.HasPrefix(h.program, server.Program) })
}

// Names says whether an address is in the networks that the operator has named.
func (s *Site) Names(address netip.Addr) bool {
	return slices.ContainsFunc(s.Networks, func(p netip.Prefix) bool { return p.Bits() > 0 && p.Contains(address) })
}

// Runs says whether a client is the server of that name. Its host is its name, if the DNS has confirmed that.
func (s *Site) Runs(name, host string, client netip.Addr) bool {
	return s.hasServer(name, func(server Server) bool {
		if client.IsLoopback() { // It may be any program on the machine.
			return false
		}
		return strings.EqualFold(host, name) || s.Names(client) && (client == server.Address || server.Address.IsLoopback() && isLocal(client))
	})
}

// isLocal says whether this machine has an address. To list them takes netlink, which the service may not use.
func isLocal(address netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	return err == nil && socket.Close() == nil
}
