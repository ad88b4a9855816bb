// Package dnslist answers for the popular list as a DNS list (RFC 5782).
//
//	FINGERPRINT.ZONE         a lookup under the network's first scheme
//	FINGERPRINT.SCHEME.ZONE  a lookup under that scheme
//	FINGERPRINT.SEEN.ZONE    a sighting of a claim, and its lookup
//
// SEEN is a secret label, since any sender can have a relay's resolver look up a name of his choice.
//
// A fingerprint is in hex, and dots may cut it anywhere, since a label holds only 63
// characters. A listed item has the address 127.0.0.2 and a TXT record. One that is only
// remembered has 127.0.0.3, and any other is NXDOMAIN.
// Clients take any address for a hit, so a stale node answers SERVFAIL, as does one that cannot save a sighting.
// Nothing may be cached: a cache would hide sightings, listings and staleness.
//
// The package performs no I/O, and is not safe for concurrent use.
package dnslist

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// maxQueryBytes leaves room for options, which are ignored.
	maxQueryBytes = 1232
	// maxZoneBytes leaves room in a name for the longest fingerprint and a scheme.
	maxZoneBytes = 100
	maxLabel     = 63
)

// Inlet is what the server needs of a [inlet.Door].
type Inlet interface {
	Look(evidence.Item) inlet.Verdict
	Check(item evidence.Item, later func() (tell func(inlet.Verdict, error))) (inlet.Verdict, error)
	Standing() inlet.Verdict
	EndsAnother(evidence.Item) bool
}

// Server is the authority for one zone.
type Server struct {
	inlet   Inlet
	later   func() (answer func([]byte))
	zone    string // in lower case, between dots
	apex    dns.Name
	seen    string
	first   evidence.Scheme
	schemes map[string]evidence.Scheme // by label
}

// CheckZone says what is wrong with a zone's name, if anything.
func CheckZone(zone string) error {
	for label := range strings.SplitSeq(strings.TrimSuffix(strings.ToLower(zone), "."), ".") {
		if len(zone) > maxZoneBytes || label == "" || len(label) > maxLabel || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return fmt.Errorf("it must be a domain name of at most %d characters, such as tallyfold.internal", maxZoneBytes)
		}
	}
	return nil
}

// New returns a server for a network with those schemes, the default one first.
// Seen is the label of sightings, in lower case. If it is empty, none is taken.
// Later returns a way to answer the query in hand, from any goroutine.
func New(d Inlet, later func() (answer func([]byte)), zone, seen string, schemes []string) (*Server, error) {
	if err := CheckZone(zone); err != nil {
		return nil, fmt.Errorf("the zone is %q; %w", zone, err)
	}
	zone = strings.TrimSuffix(strings.ToLower(zone), ".") + "."
	s := &Server{inlet: d, later: later, zone: "." + zone, seen: seen, apex: dns.MustNewName(zone), schemes: map[string]evidence.Scheme{}}
	for _, name := range schemes {
		scheme, err := evidence.ParseScheme(name)
		if err != nil {
			return nil, err
		}
		s.schemes[name], s.first = scheme, cmp.Or(s.first, scheme)
		if scheme == evidence.Claim && seen != "" {
			s.schemes[seen] = scheme
		}
	}
	return s, nil
}

// Answer appends the response to a datagram, or nothing if that is not a query, or is answered later.
func (s *Server) Answer(reply, datagram []byte) []byte {
	var query dns.Parser
	h, err := query.Start(datagram)
	if err != nil || h.Response || len(datagram) > maxQueryBytes {
		return reply
	}
	r := response{Header: dns.Header{ID: h.ID, Response: true, OpCode: h.OpCode, RecursionDesired: h.RecursionDesired}, apex: &s.apex}
	r.CheckingDisabled = h.CheckingDisabled
	r.question, err = query.Question()
	more := query.SkipQuestion()
	offer, wellFormed := readOPT(&query)
	labels, ours := strings.CutSuffix(strings.ToLower("."+r.question.Name.String()), s.zone)
	switch r.offer = offer; {
	case h.OpCode != 0:
		r.RCode = dns.RCodeNotImplemented
	case err != nil || more != dns.ErrSectionDone || !wellFormed:
		r.RCode = dns.RCodeFormatError
	case offer != nil && ednsVersion(offer) > 0:
		r.RCode = badVersion
	case !ours || r.question.Class != dns.ClassINET:
		r.RCode = dns.RCodeRefused
	default:
		subject := s.read(strings.TrimPrefix(labels, "."))
		subject.apex = labels == ""
		v, atOnce := s.judge(&r, subject)
		if !atOnce {
			return reply
		}
		s.resolve(&r, subject, v)
	}
	return r.appendTo(reply)
}

func (s *Server) resolve(r *response, subject subject, v inlet.Verdict) {
	// A branch is there even while the node is stale, so that sightings still get through a resolver.
	if v.Stale != "" && !subject.branch {
		r.RCode = dns.RCodeServerFailure
		return
	}
	r.Authoritative, r.epoch = true, v.Epoch
	listed := v.Count > 0 || v.Local || v.Certified || v.Remembered || subject.test
	switch asked := r.question.Type; {
	case listed && asked == dns.TypeA:
		r.answer, r.address = asked, address(v)
	case listed && asked == dns.TypeTXT:
		r.answer, r.text = asked, reason(subject, v)
	case subject.apex && asked == dns.TypeSOA:
		r.answer = asked
	case listed || subject.branch || subject.item != "" && s.inlet.EndsAnother(subject.item):
	default:
		r.RCode = dns.RCodeNameError
	}
}

// judge returns the verdict, or sends the response later if there is a sighting to save.
func (s *Server) judge(r *response, subject subject) (v inlet.Verdict, atOnce bool) {
	if subject.item == "" || subject.item == inlet.EmptyMail {
		return s.inlet.Standing(), true
	}
	if !subject.seen {
		return s.inlet.Look(subject.item), true
	}
	kept := *r
	v, err := s.inlet.Check(subject.item, func() func(inlet.Verdict, error) {
		answer := s.later()
		return func(v inlet.Verdict, err error) {
			s.resolve(&kept, subject, staleIf(err, v))
			answer(kept.appendTo(nil))
		}
	})
	return staleIf(err, v), !errors.Is(err, inlet.ErrLater)
}

func staleIf(err error, v inlet.Verdict) inlet.Verdict {
	if err != nil {
		return inlet.Verdict{Stale: err.Error()}
	}
	return v
}

func address(v inlet.Verdict) [4]byte {
	if v.Remembered {
		return [4]byte{127, 0, 0, 3}
	}
	return [4]byte{127, 0, 0, 2}
}

func reason(subject subject, v inlet.Verdict) string {
	if subject.test {
		return fmt.Sprintf("test epoch=%d", v.Epoch)
	}
	if v.Local {
		return fmt.Sprintf("spam evidence=local epoch=%d", v.Epoch)
	}
	if v.Certified {
		return fmt.Sprintf("certified scheme=%v epoch=%d", subject.item.Scheme(), v.Epoch)
	}
	if v.Remembered {
		return fmt.Sprintf("remembered age_s=%d scheme=%v epoch=%d", int64(v.Age.Seconds()), subject.item.Scheme(), v.Epoch)
	}
	return fmt.Sprintf("count=%d scheme=%v counted_in=%d epoch=%d", v.Count, subject.item.Scheme(), v.CountedIn, v.Epoch)
}
