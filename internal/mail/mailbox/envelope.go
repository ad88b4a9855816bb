package mailbox

import (
	"bufio"
	"bytes"
	"io"
	"mime"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/emersion/go-message/textproto"
	"golang.org/x/net/html/charset"
	"golang.org/x/net/idna"
)

const maxHeaderBytes = 256 << 10

// Envelope is what a stored message's header says of it. Any field may be empty.
type Envelope struct {
	// From is the author's address, in lower case.
	From string
	// Subject is decoded. The sender chose it, so it may hold control characters.
	Subject string
	ID      string
	// Arrived is by the receiver's clock if that is on record, since spammers forge Date.
	Arrived time.Time
	// Aligned is the domain of From, if the receiving server's Authentication-Results have a valid DKIM signature
	// that is aligned with it. That header can be believed only if the receiving server always adds one.
	Aligned string
	// HasSignature says that it has one of DKIM, valid or not.
	HasSignature bool
	Verdicts     []Verdict
	// Milters is the one of them that every relay keeps a sender from forging.
	Milters Verdict
	// BySMTP says that it has been sent, and was not made where it is stored.
	BySMTP   bool
	received []string
}

// readHeader reads as far as that is well formed.
func readHeader(raw []byte) textproto.Header {
	h, _ := textproto.ReadHeader(bufio.NewReader(io.LimitReader(bytes.NewReader(raw), maxHeaderBytes)))
	return h
}

// Describe reads a message's header, as far as it is well formed.
func Describe(raw []byte) Envelope {
	h := readHeader(raw)
	e := Envelope{
		From:    strings.ToLower(Authors(h.Get("From"))),
		Subject: decoded(h.Get("Subject")),
		ID:      h.Get("Message-Id"),
		Arrived: arrival(h),

		HasSignature: h.Has("DKIM-Signature"),
		Verdicts:     verdicts(h),
		Milters:      ReadVerdict(h.Get("X-Tallyfold")),
		BySMTP:       slices.ContainsFunc(h.Values("Received"), withSMTP.MatchString),
		received:     h.Values("Received"),
	}
	domain := e.From[strings.LastIndexByte(e.From, '@')+1:]
	// A reader may be shown another From than the one that was checked.
	if len(h.Values("From")) == 1 && hasAlignedSignature(h, domain) {
		e.Aligned = domain
	}
	return e
}

var (
	// addresses reads an address whatever the character set of the name beside it.
	addresses = mail.AddressParser{WordDecoder: &mime.WordDecoder{
		CharsetReader: func(_ string, text io.Reader) (io.Reader, error) { return text, nil },
	}}
	bracketed = regexp.MustCompile(`<\s*([^\s<>@]+@[^\s<>@]+)\s*>`)
	bare      = regexp.MustCompile(`([^\s<>@()\[\],;:"]+@[^\s<>@()\[\],;:"]+)`)
)

// Author returns the address in a From field. Scripts often fail to quote the name beside
// it, so a malformed field has an author too, unless it could be taken for two.
func Author(field string) string {
	if parsed, err := addresses.Parse(field); err == nil {
		return WithASCIIDomain(parsed.Address)
	}
	found := bracketed.FindAllStringSubmatch(field, 2)
	if found == nil {
		found = bare.FindAllStringSubmatch(field, 2)
	}
	if len(found) != 1 {
		return ""
	}
	return WithASCIIDomain(found[0][1])
}

// Authors is [Author], but takes a field with several addresses too, if one domain has them all. If they differ, it returns "@domain".
func Authors(field string) string {
	if author := Author(field); author != "" {
		return author
	}
	all := bare.FindAllString(field, -1)
	if len(all) == 0 || len(all) != strings.Count(field, "@") {
		return ""
	}
	author := all[0]
	domain := author[strings.IndexByte(author, '@'):]
	for _, other := range all[1:] {
		if !strings.HasSuffix(strings.ToLower(other), strings.ToLower(domain)) {
			return ""
		} else if other != author {
			author = domain
		}
	}
	return WithASCIIDomain(author)
}

// WithASCIIDomain gives an address's domain as the DNS and a signature have it (RFC 8616).
// A label that is not in its registered form stays as it is: the Kelvin sign must not become a k.
func WithASCIIDomain(address string) string {
	return mapLabels(address, func(label string) (string, bool) {
		if !strings.ContainsFunc(label, func(r rune) bool { return r > 'z' || r == '-' }) {
			return "", false // Most are so, and the library is slow.
		}
		ascii, err := idna.Registration.ToASCII(strings.ToLower(label))
		return ascii, err == nil && strings.HasPrefix(ascii, "xn--")
	})
}

// WithUnicodeDomain undoes WithASCIIDomain.
func WithUnicodeDomain(address string) string {
	return mapLabels(address, func(label string) (string, bool) {
		if !strings.HasPrefix(label, "xn--") {
			return "", false
		}
		text, err := idna.Registration.ToUnicode(label)
		return text, err == nil && WithASCIIDomain(text) == label
	})
}

func mapLabels(address string, convert func(label string) (_ string, ok bool)) string {
	const maxDomainBytes = 1024
	at := strings.LastIndexByte(address, '@') + 1
	if len(address)-at > maxDomainBytes {
		return address
	}
	labels := strings.Split(address[at:], ".")
	for i, label := range labels {
		if converted, ok := convert(label); ok {
			labels[i] = converted
		}
	}
	return address[:at] + strings.Join(labels, ".")
}

func decoded(field string) string {
	decoder := mime.WordDecoder{CharsetReader: charset.NewReaderLabel}
	if text, err := decoder.DecodeHeader(field); err == nil {
		return text
	}
	return field
}

// sealedAt finds when a receiver sealed a message. Shared copies often keep that, and lose their Received fields.
var sealedAt = regexp.MustCompile(`\bt=(\d{10})\b`)

func arrival(h textproto.Header) time.Time {
	if t := firstDate(slices.Concat(h.Values("Received"), h.Values("X-Received"))); !t.IsZero() {
		return t
	}
	if found := sealedAt.FindStringSubmatch(h.Get("ARC-Seal")); found != nil {
		seconds, _ := strconv.ParseInt(found[1], 10, 64) // Ten digits fit.
		return time.Unix(seconds, 0).UTC()
	}
	return firstDate(h.Values("Date"))
}

func firstDate(fields []string) time.Time {
	for _, field := range fields {
		date := field[strings.LastIndexByte(field, ';')+1:]
		if t, err := mail.ParseDate(strings.Join(strings.Fields(date), " ")); err == nil && t.Year() >= 1990 {
			return t
		}
	}
	return time.Time{}
}
