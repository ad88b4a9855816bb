// Package site recognises a message that a site has accepted already: one that a content filter hands back, or that one
// of its MX hosts hands to another. A refusal would bounce it, and its client is no longer the one that delivered it.
//
// That is told from the message, its client and the list of the site's servers, so it holds across a restart.
// What was said of it is remembered only until then.
package site

import (
	"hash/maphash"
	"net/netip"
	"regexp"
	"strings"
	"sync"

	"tallyfold.org/tallyfold/client"
)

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
	// remote says that it had a client, even if that cannot be read.
	remote bool
}

// place is a message's in a queue. It has no id yet while a filter before the queue has it.
type place struct{ server, queueID string }

var (
	// receivedHere is the field of sendmail, or of a filter that the message is piped through.
	receivedHere = regexp.MustCompile(`^\s*(from localhost\s+)?by\s`)
	// greeting is the client's own word, and may be "by".
	greeting     = regexp.MustCompile(`^\s*from\s+\S+`)
	receivedFrom = regexp.MustCompile(`^\s*from\s+\S+\s+\((?:(\S+)\s+)?\[(?:IPv6:)?([^\]]+)\]`)
	// Exim has its comments after the protocol, and Postfix before it.
	receivedBy = regexp.MustCompile(`(?:^|\s)by\s+(\S+)(?:\s+\(((?:[^()]|\([^()]*\))*)\))?(?:\s+with\s+(?:((?i)\w*MTPS?A)\b|[\w-]+))?` +
		`(?:\s+\([^)]*\)|\s+tls\s+\S+)*(?:\s+id\s+([\w-]+))?`)
)

func readHop(received string) (h hop) {
	received = strings.Clone(received[:min(len(received), maxHopBytes)])
	if found := receivedBy.FindStringSubmatch(greeting.ReplaceAllString(received, "")); found != nil {
		h = hop{place: place{found[1], found[4]}, program: found[2], authenticated: found[3] != ""}
	}
	if found := receivedFrom.FindStringSubmatch(received); found != nil {
		h.host, h.client = found[1], found[2]
	}
	h.remote = !receivedHere.MatchString(received)
	return h
}

// Way is how a message comes to a server.
type Way int

// The ways.
const (
	SMTP Way = iota
	// Inbound is by a port for strangers' mail, which a proxy or fetchmail may bring from loopback.
	Inbound
	// Accepted is by a port that takes only what the site has accepted.
	Accepted
	Sendmail
)

// Arrival is a message at one of the site's servers.
type Arrival struct {
	Server, QueueID string
	Way             Way
	// Client is an address, and Host its name, if the DNS has confirmed that.
	Host, Client string
	// Author is the value of From, and Result that of our header, if there is exactly one.
	Author, Result string
	// Body is a hash of that, and Recipients of those of the envelope.
	Body, Recipients uint64

	hops []hop
}

// AddReceived takes the value of the next such field, from the top. That of this arrival must be left out.
func (a *Arrival) AddReceived(value string) {
	if len(a.hops) < maxHops {
		a.hops = append(a.hops, readHop(value))
	}
}

var authorSeed = maphash.MakeSeed()

func (a Arrival) author() uint64 {
	return maphash.String(authorSeed, strings.Join(strings.Fields(a.Author), " "))
}

// passage is one message's, through a server.
type passage struct {
	// result is the value of our header, if it got one.
	result string
	// author keeps a local user from borrowing another message's result.
	author uint64
	// client tells it from a later message with the same queue id, which Postfix uses again.
	client           netip.Addr
	body, recipients uint64
}

// is says whether an arrival is of the very same message. One that was allowed for its recipients must have no others.
func (p passage) is(a Arrival) bool {
	return p.author == a.author() && p.body == a.Body && (p.recipients == a.Recipients || !strings.Contains(p.result, "reason=recipient"))
}

// Site is what is known of a site's mail servers. Its zero value is ready, and it is safe for concurrent use.
type Site struct {
	// Networks are those that the operator has said they are in.
	Networks []netip.Prefix

	passages Recent[place, passage]

	mu      sync.Mutex
	servers []Server
}

