package dnslist

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"

	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/inlet/inlettest"
)

var stamped, claimed, longest = strings.Repeat("a", 40), strings.Repeat("b", 64), strings.Repeat("c", 128)

var past = strings.Repeat("d", 40)

// patient returns all that is sent back, at once or later.
type patient struct {
	*Server
	late []byte
}

func (p *patient) Answer(reply, datagram []byte) []byte {
	p.late = nil
	reply = p.Server.Answer(reply, datagram)
	return append(reply, p.late...)
}

func newServer(t testing.TB, schemes ...string) (*patient, *inlettest.Inlet) {
	listed := inlet.Verdict{Count: 9, CountedIn: 6}
	d := &inlettest.Inlet{Verdicts: map[string]inlet.Verdict{"stamp:" + stamped: listed, "claim:" + claimed: listed, "stamp:" + longest: listed}}
	d.Verdicts["stamp:"+past] = inlet.Verdict{Remembered: true, Age: time.Hour}
	p := new(patient)
	s, err := New(d, func() func([]byte) { return func(reply []byte) { p.late = reply } }, "Bulk.Example.", "seen", schemes)
	if err != nil {
		t.Fatal(err)
	}
	p.Server = s
	return p, d
}

// cut makes labels as docs/digests.md advises.
func cut(digits string) string {
	if len(digits) <= maxLabel {
		return digits
	}
	return digits[:maxLabel] + "." + cut(digits[maxLabel:])
}

