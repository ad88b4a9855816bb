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
	"golang.org/x/net/publicsuffix"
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
	// Aligned is the domain of From, if the topmost Authentication-Results has a valid DKIM signature
	// that is aligned with it. That header can be believed only if the receiving server always adds one.
	Aligned string
}

// Describe reads a message's header, as far as it is well formed.
func Describe(raw []byte) Envelope {
	h, _ := textproto.ReadHeader(bufio.NewReader(io.LimitReader(bytes.NewReader(raw), maxHeaderBytes)))
	e := Envelope{
		From:    author(h.Get("From")),
		Subject: decoded(h.Get("Subject")),
		ID:      h.Get("Message-Id"),
		Arrived: arrival(h),
	}
	_, domain, _ := strings.Cut(e.From, "@")
	// A reader may be shown another From than the one that was checked.
	if len(h.Values("From")) == 1 && hasAlignedSignature(h.Get("Authentication-Results"), domain) {
		e.Aligned = domain
	}
	return e
}

var address = regexp.MustCompile(`[\w.+=-]+@[\w.-]+`)

func author(field string) string {
	if parsed, err := mail.ParseAddress(field); err == nil && strings.Count(parsed.Address, "@") == 1 {
		return strings.ToLower(parsed.Address)
	}
	// A display name, which comes first, may look like an address too.
	found := address.FindAllString(field, -1)
	if len(found) == 0 {
		return ""
	}
	return strings.ToLower(found[len(found)-1])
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

var (
	// Comments and quoted strings may hold what the sender chose.
	aside      = regexp.MustCompile(`\([^)]*\)|"(\\.|[^"\\])*"`)
	passedDKIM = regexp.MustCompile(`^\s*dkim\s*=\s*pass\s`)
	signer     = regexp.MustCompile(`\sheader\.(?:d=|i=[^\s@]*@)([\w.-]+)`)
)

// hasAlignedSignature reads the results itself: Microsoft's servers write a form that strict parsers refuse.
func hasAlignedSignature(results, from string) bool {
	for result := range strings.SplitSeq(aside.ReplaceAllString(strings.ToLower(results), " "), ";") {
		found := signer.FindStringSubmatch(result)
		if found != nil && passedDKIM.MatchString(result) && sameOrganization(found[1], from) {
			return true
		}
	}
	return false
}

// sameOrganization is DMARC's relaxed alignment.
func sameOrganization(a, b string) bool {
	ofA, errA := publicsuffix.EffectiveTLDPlusOne(a)
	ofB, errB := publicsuffix.EffectiveTLDPlusOne(b)
	return errA == nil && errB == nil && ofA == ofB
}
