package allow

// This file reads one entry. It gives it the spelling that mail is matched in, or says why no mail could match it.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

type entry struct{ kind, value string }

func parseEntry(words []string) (entry, error) {
	line := strings.Join(words, " ")
	if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
		return entry{}, fmt.Errorf("%.80q is not UTF-8; save the file in that encoding", line)
	}
	if len(words) != 2 {
		return entry{}, fmt.Errorf("write a kind and a value, such as `signer example.org`, not %.80q", line)
	}
	local, domain := splitAddress(words[1])
	e := entry{strings.ToLower(words[0]), spelling(local + norm.NFC.String(domain))}
	return e, e.check()
}

// splitAddress leaves the @ with the local part. A name with none is all domain.
func splitAddress(name string) (local, domain string) {
	at := strings.LastIndexByte(name, '@') + 1
	return name[:at], name[at:]
}

// spelling is the one form in which entries and mail are compared. No letter becomes ASCII: the Kelvin sign is not a k.
func spelling(name string) string {
	return mailbox.WithASCIIDomain(strings.Map(func(r rune) rune {
		if lower := unicode.ToLower(r); lower > unicode.MaxASCII || r <= unicode.MaxASCII {
			return lower
		}
		return r
	}, name))
}

func (e entry) check() error {
	var cause error
	var what, fix string
	switch e.kind {
	case KindFingerprint:
		cause, what, fix = checkFingerprint(e.value), "a fingerprint", "copy one from a message's X-Tallyfold header"
	case KindSigner:
		cause, what, fix = e.checkDomain(e.value), "a domain", "copy what follows d= in the message's DKIM-Signature"
	case KindListID, KindSpoofableListID:
		cause, what, fix = e.checkDomain(e.value), "a list's name", "copy what is between < and > in the message's List-Id"
	case KindSender, KindSpoofableSender, KindRecipient:
		cause, what, fix = e.checkAddress(), "an address such as news@example.org", "for a whole domain, write *@example.org"
	case KindClient:
	default:
		return fmt.Errorf("%.40q is no kind of entry; use one of %s", e.kind, strings.Join(kinds, ", "))
	}
	if cause != nil {
		return fmt.Errorf("%.80q is not %s: %w; %s", e.value, what, cause, fix)
	}
	return nil
}

func checkFingerprint(digits string) error {
	const least, most = evidence.MinFingerprintBytes, evidence.MaxFingerprintBytes
	if raw, err := hex.DecodeString(digits); err != nil || len(raw) < least || len(raw) > most {
		return fmt.Errorf("one has %d to %d pairs of hex digits", least, most)
	}
	return nil
}

// Each of these finds what does not belong in a name.
var (
	notInDomain = whenNeeded(`[^\pL\pM\pN._*-]`)
	// A list's name need not be a host's (RFC 2919), unless a signature is to be aligned with it.
	notInListID = whenNeeded(`^list-id:|^'|[@<>,;"\\\p{Pi}\p{Pf}\pC]`)
	// An author's address is read without its quotes, and may then hold almost anything.
	notInAuthor = whenNeeded(`^(mailto|smtp|from):|^\^?\.\*|^[<"\p{Pi}]|\pC`)
	// A mail server would take any other character for a name, group, comment, quote or route.
	notInRecipient = whenNeeded("^\\^?\\.\\*|[^\\pL\\pM\\pN.#$&'*+/=?^_`{|}~-]")

	addressLiteral = regexp.MustCompile(`^\[[\w.:*]+\]$`)
)

// whenNeeded is for patterns of Unicode's classes, which would take milliseconds of every command's start.
func whenNeeded(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// PlainRecipient says whether an address has nothing by which a mail server would deliver it elsewhere. Only such can
// be allowed: Postfix passes on what the client wrote, and delivers "abuse@x<ada@example.org>" to Ada.
func PlainRecipient(address string) bool {
	local, domain, _ := strings.Cut(address, "@")
	return local != "" && domain != "" && !notInRecipient().MatchString(local) && !notInDomain().MatchString(domain)
}

func (e entry) checkAddress() error {
	local, domain, found := strings.Cut(e.value, "@")
	if !found || local == "" {
		return errors.New("it has no name before an @")
	}
	foreign := notInAuthor
	if e.kind == KindRecipient {
		foreign = notInRecipient
	}
	if err := checkFor(foreign(), local); err != nil {
		return err
	}
	if e.kind == KindSpoofableSender && addressLiteral.MatchString(domain) {
		return nil
	}
	return e.checkDomain(domain)
}

func (e entry) checkDomain(name string) error {
	foreign := notInDomain
	if e.kind == KindSpoofableListID {
		foreign = notInListID
	}
	if err := checkFor(foreign(), name); err != nil {
		return err
	}
	if slices.Contains(strings.Split(name, "."), "") {
		return errors.New("a part of the domain is empty")
	}
	if e.kind == KindSigner || e.kind == KindSender || e.kind == KindListID {
		return checkCanSign(name)
	}
	return nil
}

func checkCanSign(domain string) error {
	beyondASCII := func(r rune) bool { return r > unicode.MaxASCII }
	switch {
	case strings.Contains(domain, "_domainkey."):
		return errors.New("it names a key, whose domain follows _domainkey")
	case strings.ContainsFunc(domain, beyondASCII) && !strings.Contains(domain, wildcard):
		return errors.New("it has a letter that no registered domain can have")
	}
	return nil
}

func checkFor(foreign *regexp.Regexp, text string) error {
	if found := foreign.FindString(text); found != "" {
		return fmt.Errorf("%q does not belong in it", found)
	}
	return nil
}