func query(t testing.TB, name string, kind dns.Type) []byte {
	m := dns.Message{Header: dns.Header{ID: 4711}, Questions: []dns.Question{{Name: dns.MustNewName(name), Type: kind, Class: dns.ClassINET}}}
	packed, err := m.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

// resolve returns the response's code and records, in a few words.
func resolve(t *testing.T, s *patient, name string, kind dns.Type) string {
	var m dns.Message
	if err := m.Unpack(s.Answer(nil, query(t, name, kind))); err != nil || m.ID != 4711 || m.Questions[0].Name.String() != name {
		t.Fatalf("%s: %v, %v", name, m, err)
	}
	words := strings.TrimPrefix(m.RCode.String(), "RCode")
	for _, r := range append(m.Answers, m.Authorities...) {
		switch body := r.Body.(type) {
		case *dns.AResource:
			words += " " + netip.AddrFrom4(body.A).String()
		case *dns.TXTResource:
			words += " " + body.TXT[0]
		case *dns.SOAResource:
			words += fmt.Sprint(" serial ", body.Serial)
		}
		if r.Header.TTL != 0 {
			t.Errorf("%s may be cached", name)
		}
	}
	return words
}

func TestAnswers(t *testing.T) {
	const hit, miss, noData, failure = "Success 127.0.0.2", "NameError serial 7", "Success serial 7", "ServerFailure"
	for _, tc := range []struct {
		labels        string
		kind          dns.Type
		want, ifStale string
		sighting      bool
	}{
		{stamped + ".", dns.TypeA, hit, failure, false},
		{strings.ToUpper(stamped) + ".STAMP.", dns.TypeA, hit, failure, false},
		{stamped + ".", dns.TypeTXT, "Success count=9 scheme=stamp counted_in=6 epoch=7", failure, false},
		{past + ".", dns.TypeA, "Success 127.0.0.3", failure, false},
		{past + ".", dns.TypeTXT, "Success remembered age_s=3600 scheme=stamp epoch=7", failure, false},
		{stamped + ".", dns.TypeAAAA, noData, failure, false},
		{stamped + ".claim.", dns.TypeA, miss, failure, false},
		{stamped + ".seen.", dns.TypeA, miss, failure, true},
		{cut(claimed) + ".", dns.TypeA, miss, failure, false},
		{cut(claimed) + ".seen.", dns.TypeA, hit, failure, true},
		{claimed[:32] + "." + claimed[32:] + ".claim.", dns.TypeA, hit, failure, false},
		{cut(longest) + ".", dns.TypeA, hit, failure, false},
		{cut(longest+"cc") + ".", dns.TypeA, miss, failure, false},
		{"test.", dns.TypeA, hit, failure, false},
		{"invalid.", dns.TypeA, miss, failure, false},
		{"1.0.0.127.", dns.TypeA, miss, failure, false},
		{"", dns.TypeSOA, noData, noData, false},
		{"seen.", dns.TypeA, noData, noData, false},
	} {
		s, d := newServer(t, "stamp", "claim")
		for _, want := range []string{tc.want, tc.ifStale} {
			d.Sighted = nil
			if got := resolve(t, s, tc.labels+"bulk.EXAMPLE.", tc.kind); got != want || (d.Sighted != nil) != tc.sighting {
				t.Errorf("%s %v, stale %q: %s, want %s; sighted %v", tc.labels, tc.kind, d.Stale, got, want, d.Sighted)
			}
			d.Stale = "the list is old"
		}
	}
}

func TestTheDigestOfEmptyMailIsNeverCountedOrFlagged(t *testing.T) {
	const empty = "da39a3ee5e6b4b0d3255bfef95601890afd80709"
	s, d := newServer(t, "claim")
	d.Verdicts["claim:"+empty] = inlet.Verdict{Count: 500}
	for _, label := range []string{"", "claim.", "seen."} {
		if got := resolve(t, s, empty+"."+label+"bulk.example.", dns.TypeA); got != "NameError serial 7" || d.Sighted != nil {
			t.Errorf("under %q: %s; sighted %v", label, got, d.Sighted)
		}
	}
}

func TestAResolverMayAskOneLabelAtATime(t *testing.T) {
	s, d := newServer(t, "claim")
	for digits := 32; digits <= len(longest); digits += 2 {
		name := cut(longest[:digits]) + ".seen.bulk.example."
		for _, name, _ = strings.Cut(name, "."); name != "example."; _, name, _ = strings.Cut(name, ".") {
			if got := resolve(t, s, name, dns.TypeA); !strings.HasPrefix(got, "Success") || d.Sighted != nil {
				t.Fatalf("%s: %s; sighted %v", name, got, d.Sighted)
			}
		}
	}
}

func TestOnlyItsZoneAndSchemesAreServed(t *testing.T) {
	s, d := newServer(t, "stamp")
	for name, want := range map[string]string{
		stamped + ".notbulk.example.":   "Refused",
		"example.":                      "Refused",
		stamped + ".seen.bulk.example.": "NameError serial 7",
	} {
		if got := resolve(t, s, name, dns.TypeA); got != want || d.Sighted != nil {
			t.Errorf("%s: %s, want %s; sighted %v", name, got, want, d.Sighted)
		}
	}
	for _, zone := range []string{"", "a..b", "a b.c", strings.Repeat("a", 64), strings.Repeat("a.", 51)} {
		if CheckZone(zone) == nil {
			t.Errorf("the zone %q was taken", zone)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	for _, name := range []string{".", "bulk.example.", cut(claimed) + ".seen.bulk.example.", stamped + ".bulk.example."} {
		f.Add(query(f, name, dns.TypeA))
		f.Add(query(f, name, dns.TypeTXT)[:14])
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		s, d := newServer(t, "stamp", "claim")
		reply := s.Answer(nil, datagram)
		if len(reply) == 0 {
			return
		}
		var m dns.Message
		if err := m.Unpack(reply); err != nil || len(reply) > 512 || len(d.Sighted) > 1 {
			t.Errorf("answered %x (%v), and sighted %v", reply, err, d.Sighted)
		}
		if echo := s.Answer(nil, reply); len(echo) > 0 {
			t.Errorf("answered its own answer with %x", echo)
		}
	})
}

func TestAQueryWhoseSightingFindsNoRoomIsRefused(t *testing.T) {
	s, d := newServer(t, "claim")
	d.Full = true
	for name, want := range map[string]string{stamped: "ServerFailure", cut(claimed): "ServerFailure"} {
		if got := resolve(t, s, name+".seen.bulk.example.", dns.TypeA); got != want {
			t.Errorf("%s: %s, want %s", name, got, want)
		}
	}
}

func TestANameAboveAListedOneExists(t *testing.T) {
	s, d := newServer(t, "claim")
	d.Ending = "claim:" + claimed[32:]
	if got := resolve(t, s, claimed[32:]+".bulk.example.", dns.TypeA); got != "Success serial 7" {
		t.Errorf("got %s", got)
	}
}

func TestAMissWhoseSightingCannotBeSavedIsRefused(t *testing.T) {
	s, d := newServer(t, "claim")
	d.Unsaved = errors.New("the disk has failed")
	if got := resolve(t, s, stamped+".seen.bulk.example.", dns.TypeA); got != "ServerFailure" {
		t.Errorf("the sighting is on no disk, and the answer is %s", got)
	}
}
