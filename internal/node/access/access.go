// Package access decides which clients may use a port.
//
// Promise: a port that other machines can reach serves only those that the
// operator has named, by network or by giving them a token. Loopback is on
// the list of a port without a token, but what a client there may do depends on its [Account].
//
// Links between peers are not its concern: the roster's keys guard those.
package access

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// Networks is an allow list. The zero value admits loopback alone.
type Networks []netip.Prefix

// ParseNetworks reads addresses, such as 192.0.2.7, and networks, such as 192.0.2.0/24.
func ParseNetworks(entries []string) (Networks, error) {
	var networks Networks
	for _, entry := range entries {
		network, err := netip.ParsePrefix(entry)
		if addr, bad := netip.ParseAddr(entry); bad == nil {
			network, err = addr.Unmap().Prefix(addr.Unmap().BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return nil, fmt.Errorf("%.60q is not an address or a network; write one like 192.0.2.7, 192.0.2.0/24 or 2001:db8::/32", entry)
		}
		networks = append(networks, network.Masked())
	}
	return networks, nil
}

// Admits reports whether addr is loopback or on the list. It does not allocate.
func (n Networks) Admits(addr netip.Addr) bool {
	return addr.Unmap().IsLoopback() || n.names(addr)
}

func (n Networks) names(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	return slices.ContainsFunc(n, func(network netip.Prefix) bool { return network.Contains(addr) })
}

// Listener closes, unread, each TCP connection from a client that is not admitted.
// Clients of a Unix socket all pass: its file's mode is their guard.
func (n Networks) Listener(l net.Listener) net.Listener { return listener{l, n} }

type listener struct {
	net.Listener
	allowed Networks
}

func (l listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if from, ok := conn.RemoteAddr().(*net.TCPAddr); !ok || l.allowed.Admits(from.AddrPort().Addr()) {
			return conn, nil
		}
		conn.Close()
	}
}

// ForMail closes, besides, each connection of a user whose mail may not count.
func (n Networks) ForMail(l net.Listener, log *slog.Logger) net.Listener {
	return mailListener{l, n, log}
}

type mailListener struct {
	net.Listener
	allowed Networks
	log     *slog.Logger
}

func (l mailListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if err = l.allowed.accountAt(conn).MayCount(); err == nil {
			return conn, nil
		}
		l.log.Warn("refusing a connection", "error", err)
		conn.Close()
	}
}

// CheckAddress refuses what is not a host and a port.
func CheckAddress(address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%.80q is not a host and port; write one like 127.0.0.1:7400", address)
	}
	return nil
}

// Exposed reports whether other machines might reach a port that listens at
// address. Any name but localhost might resolve to anything, so it counts.
func Exposed(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	addr, err := netip.ParseAddr(host)
	if err != nil {
		return !strings.EqualFold(host, "localhost")
	}
	return !addr.Unmap().IsLoopback()
}

// Guard returns the allow list of a port whose protocol has no password. It
// refuses to expose the port with an empty one, which would serve nobody.
func Guard(address string, allowFrom []string) (Networks, error) {
	if err := CheckAddress(address); err != nil {
		return nil, err
	}
	if Exposed(address) && len(allowFrom) == 0 {
		return nil, fmt.Errorf("%q is beyond loopback; list the clients' networks in allow_from, or listen on 127.0.0.1", address)
	}
	return ParseNetworks(allowFrom)
}
