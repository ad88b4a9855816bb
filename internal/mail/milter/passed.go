package milter

// This file recognises a message that the site has accepted already: one that a content filter hands back, or that one
// of its MX hosts hands to another. A refusal would bounce it, and its client is no longer the one that delivered it.
//
// That is told from the message and its client alone, so it holds across a restart. Only what was said of it is remembered.

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/mail/scan"
)

// behindFilter is the milter_macro_daemon_name of an smtpd that takes only mail that the site has accepted.
const behindFilter = "ACCEPTED"

// So many Received fields are read, each up to maxHopBytes. Postfix takes a message with more for a loop.
const maxHops, maxHopBytes = 50, 16 << 10

// hop is what a Received field says of the server that wrote it.
type hop struct {
	place
	// program is the comment after the server's name, such as "Postfix, from userid 0".
	program       string
	authenticated bool
	// host and client are the name and the address that it had the message from.
	host, client string
}

// place is a message's in a queue. It has no id yet while a filter before the queue has it.
type place struct{ server, queueID string }

var (
	receivedFrom = regexp.MustCompile(`^\s*from\s+\S+\s+\((?:(\S+)\s+)?\[(?:IPv6:)?([^\]]+)\]`)
	// Exim has its comments after the protocol, and Postfix before it.
	receivedBy = regexp.MustCompile(`(?:^|\s)by\s+(\S+)(?:\s+\(([^)]*)\))?(?:\s+with\s+(?:((?i)\w*MTPS?A)\b|[\w-]+))?` +
		`(?:\s+\([^)]*\)|\s+tls\s+\S+)*(?:\s+id\s+([\w-]+))?`)
)

func readHop(received string) (h hop) {
	received = strings.Clone(received[:min(len(received), maxHopBytes)])
	if found := receivedBy.FindStringSubmatch(received); found != nil {
		h = hop{place: place{found[1], found[4]}, program: found[2], authenticated: found[3] != ""}
	}
	if found := receivedFrom.FindStringSubmatch(received); found != nil {
		h.host, h.client = found[1], found[2]
	}
	return h
}

// passage is one message's, through the milter.
type passage struct {
	// result is the value of our header.
	result string
	// author is a hash of From, which keeps a local user from borrowing another message's result.
	author uint64
}

// site is what the milter knows of the mail servers that use it. It is safe for concurrent use.
type site struct {
	// networks are those that the operator has said they are in.
	networks []netip.Prefix
	// programs has what each server that has connected calls its software, by the server's name.
	programs scan.Recent[string, string]
	passages scan.Recent[place, passage]
}

// earlierHop returns the latest of a message's hops that was within the site, if any. A stranger can write any Received field,
// so none is believed unless the client is within the site too. host is the client's name, if the DNS has confirmed it.
func (s *site) earlierHop(host, address string, hops []hop) hop {
	client, _ := netip.ParseAddr(address)
	client = client.Unmap()
	named := slices.ContainsFunc(s.networks, func(p netip.Prefix) bool { return p.Bits() > 0 && p.Contains(client) })
	_, isServer := s.programs.Get(host)
	inside := named || isServer && host != "" || client.IsLoopback()
	if len(hops) == 0 || !inside && !client.IsPrivate() {
		return hop{}
	}
	h := hops[0]
	program, ours := s.programs.Get(h.server)
	ours = ours && h.server != "" && strings.HasPrefix(h.program, program)
	_, remembered := s.passages.Get(h.place)
	switch {
	case remembered:
		return h
	case !inside: // A private address may be a gateway's, which passes on what strangers write.
		return hop{}
	case ours && (h.queueID != "" || h.authenticated):
		return h
	case named && !client.IsLoopback() && h.queueID != "": // That host may not have connected since the milter started.
		return h
	case h.client != "" || ours: // It is a filter's, or from before the queue. What is below it is its own client's word.
		return s.earlierHop(h.host, h.client, hops[1:])
	}
	return s.earlierHop(host, address, hops[1:])
}
