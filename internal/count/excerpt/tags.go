package excerpt

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// FieldName is that of the header field with a signature in it, in lower case.
const FieldName = "dkim-signature"

const whitespace = " \t\r\n"

// unspaced drops whitespace. Most values have none, and then it is quick.
func unspaced(value string) string {
	for i := range len(whitespace) {
		value = strings.ReplaceAll(value, whitespace[i:i+1], "")
	}
	return value
}

// Tag is one name=value of a tag list.
type Tag struct {
	// Value has no whitespace left in it.
	Value string
	// Start and End are where the tag lies between its semicolons.
	Start, End int
}

// Tags reads a tag list (RFC 6376, section 3.2), in which no name may come twice.
func Tags(list string) (map[string]Tag, error) {
	tags, start := map[string]Tag{}, 0
	for text := range strings.SplitSeq(list, ";") {
		end := start + len(text)
		name, value, ok := strings.Cut(text, "=")
		name = strings.Trim(name, whitespace)
		if !ok && name == "" && end == len(list) {
			break
		}
		if _, twice := tags[name]; !ok || name == "" || twice {
			return nil, fmt.Errorf("the DKIM tag %.20q is malformed or repeated", name)
		}
		tags[name], start = Tag{unspaced(value), start, end}, end+1
	}
	return tags, nil
}

// Lower puts ASCII letters in lower case. Unicode's tables change, and peers must agree.
func Lower(s string) string {
	b := []byte(s)
	for i, c := range b {
		if 'A' <= c && c <= 'Z' {
			b[i] += 'a' - 'A'
		}
	}
	return string(b)
}

// statement is what a signer's tags say.
type statement struct {
	domain   string
	bodyHash []byte
	signedAt time.Time
}

// readTail reads the last of some signed bytes. The anchor is where they must begin, at the latest, to say as much.
func readTail(tail []byte) (s statement, anchor int, err error) {
	opening, start, err := findTags(string(tail))
	if err != nil {
		return s, 0, err
	}
	tags, err := Tags(string(tail[start:]))
	if err != nil {
		return s, 0, err
	}
	d, bh, t := tags["d"], tags["bh"], tags["t"]
	bodyHash, hashErr := base64.StdEncoding.DecodeString(bh.Value)
	seconds, timeErr := strconv.ParseUint(t.Value, 10, 40)
	if d.Value == "" || hashErr != nil || len(bodyHash) != sha256.Size || timeErr != nil {
		return s, 0, errors.New("the DKIM excerpt lacks a d=, a bh= or a t=")
	}
	anchor = opening
	if first := min(d.Start, bh.Start, t.Start); first > 0 {
		anchor = start + first - 1
	}
	return statement{Lower(d.Value), bodyHash, time.Unix(int64(seconds), 0)}, anchor, nil
}

// findTags returns where the first whole tag starts, and the place of the byte that shows it to be one.
//
// Whoever wrote a subject could put tags in it, so only the last field is read: that
// is the signer's own. No value there has a semicolon, so whatever follows one is a tag.
func findTags(tail string) (opening, start int, err error) {
	for i := strings.LastIndex(tail, "\n"); i >= 0; i = strings.LastIndex(tail[:i], "\n") {
		if rest := tail[i+1:]; !strings.HasPrefix(rest, " ") && !strings.HasPrefix(rest, "\t") {
			name, _, ok := strings.Cut(rest, ":")
			if !ok || Lower(strings.TrimRight(name, " \t")) != FieldName {
				return 0, 0, errors.New("the DKIM excerpt does not end in a signature's field")
			}
			return i, i + 1 + len(name) + 1, nil
		}
	}
	if opening = strings.IndexByte(tail, ';'); opening < 0 {
		return 0, 0, errMalformed
	}
	return opening, opening + 1, nil
}
