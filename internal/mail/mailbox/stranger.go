package mailbox

// This file tells from a stored message's Received fields who delivered it to the site.

import (
	"net/netip"
	"regexp"
	"slices"
)

var (
	// sentFrom finds the word after "from", which is most often the client's own greeting, and what the server says up to its own name.
	sentFrom      = regexp.MustCompile(`(?s)^\s*from\s+(\S+)(.*?)\sby\s`)
	clientAddress = regexp.MustCompile(`[\[(](?:IPv6:)?([0-9A-Fa-f:.]{7,45})[\])]`)
	clientsWords  = regexp.MustCompile(`(?i)(helo|ident)[= ]\S+`)
	// withinSite has the protocols by which a site fetches or stores mail that it has accepted.
	withinSite = regexp.MustCompile(`(?i)\swith\s+(POP3|IMAP|(UTF8)?LMTP)`)
)

// unrouted are the ranges, besides the private ones, that sites use within themselves: RFC 6598, 2544, 6890, 1112 and 3879.
var unrouted = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("fec0::/10"),
}

// IsPublic says whether a stranger can have an address.
func IsPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !slices.ContainsFunc(unrouted, func(p netip.Prefix) bool { return p.Contains(address) })
}

// Stranger returns the first public address from which a server had the message, but for those that are ours. There may be none.
func (e Envelope) Stranger(ours func(netip.Addr) bool) netip.Addr {
	for _, hop := range e.received {
		from := sentFrom.FindStringSubmatch(hop)
		if from == nil || withinSite.MatchString(hop[len(from[0]):]) {
			continue
		}
		// Exim puts the address first if the client has no name.
		found := clientAddress.FindStringSubmatch(clientsWords.ReplaceAllString(from[2], "") + " " + from[1])
		if found == nil {
			continue
		}
		if name, _ := clientOf(hop); siteOf(name) != "" && siteOf(name) == siteOf(serverOf(hop[len(from[0])-len(" by "):])) {
			continue // By its confirmed name, it is another host of the site.
		}
		address, _ := netip.ParseAddr(found[1]) // One that is malformed is not public.
		if address = address.Unmap(); IsPublic(address) && !ours(address) {
			return address
		}
	}
	return netip.Addr{}
}
