// Package keyset finds the keys that clear a message: all under which any relay's filter may have had it counted.
package keyset

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/pyzor"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Of returns a saved message's keys, its copy key first. It is taken as signed if a signer is given, or its header says so.
// It fails if that header names a key that the message no longer has.
func Of(raw []byte, signer string) (keys [][]byte, err error) {
	saved, err := Open(raw)
	if err != nil {
		return nil, err
	}
	for _, form := range saved.Forms() {
		var more [][]byte
		more, err = ofForm(form, saved, signer)
		keys = append(keys, more...)
	}
	if len(keys) == 0 && err != nil {
		return nil, err
	}
	return withDigests(keys, saved), nil
}

func ofForm(form []byte, saved Saved, signer string) (keys [][]byte, err error) {
	sketch, scored := fingerprint.Read(form), saved.Verdict().Fingerprint
	changed := isKey(scored)
	for _, domain := range saved.signers(signer) {
		m := signedBy(domain, sketch)
		if judge.OnlyReturns(m) {
			return nil, errors.New("it has too few words of its own, and scores by the message that it returns; clear that, if it is wanted")
		}
		keys, changed = append(keys, clearing(m)...), changed && !couldName(m, scored)
		if !m.Aligned && len(m.Keys) > 0 && isIntact(m, saved) {
			keys = append(keys, fingerprint.NarrowKey(m.Keys[0].Fingerprint))
		}
	}
	if unsigned := signedBy("", sketch).Keys; len(unsigned) > 0 && !slices.Contains(saved.signers(signer), "") {
		keys = append(keys, fingerprint.NarrowKey(unsigned[0].Fingerprint)) // Unsigned copies share its outline, and are not meant.
	}
	if changed {
		return nil, fmt.Errorf("it came with the key %s, which this copy does not have: it was changed since, or has another signer; "+
			"give the message as it came, or that fingerprint", scored)
	}
	return keys, nil
}

// Digests returns those that a Pyzor client may make of it.
func (s Saved) Digests() []client.Hex {
	return lo.Map(withDigests(nil, s), func(digest []byte, _ int) client.Hex { return digest })
}

// withDigests adds Pyzor's, and drops repeats. Pyzor may be asked before long lines are folded, or after.
func withDigests(keys [][]byte, s Saved) [][]byte {
	for _, text := range [][]byte{s.Raw, s.other, mailbox.Folded(s.Raw)} {
		if digest := pyzor.Digest(text); !bytes.Equal(digest, inlet.EmptyMail.Fingerprint()) {
			keys = append(keys, digest)
		}
	}
	return lo.UniqBy(keys, func(key []byte) string { return string(key) })
}

// clearing leaves out a message's single links: they never score by themselves, and spam links to the same sites.
func clearing(m client.Message) (keys [][]byte) {
	for _, key := range slices.Concat(m.Keys[:min(1, len(m.Keys))], m.FamiliarKeys[:min(1, len(m.FamiliarKeys))]) {
		keys = append(keys, key.Fingerprint) // A second one is that of the message which a bounce returns.
	}
	for _, t := range m.Traits {
		switch scope := fingerprint.ScopeOf(m); {
		case t.Kind == client.Link || t.Kind == client.File:
		case t.Kind == client.Passage && !t.Report: // It is of a message that is returned.
		case len(m.Keys) > 0: // With its copy key cleared, its traits are not looked up. These spare its near copies.
			keys = append(keys, scope.Reported(t))
		default:
			keys = append(keys, scope.Sought(t)...)
		}
	}
	spam := judge.SpamPlanFor(m, false, new(stock.Stock))
	if len(m.Keys) > 0 {
		keys = slices.Concat(keys, spam.Report, spam.Own) // With its outline, it covers a request that was stored under that.
	} else {
		keys = slices.Concat(keys, spam.Hints, spam.Weak, spam.Own)
	}
	return keys
}

// isIntact says whether a copy has the links and files that it came with, as far as its header shows. A filter may have rewritten them since.
func isIntact(m client.Message, s Saved) bool {
	whole, _ := fingerprint.SpamKeys(m)
	scored := cmp.Or(s.Verdict().Whole, s.Verdict().Fingerprint)
	delivered := s.BySMTP || len(s.Verdicts) > 0
	return whole != nil && (scored != "" || !delivered) && strings.HasPrefix(hex.EncodeToString(whole), scored)
}

// Named returns the keys that a request names: those of its message, and then its fingerprints.
func Named(r client.ClearRequest) (keys [][]byte, err error) {
	if r.Message != nil {
		if keys, err = ofFile(r.Message, r.Signer); err != nil {
			return nil, err
		}
	}
	for _, text := range r.Fingerprints {
		key, err := hex.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("the fingerprint %.140q is not whole bytes in hex", text)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New(`give a "message" or its "fingerprints"`)
	}
	return keys, nil
}

func ofFile(file []byte, signer string) (keys [][]byte, err error) {
	messages := 0
	err = mailbox.Split(bytes.NewReader(file), "", func(m mailbox.Message) error {
		if messages++; messages > 1 {
			return errors.New("this is a mailbox; save the one message that is to be cleared")
		}
		if !mailbox.IsMessage(m.Raw) { // Its keys would be published, and use up the room for requests.
			return errors.New("this is not mail; save the whole message, with its header, as an .eml file")
		}
		keys, err = Of(m.Raw, signer)
		return err
	})
	// An mbox does not show whether the ">" before a "From" is its own or the sender's, and Pyzor's digest depends on that.
	if separator, rest, _ := bytes.Cut(file, []byte("\n")); err == nil && bytes.HasPrefix(separator, []byte("From ")) {
		escaped, _ := Open(rest) // It has been opened once.
		keys = withDigests(keys, escaped)
	}
	if err == nil && len(keys) == 0 {
		err = errors.New("this message has no keys, so it is never marked")
	}
	return keys, err
}
