package keyset

// This file reads a saved message as it was read when it came.

import (
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Saved is a message from a mailbox, without any report that SpamAssassin has wrapped it in.
type Saved struct {
	Raw []byte
	// other is the text with its long lines folded, if Raw has them rejoined, or the reverse. unsure says that either may have been scored.
	other  []byte
	unsure bool
	// Envelope has the wrapping's verdicts too.
	mailbox.Envelope
}

// maxWrappings are taken off: one for each SpamAssassin that a message has passed.
const maxWrappings = 4

var errUnsureWrapping = errors.New("it encloses a message as SpamAssassin does, and its header does not show which of the two was scored; " +
	"save the enclosed one by itself, if that is meant")

// Open is how every command reads one. A wrapping that was itself scored came from outside, and stays on.
func Open(raw []byte) (Saved, error) {
	s := Saved{Raw: raw, Envelope: mailbox.Describe(raw)}
	s = s.asScored(s.Verdict())
	for range maxWrappings {
		raw, wraps := fingerprint.Unwrapped(s.Raw)
		if !wraps {
			break
		}
		inner := Saved{Raw: raw, Envelope: mailbox.Describe(raw)}.asScored(s.Verdict())
		var unsure error
		if s.BySMTP && !inner.has(s.Milters.Fingerprint) { // SpamAssassin's own has not been sent, and a sender can forge its header.
			unsure = errUnsureWrapping
		}
		for _, v := range s.Verdicts {
			switch outside, inside := s.has(v.Fingerprint), inner.has(v.Fingerprint); {
			case outside && !inside || v.Status == client.Uncounted:
				return s, nil
			case outside == inside && isKey(v.Fingerprint):
				unsure = errUnsureWrapping
			}
		}
		if unsure != nil {
			return s, unsure
		}
		inner.Verdicts = append(s.Verdicts, inner.Verdicts...)
		s = inner
	}
	return s, nil
}

// asScored rejoins long lines, if the verdict shows that they were folded only after the scan.
func (s Saved) asScored(v mailbox.Verdict) Saved {
	joined := Saved{Raw: mailbox.Unfolded(s.Raw), other: s.Raw, Envelope: s.Envelope}
	if len(joined.Raw) == len(s.Raw) {
		return s
	}
	cameJoined, cameFolded := joined.fits(v), s.fits(v)
	if cameJoined && !cameFolded {
		return joined
	}
	s.other, s.unsure = joined.Raw, cameJoined == cameFolded
	return s
}

// Changed says that its header names keys which it has in none of its forms.
func (s Saved) Changed() bool {
	v := s.Verdict()
	return isKey(v.Fingerprint) && !s.fits(v)
}

// Forms returns each text that the message may have come as.
func (s Saved) Forms() [][]byte {
	if s.unsure {
		return [][]byte{s.Raw, s.other}
	}
	return [][]byte{s.Raw}
}

func (s Saved) fits(v mailbox.Verdict) bool {
	return s.has(v.Fingerprint) && HasWhole(signedBy("", fingerprint.Read(s.Raw)), v)
}

// HasWhole is true unless the verdict names another whole than the message's.
func HasWhole(m client.Message, v mailbox.Verdict) bool {
	whole, _ := fingerprint.SpamKeys(m)
	return strings.HasPrefix(hex.EncodeToString(whole), v.Whole)
}

// isKey says whether a header's fingerprint was made by this recipe, of what the message says.
func isKey(text string) bool {
	key, _ := hex.DecodeString(text)
	return fingerprint.OfContents(key)
}

// has says whether a header could name that fingerprint for the message, signed or not.
func (s Saved) has(text string) bool {
	sketch := fingerprint.Read(s.Raw)
	return couldName(signedBy("", sketch), text) || couldName(signedBy(s.domain(), sketch), text)
}

func (s Saved) domain() string { return s.From[strings.LastIndexByte(s.From, '@')+1:] }

func couldName(m client.Message, text string) bool {
	return slices.ContainsFunc(scoring(m), func(key []byte) bool { return hex.EncodeToString(key) == text })
}

func scoring(m client.Message) [][]byte {
	none := new(stock.Stock)
	plan, spam := judge.PlanFor(m, false, none), judge.SpamPlanFor(m, false, none)
	return slices.Concat(plan.Marks, plan.Header, plan.Body, judge.PlanFor(m, true, none).Body, spam.Own, spam.Hints, spam.Weak)
}

// Verdict returns what the relay said of the message. That is the topmost, since one below may be a stranger's.
func (s Saved) Verdict() (verdict mailbox.Verdict) {
	for i, v := range s.Verdicts {
		if i == 0 {
			verdict = v
		} else if v.Status == verdict.Status && v.Fingerprint == verdict.Fingerprint { // A filter behind Exim is not told the signer.
			verdict.Signer = cmp.Or(verdict.Signer, v.Signer)
		}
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
	return slices.Compact([]string{"", s.domain()})
}

// Describe reads a saved message, as signed by a domain if one is given. It checks no signature, and believes the relay's word on that.
func Describe(raw []byte, signer string) (client.Message, fingerprint.Sketch) {
	s, _ := Open(raw) // In doubt, it is the message as it was saved.
	sketch := fingerprint.Read(s.Raw)
	return signedBy(s.signers(signer)[0], sketch), sketch
}

func signedBy(domain string, sketch fingerprint.Sketch) client.Message {
	m := client.Message{From: "@" + domain, Aligned: domain != ""}
	sketch.Describe(&m)
	return m
}

// Scoring returns, in hex, each key whose listing would score a saved message. The one that its header names comes first.
func Scoring(raw []byte) (keys []string) {
	s, _ := Open(raw) // In doubt, it is the message as it was saved.
	if named, _ := hex.DecodeString(s.Verdict().Fingerprint); len(named) == fingerprint.Size && !fingerprint.Outdated(named) {
		keys = append(keys, hex.EncodeToString(named))
	}
	m, _ := Describe(raw, "")
	for _, key := range scoring(m) {
		keys = append(keys, hex.EncodeToString(key))
	}
	return lo.Uniq(keys)
}
