package fingerprint

// This file digests the whole of a message: its words and numbers, its reply address, and every link and file. Reports of that can get mail refused,
// so it errs towards telling two messages apart. What it cannot parse, it takes as it is written.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"maps"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/html"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// WholeVersion is as [Version], for the keys of that digest alone.
const WholeVersion = "tallyfold whole 7.831a4465"

// linkAttributes have a link as their whole value, whatever its form.
var linkAttributes = []string{"href", "src", "action", "formaction", "background", "data", "poster", "srcset", "xlink:href"}

// whole goes by the bytes of a message that was not all read, and returns nothing of any other that has no copy key.
// One that may be personal is never refused, and its links may be secrets, so its outline stands for it.
// It is bare if it has nothing that its outline leaves out.
// It has a template if one of its links may name a reader.
func (b *body) whole(s Sketch, personal bool) (sum, template []byte, bare bool) {
	if b.unread {
		return b.digestVerbatim(), nil, false
	}
	if s.copies == nil {
		return nil, nil, false
	}
	digest := sha256.New()
	if personal {
		digest.Write(s.outline)
		return digest.Sum(nil), nil, false
	}
	digest.Write(s.copies[0])
	found := targets{
		site:       organization(domainOf(strings.ToLower(mailbox.Author(field(b.header, "From"))))),
		recipients: strings.ToLower(field(b.header, "To") + " " + field(b.header, "Cc")),
		all:        map[string]bool{},
	}
	bare = len(b.fileContents) == 0
	for _, p := range b.pages {
		found.addPage(p)
		digest.Write(binary.BigEndian.AppendUint64(nil, p.text.figures))
		bare = bare && p.text.figures == 0
	}
	found.addReplyAddresses(b.header)
	_ = binary.Write(digest, binary.BigEndian, uint64(len(b.fileContents))) // A hash takes any write.
	for _, contents := range b.fileContents {
		sum, _ := digestLines(contents)
		digest.Write(sum)
	}
	sorted := slices.Sorted(maps.Keys(found.all))
	template = templateOf(digest.Sum(nil), sorted)
	for _, target := range sorted {
		_, _ = io.WriteString(digest, target+"\n")
		bare = bare && !found.all[target] && s.outlines(target)
	}
	return digest.Sum(nil), template, bare
}

// digestVerbatim has the subject too, since a text that could not be read may be no more than a footer.
func (b *body) digestVerbatim() []byte {
	lines, size := digestLines(b.verbatim)
	if size == 0 {
		return nil
	}
	words := bytes.Fields(subjectTags.ReplaceAll([]byte(subject(b.header)), nil))
	sum := sha256.Sum256(slices.Concat([]byte("verbatim\x00"), lines, bytes.Join(words, []byte(" "))))
	return sum[:]
}

var frontPage = regexp.MustCompile(`^(?:https?://)?(?:www\.)?([a-z\d.-]+)/?$`)

// outlines says whether a target is no more than one of the domains in the message's outline.
func (s Sketch) outlines(target string) bool {
	found := frontPage.FindStringSubmatch(target)
	return found != nil && slices.ContainsFunc(s.traits, func(t client.Trait) bool {
		return t.Kind == client.Link && slices.ContainsFunc(t.Members, func(member client.Hex) bool {
			return binary.BigEndian.Uint64(member) == domainMember(found[1])
		})
	})
}

// targets are where a message's links and addresses lead.
type targets struct {
	// site is the author's registered domain.
	site       string
	recipients string
	// all says of each whether it is more than a host.
	all map[string]bool
}

// addPage reads hidden elements and comments too, since some mail program may show them.
func (t targets) addPage(p *page) {
	if !p.html {
		t.addText(string(p.source))
		return
	}
	tokens := html.NewTokenizer(bytes.NewReader(p.source))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		t.addText(string(tokens.Text()))
		for _, more := tokens.TagName(); more; {
			var name, value []byte
			if name, value, more = tokens.TagAttr(); slices.Contains(linkAttributes, string(name)) {
				t.add(strings.Join(strings.Fields(string(value)), "")) // A mail server may fold a long line anywhere.
			} else {
				t.addText(string(value))
			}
		}
	}
}

func (t targets) addText(text string) {
	for token := range strings.FieldsSeq(text) {
		if isLetters(token) {
			continue
		}
		if token = strings.Trim(token, `.,;:!?"'<>()[]`); mayLead(token) && !t.isRecipient(token) {
			t.add(token)
		}
	}
}

func isLetters(token string) bool {
	for i := range len(token) {
		if !isASCIILetter(token[i]) {
			return false
		}
	}
	return true
}

// addReplyAddresses leaves out the author's, to which answers would go anyway.
func (t targets) addReplyAddresses(h textproto.MIMEHeader) {
	author := strings.ToLower(mailbox.Author(field(h, "From")))
	for _, value := range h.Values("Reply-To") {
		for token := range strings.FieldsFuncSeq(strings.ToLower(value), func(r rune) bool { return strings.ContainsRune(" \t\"<>(),;", r) }) {
			if strings.Contains(token, "@") && token != author {
				t.all["reply to "+token] = true
			}
		}
	}
}

// plainAddress cannot be a link too.
var plainAddress = regexp.MustCompile(`^[\w.+-]+@[\w.-]+$`)

func (t targets) isRecipient(token string) bool {
	return plainAddress.MatchString(token) && strings.Contains(t.recipients, strings.ToLower(token))
}

// mayLead says whether a mail program or a reader could take a token for a link or an address.
func mayLead(token string) bool {
	var last rune
	for _, r := range token {
		if r == '@' || last == ':' && (r == '/' || r == '\\') || (last == '.' || last == '。' || last == '．' || last == '｡') && unicode.IsLetter(r) {
			return true
		}
		last = r
	}
	return strings.Count(token, ".") >= 3 && strings.Contains(token, "/") || strings.HasPrefix(token, "tel:")
}

// add leaves out the path of a link to the author's own site, where it is apt to name the reader and a phisher has no page.
// On any other site the path says whose page it is, as with a shortener or a form.
func (t targets) add(link string) {
	scheme, rest, _ := strings.Cut(strings.ToLower(link), "://")
	end := len(rest) - len(strings.TrimLeft(rest, hostBytes))
	host, path := rest[:end], rest[end:]
	plain := (scheme == "http" || scheme == "https") && host != "" && len(host) <= maxHostBytes && (path == "" || strings.ContainsRune("/?#", rune(path[0])))
	redirects := strings.Contains(path, "//") || strings.Contains(path, "%2f") || strings.Contains(path, "http")
	if plain && !redirects && strings.HasSuffix("."+host, "."+t.site) {
		link = host
	}
	t.all[link] = t.all[link] || len(path) > 1
}

// digestLines takes a file as it is encoded, but for its line breaks. That spares decoding it.
func digestLines(contents []byte) (sum []byte, size int) {
	digest := sha256.New()
	for line := range bytes.Lines(contents) {
		written, _ := digest.Write(bytes.TrimSpace(line))
		size += written
	}
	return digest.Sum(nil), size
}
