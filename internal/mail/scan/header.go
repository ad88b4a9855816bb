package scan

import (
	"bufio"
	"bytes"
	"io"
	"mime"
	"net/mail"
	"strings"
	"unicode"

	"github.com/emersion/go-message/charset"
	"github.com/emersion/go-message/textproto"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/dkim"
)

const (
	// maxHeaderBytes is far more than wanted mail has. A longer header is taken to say nothing.
	maxHeaderBytes = 256 << 10
	// maxSubjectBytes of a subject are decoded.
	maxSubjectBytes = 1000
)

type header struct{ textproto.Header }

// readHeader gives nothing of a header that it cannot read to its end: a second author could be hiding there.
func readHeader(raw []byte) header {
	rest := &io.LimitedReader{R: bytes.NewReader(raw), N: maxHeaderBytes}
	h, err := textproto.ReadHeader(bufio.NewReader(rest))
	if err != nil || rest.N == 0 {
		return header{}
	}
	return header{h}
}

// describe fills in what the header and its valid signatures say of a message.
func (h header) describe(m *client.Message, signatures []dkim.Signature) {
	m.From, m.Subject, m.ListID = h.from(), h.subject(), h.listID()
	for _, s := range signatures {
		m.Signers = append(m.Signers, s.Domain)
		m.Aligned = m.Aligned || s.AlignedWith(domainOf(m.From))
		m.ListSigned = m.ListSigned || s.AlignedWith(m.ListID) && s.Covers("List-Id")
	}
}

// only returns a field's value. With several fields there is none, since a
// signature could be on one and a reader be shown another.
func (h header) only(name string) string {
	values := h.Values(name)
	if len(values) != 1 || len(values[0]) > maxAddressBytes {
		return ""
	}
	return values[0]
}

// addresses reads an address whatever the character set of the name beside it.
var addresses = mail.AddressParser{WordDecoder: &mime.WordDecoder{
	CharsetReader: func(_ string, text io.Reader) (io.Reader, error) { return text, nil },
}}

func (h header) from() string {
	address, err := addresses.Parse(h.only("From"))
	if err != nil {
		return ""
	}
	return lowerASCII(address.Address)
}

// listID returns what is between the angle brackets (RFC 2919).
func (h header) listID() string {
	value := h.only("List-Id")
	name, _, _ := strings.Cut(value[strings.LastIndexByte(value, '<')+1:], ">")
	return lowerASCII(strings.TrimSpace(name))
}

func (h header) subject() string {
	subject := h.Get("Subject")
	subject = subject[:min(len(subject), maxSubjectBytes)]
	decoder := mime.WordDecoder{CharsetReader: charset.Reader}
	if decoded, err := decoder.DecodeHeader(subject); err == nil {
		return decoded
	}
	return subject
}

// lowerASCII leaves other letters alone: the Kelvin sign must not become a k.
func lowerASCII(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
}

func domainOf(address string) string { return address[strings.LastIndexByte(address, '@')+1:] }

// alignedDomain returns the author's domain if a signature vouches for it.
func alignedDomain(m client.Message) string {
	if !m.Aligned {
		return ""
	}
	return domainOf(m.From)
}
