package dkim

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

// maxSignatureBytes bounds a signature's field.
const maxSignatureBytes = 16 << 10

// signature is a DKIM-Signature field, not yet checked.
type signature struct {
	// blanked is the field as it was signed, with an empty b=.
	blanked                    field
	domain, selector, keyType  string
	names                      []string
	signature, bodyHash        []byte
	relaxedHeader, relaxedBody bool
}

// readSignature refuses what is malformed or expired, uses SHA-1, or leaves out the sender.
// It also refuses l=, with which mails that only begin alike have the same body hash.
func readSignature(f field, now time.Time) (s signature, ok bool) {
	if len(f.text) > maxSignatureBytes {
		return s, false
	}
	value := f.value()
	tags, err := excerpt.Tags(value)
	if _, partial := tags["l"]; err != nil || partial || tags["v"].Value != "1" || expired(tags["x"].Value, now) {
		return s, false
	}
	s.domain, s.selector = excerpt.Lower(tags["d"].Value), tags["s"].Value
	s.names = strings.Split(excerpt.Lower(tags["h"].Value), ":")
	s.keyType, ok = strings.CutSuffix(tags["a"].Value, "-sha256")
	header, body, _ := strings.Cut(tags["c"].Value, "/")
	s.relaxedHeader, s.relaxedBody = header == "relaxed", body == "relaxed"

	b := tags["b"]
	var signatureErr, hashErr error
	s.signature, signatureErr = base64.StdEncoding.DecodeString(b.Value)
	s.bodyHash, hashErr = base64.StdEncoding.DecodeString(tags["bh"].Value)
	if !ok || cmp.Or(signatureErr, hashErr) != nil || b.Value == "" || s.domain == "" || !slices.Contains(s.names, "from") {
		return s, false
	}
	kept := len(f.text) - len(value) + b.Start + strings.IndexByte(value[b.Start:], '=') + 1
	s.blanked = field{f.name, f.text[:kept] + value[b.End:]}
	return s, true
}

func expired(x string, now time.Time) bool {
	seconds, err := strconv.ParseInt(x, 10, 64)
	return x != "" && (err != nil || seconds < now.Unix())
}

// signed is what a signature is on.
type signed struct {
	fields []field
	bytes  []byte
	// privateUntil is where the last of the bytes end that no other peer may see.
	privateUntil int
}

// An excerpt begins at a multiple of 64 bytes, so it can take in the end of the fields
// before the signature's. These say nothing of who wrote what to whom, and nor do these tags.
var (
	publicFields = []string{"date", "mime-version", "content-transfer-encoding"}
	publicTags   = []string{"v", "a", "b", "bh", "c", "d", "h", "q", "s", "t", "x", "dara", "darn"}
)

// signedBy puts together the bytes of RFC 6376, section 3.7.
func (m message) signedBy(s signature) (out signed) {
	unused := map[string][]field{}
	for _, f := range m.fields {
		unused[f.name] = append(unused[f.name], f)
	}
	for _, name := range s.names {
		last := len(unused[name]) - 1
		if last < 0 {
			continue
		}
		f := unused[name][last]
		unused[name], out.fields = unused[name][:last], append(out.fields, f)
		if out.bytes = append(out.bytes, f.canonical(s.relaxedHeader)...); !slices.Contains(publicFields, name) {
			out.privateUntil = len(out.bytes)
		}
		out.bytes = append(out.bytes, crlf...)
	}
	own := field{text: s.blanked.canonical(s.relaxedHeader)}
	out.bytes = append(out.bytes, own.text...)
	if exposed := own.value(); publicFrom(exposed) > 0 {
		out.privateUntil = len(out.bytes) - len(exposed) + publicFrom(exposed)
	}
	return out
}

// publicFrom returns where a signature's last private tag ends: i= can be an address, and z= copies whole fields.
func publicFrom(list string) (from int) {
	tags, err := excerpt.Tags(list)
	if err != nil {
		return len(list)
	}
	for name, tag := range tags {
		if !slices.Contains(publicTags, name) && (name != "i" || !strings.HasPrefix(tag.Value, "@")) {
			from = max(from, tag.End)
		}
	}
	return from
}
