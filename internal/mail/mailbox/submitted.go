package mailbox

// This file tells from a stored message's Received fields whether one of the site's own users sent it.

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

var (
	withSMTP   = regexp.MustCompile(`(?i)\swith\s+\w*smtp`)
	byServer   = regexp.MustCompile(`(?:^|\s)by\s+(\S+)`)
	byLogin    = regexp.MustCompile(`(?i)\swith\s+\w*smtps?a\b`)
	bySendmail = regexp.MustCompile(`(?i)\swith\s+local\b|^by\s+\S+\s+\([^;]*, from userid \d+\)`) // Postfix's name there is its mail_name.
	fromClient = regexp.MustCompile(`^from\s+\S+\s+\((?:(\S+)\s+)?\[(?:IPv6:)?([^\]]+)\]`)
)

// Submitted says that one of the site's own users has sent it. It looks for a user's hop, below none but those by which
// a server had the message back from a filter, or from another host of its site.
// runs says whether a client, by its confirmed name and its address, is known to be that server of the site.
func (e Envelope) Submitted(runs func(server, host string, client netip.Addr) bool) bool {
	received := e.received
	var server, passedBy, passedTo string
	for i, hop := range received {
		by := serverOf(hop)
		name, address := clientOf(hop)
		hadIt := func(earlier string) bool { return serverOf(earlier) == by }
		switch {
		case bySendmail.MatchString(hop) && slices.ContainsFunc(received[i+1:], hadIt):
			server = cmp.Or(server, by)
		case bySendmail.MatchString(hop) || byLogin.MatchString(hop):
			// A private address may be a proxy's, and a name in the server's domain that of its hoster's other customer.
			return (server == "" || by == server) && (passedTo == "" || cmp.Or(siteOf(by), siteOf(passedBy)) == siteOf(passedTo))
		case !withSMTP.MatchString(hop):
		case address.IsLoopback():
			server = cmp.Or(server, by)
		case i+1 < len(received) && runs(serverOf(received[i+1]), name, address):
			server = ""
		case address.IsPrivate() || siteOf(name) != "" && siteOf(name) == siteOf(by):
			server, passedBy, passedTo = "", name, cmp.Or(passedTo, by)
		default:
			return false
		}
	}
	return false
}

func serverOf(hop string) string {
	if found := byServer.FindStringSubmatch(hop); found != nil {
		return found[1]
	}
	return ""
}

// clientOf returns a name only as the DNS has confirmed it.
func clientOf(hop string) (name string, address netip.Addr) {
	if found := fromClient.FindStringSubmatch(hop); found != nil {
		address, _ = netip.ParseAddr(found[2]) // One that is malformed is neither loopback nor private.
		name = found[1]
	}
	return name, address
}

// siteOf returns a host's registered domain.
func siteOf(host string) string {
	site, _ := publicsuffix.EffectiveTLDPlusOne(strings.ToLower(host)) // A bare name has none.
	return site
}
