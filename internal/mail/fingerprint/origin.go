package fingerprint

// This file has the keys of where a message came from: the network that delivered it, and the program that wrote it.

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// OriginVersion is as [Version], for those keys alone.
const OriginVersion = "tallyfold origin 1"

// A network is the least that is routed by itself.
const networkBits4, networkBits6 = 24, 48

// sendersFields are written by a sender's program, and kept in their order by mail servers. Those drop Bcc.
var sendersFields = strings.Fields(`from to cc subject date reply-to message-id in-reply-to references organization
	mime-version content-type content-transfer-encoding content-language content-description content-disposition
	x-mailer user-agent x-priority x-msmail-priority x-mimeole importance thread-index`)

// mailer digests the shape of the header, which a spammer's program keeps while it changes the words.
func (b *body) mailer() []byte {
	var order []string
	for line := range bytes.Lines(b.fields) {
		name, _, _ := bytes.Cut(line, []byte(":"))
		if at := slices.IndexFunc(sendersFields, func(known string) bool { return len(known) == len(name) && strings.EqualFold(known, string(name)) }); at >= 0 {
			order = append(order, sendersFields[at])
		}
	}
	return memberOf("mailer", strings.Join(order, " "), strings.Join(b.kinds, " "), strings.ToLower(b.charset),
		strings.Join(strings.Fields(field(b.header, "X-Mailer")), " "), strings.Join(strings.Fields(field(b.header, "User-Agent")), " "),
		strconv.FormatBool(strings.Contains(field(b.header, "To"), "@")))
}

// isByList goes by RFC 2919 and RFC 2369, or by what older programs write.
func isByList(h textproto.MIMEHeader) bool {
	return h.Get("List-Id") != "" || h.Get("List-Post") != "" || h.Get("Mailing-List") != "" || strings.EqualFold(h.Get("Precedence"), "list")
}

// Network stands for that of a public address. Any other gives nil.
func Network(address netip.Addr) []byte {
	address = address.Unmap()
	if !mailbox.IsPublic(address) {
		return nil
	}
	bits := networkBits6
	if address.Is4() {
		bits = networkBits4
	}
	network, _ := address.Prefix(bits) // The address has so many.
	return memberOf("network", network.String())
}

// MessageID stands for the first id in a field, or is nil.
func MessageID(value string) []byte {
	_, value, _ = strings.Cut(value, "<")
	id, _, closed := strings.Cut(value, ">")
	if !closed || id == "" {
		return nil
	}
	return memberOf("message-id", id)
}

// Author returns what stands for a message's author, and for all that author's mail of one day. Without one, both are nil.
func Author(m client.Message, day time.Time) (author, mailing []byte) {
	if m.From == "" {
		return nil, nil
	}
	return memberOf("author", m.From), memberOf("mailing", m.From, day.UTC().Format(time.DateOnly))
}

func memberOf(fields ...string) []byte {
	sum := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return sum[:MemberBytes]
}

// Origins returns a message's network and its mailer. Mail that no stranger has delivered has neither.
func Origins(m client.Message) []client.Hex {
	if len(m.Network) == 0 {
		return nil
	}
	return slices.DeleteFunc([]client.Hex{m.Network, m.Mailer}, func(member client.Hex) bool { return len(member) == 0 })
}

// OriginKey is that under which reports of spam from a network, or by a mailer, are counted.
func OriginKey(member []byte) []byte { return keyUnder(OriginVersion, Spam, "origin", member) }

// OriginKeys has one for each of [Origins].
func OriginKeys(m client.Message) (keys [][]byte) {
	for _, member := range Origins(m) {
		keys = append(keys, OriginKey(member))
	}
	return keys
}
