package pyzor

// This file decodes a part as Python's library does, flaws and all, since the digest depends on every byte.

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cention-sany/utf7"
	"github.com/emersion/go-message/textproto"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
)

var (
	parameter = regexp.MustCompile(`;\s*([\w-]+)\s*=\s*("[^"]*"|[^;]*)`)
	escape    = regexp.MustCompile(`=(\r.*\n?|\n|=|[[:xdigit:]]{2}|$)`)
	notBase64 = regexp.MustCompile(`(?s)=.*|[^A-Za-z\d+/=]+`)
)

// parseType keeps the sound parameters of a field that has flawed ones.
func parseType(field string) (kind string, params map[string]string) {
	kind, _, _ = strings.Cut(strings.ToLower(field), ";")
	params = map[string]string{}
	for _, found := range parameter.FindAllStringSubmatch(field, -1) {
		name := strings.ToLower(found[1])
		params[name] = cmp.Or(params[name], strings.Trim(found[2], "\" \t"))
	}
	return strings.TrimSpace(kind), params
}

// decoded drops what the character set does not have. An unknown one is taken for ASCII.
func decoded(header textproto.Header, body io.Reader, charset string) string {
	text, highest := readable(body), rune(unicode.MaxASCII)
	switch strings.ToLower(header.Get("Content-Transfer-Encoding")) {
	case "quoted-printable":
		text = escape.ReplaceAllFunc(text, unescape)
	case "base64":
		text, _ = base64.RawStdEncoding.AppendDecode(nil, notBase64.ReplaceAll(text, nil)) // Less than a byte can be left.
	}
	if set := characterSet(charset); set != nil {
		text, highest = readable(set.NewDecoder().Reader(bytes.NewReader(text))), unicode.MaxRune
	}
	return strings.Map(func(r rune) rune {
		if r > highest || r == utf8.RuneError {
			return -1
		}
		return r
	}, string(text))
}

func unescape(escaped []byte) []byte {
	if string(escaped) == "==" {
		return escaped[1:]
	}
	value, _ := hex.AppendDecode(nil, escaped[1:]) // A soft break has none.
	return value
}

var (
	// pythonNames have no dashes or underscores. Those that Python lacks are ASCII to it.
	pythonNames = map[string]string{
		"cp932": "shift_jis", "ms932": "shift_jis", "sjis": "shift_jis", "shiftjis": "shift_jis", "eucjp": "euc-jp", "euckr": "euc-kr",
		"cp949": "euc-kr", "ms949": "euc-kr", "uhc": "euc-kr", "cp950": "big5", "ms950": "big5", "cp874": "windows-874", "utf8": "utf-8",
		"ascii": "us-ascii", "windows874": "us-ascii", "windows31j": "us-ascii", "iso88598i": "us-ascii",
	}
	separators = strings.NewReplacer("-", "", "_", "", " ", "")
)

func characterSet(name string) encoding.Encoding {
	switch bare := separators.Replace(strings.ToLower(name)); {
	case strings.HasSuffix(bare, "utf7"):
		return utf7.UTF7
	case strings.HasPrefix(bare, "x"):
		return nil
	case strings.HasPrefix(bare, "latin"):
		name = bare
	case pythonNames[bare] != "":
		name = pythonNames[bare]
	case strings.HasPrefix(bare, "iso8859"):
		name = "iso-8859-" + strings.TrimPrefix(bare, "iso8859")
	}
	set, _ := ianaindex.MIME.Encoding(name)
	if set == nil {
		set, _ = htmlindex.Get(name)
	}
	return set
}
