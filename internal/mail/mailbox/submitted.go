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
	bySendmail = regexp.MustCompile(`(?i)\swith\s+local\b|\(Postfix, from userid`)
	fromClient = regexp.MustCompile(`^from\s+\S+\s+\((?:(\S+)\s+)?\[(?:IPv6:)?([^\]]+)\]`)
)

// isSubmitted looks for a user's hop, below none but those by which a server had the message back from a filter, or from another host of its site.
func isSubmitted(received []string) bool {
	server := ""
	for i, hop := range received {
		by := serverOf(hop)
		name, address := clientOf(hop)
		hadIt := func(earlier string) bool { return serverOf(earlier) == by }
		switch {
		case bySendmail.MatchString(hop) && slices.ContainsFunc(received[i+1:], hadIt):
			server = cmp.Or(server, by)
		case bySendmail.MatchString(hop) || byLogin.MatchString(hop):
			return server == "" || by == server
		case !withSMTP.MatchString(hop):
		case address.IsLoopback():
			server = cmp.Or(server, by)
		case address.IsPrivate() || sameSite(name, by):
			server = ""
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

func sameSite(host, other string) bool {
	site, err := publicsuffix.EffectiveTLDPlusOne(strings.ToLower(host))
	return err == nil && strings.HasSuffix("."+strings.ToLower(other), "."+site)
}
