package keyset

// This file reads a saved message as it was read when it came.

import (
	"cmp"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// Saved is a message from a mailbox, without any report that SpamAssassin has wrapped it in.
type Saved struct {
	Raw []byte
	// Envelope has the wrapping's verdicts too.
	mailbox.Envelope
}

// Open is how every command reads one.
func Open(raw []byte) Saved {
	inner := fingerprint.Unwrapped(raw)
	s := Saved{Raw: inner, Envelope: mailbox.Describe(inner)}
	if len(inner) < len(raw) {
		s.Verdicts = append(mailbox.Describe(raw).Verdicts, s.Verdicts...)
	}
	return s
}

// Verdict returns what the relay said of the message. There is none if its fields disagree, since one of them is then a stranger's.
func (s Saved) Verdict() mailbox.Verdict {
	differs := func(v mailbox.Verdict) bool {
		return !v.Read() || v.Status != s.Verdicts[0].Status || v.Fingerprint != s.Verdicts[0].Fingerprint
	}
	if len(s.Verdicts) == 0 || slices.ContainsFunc(s.Verdicts, differs) {
		return mailbox.Verdict{}
	}
	verdict := s.Verdicts[0]
	for _, v := range s.Verdicts { // A filter behind Exim is not told the signer.
		verdict.Signer = cmp.Or(verdict.Signer, v.Signer)
	}
	return verdict
}

// signers returns each domain that relays may have found the message signed by, the likeliest first. "" is for none.
// A mail server may pass a signature that the milter voids, so without the milter's word both are possible.
func (s Saved) signers(given string) []string {
	verdict := s.Verdict()
	switch {
	case given != "":
		return []string{strings.ToLower(given)}
	case verdict.Read():
		return slices.Compact([]string{verdict.Signer, cmp.Or(verdict.Signer, s.Aligned)})
	case !s.HasSignature:
		return []string{s.Aligned}
	case s.Aligned != "":
		return []string{s.Aligned, ""}
	}
	return slices.Compact([]string{"", s.From[strings.LastIndexByte(s.From, '@')+1:]})
}

// Describe reads a saved message, as signed by a domain if one is given. It checks no signature, and believes the relay's word on that.
func Describe(raw []byte, signer string) (client.Message, fingerprint.Sketch) {
	s := Open(raw)
	sketch := fingerprint.Read(s.Raw)
	return signedBy(s.signers(signer)[0], sketch), sketch
}

func signedBy(domain string, sketch fingerprint.Sketch) client.Message {
	m := client.Message{From: "@" + domain, Aligned: domain != ""}
	sketch.Describe(&m)
	return m
}