// Note remembers the value of the header that a message was given, or "" for none.
// It returns false if it has done so already: a server may show it the message twice.
func (s *Site) Note(a Arrival, result string) bool {
	if a.Way == Sendmail {
		a.Client = ""
	}
	if a.QueueID == "" {
		return true
	}
	at, now := place{a.Server, a.QueueID}, passage{result, a.author(), addressOf(a.Client), a.Body, a.Recipients}
	before, _ := s.passages.Get(at)
	s.passages.Put(at, now)
	return now != before
}

// Repeats says that a message has the header that it was given at this very place.
func (s *Site) Repeats(a Arrival) bool {
	first, _ := s.passages.Get(place{a.Server, a.QueueID})
	return a.Result != "" && a.Result == first.result
}

// Earlier is what became of a message when the site took it.
type Earlier struct {
	// Result is the value of the header that it is to have, or "" for none.
	Result string
	// Filtered says that it is back from a content filter.
	Filtered bool
}

// Passed says whether a message is not to be judged: the site has accepted it, or one of its users has sent it.
func (s *Site) Passed(a Arrival) (Earlier, bool) {
	// Whoever else brings mail to such a port may be a proxy, and its Received fields a stranger's.
	if a.Way == Inbound && len(a.hops) > 0 && a.hops[0].server != a.Server && s.Runs(a.hops[0].server, a.Host, addressOf(a.Client)) {
		a.Way = SMTP
	}
	h := s.earlierHop(a.Way, a.Host, addressOf(a.Client), a.hops)
	if len(a.hops) > 0 && addressOf(a.Client).IsPrivate() { // It may be a host that the operator has not named, or a stranger.
		if first, remembered := s.recall(a.hops[0]); remembered && first.is(a) {
			h = a.hops[0]
		}
	}
	first, remembered := s.recall(h)
	status, _, _ := strings.Cut(first.result, ";")
	finding := client.Finding{Status: status}
	// A local user can speak SMTP too, and a stranger through a proxy. But Postfix may rewrite From on a later pass, and that must shed no score.
	mayBorrow := (addressOf(a.Client).IsLoopback() || a.Way == Inbound) && !finding.Marked() && !finding.Hinted()
	switch {
	case remembered && a.Way == Inbound && (first.body != a.Body || h.server == a.Server && !first.is(a)):
		return Earlier{}, false
	case h.authenticated && !remembered:
	case h.queueID == "" && a.Way != Sendmail && a.Way != Accepted:
		return Earlier{}, false
	case remembered && (first.author == a.author() || !mayBorrow):
		return Earlier{first.result, h.server == a.Server}, true
	case !remembered && a.Way != Sendmail: // A forged one was removed when the site took the message.
		return Earlier{Result: a.Result}, true
	}
	return Earlier{}, true
}

func (s *Site) recall(h hop) (passage, bool) {
	first, found := s.passages.Get(h.place)
	// Postfix has its name in a comment, whatever that name is. Exim has none there, and uses no id twice.
	if !found || h.program != "" && first.client != addressOf(h.client) {
		return passage{}, false
	}
	return first, true
}

func addressOf(text string) netip.Addr {
	address, _ := netip.ParseAddr(text)
	return address.Unmap().WithZone("")
}

// earlierHop returns the latest of a message's hops that was within the site, if any. A stranger can write any Received field,
// and is told queue ids, so none is believed unless the client is within the site too.
func (s *Site) earlierHop(way Way, host string, client netip.Addr, hops []hop) hop {
	within := client.IsLoopback() || s.Names(client) || s.knows(host) || way == Accepted
	if len(hops) == 0 || !within {
		return hop{}
	}
	h := hops[0]
	ours := s.wrote(h)
	switch _, remembered := s.recall(h); {
	case remembered:
		return h
	case ours && (h.queueID != "" || h.authenticated) && way != Inbound:
		return h
	case h.remote || ours: // It is a filter's, or from before the queue. What is below it is its own client's word.
		if way == Accepted {
			way = SMTP
		}
		return s.earlierHop(way, h.host, addressOf(h.client), hops[1:])
	}
	return s.earlierHop(way, host, client, hops[1:])
}
