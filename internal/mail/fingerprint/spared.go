package fingerprint

// This file finds the mail whose words are not what it says. Many people get those words, and each gets another
// message, so no count may mark it. A spammer can imitate all of it, and then still gets hints.

import (
	"net/textproto"
	"regexp"
	"slices"
	"strings"
)

const (
	// letterWords make a letter. Fewer, above a link, a picture or a signature, only go with that.
	letterWords = 6
	// briefWords may be only a banner, or what leads up to a code.
	briefWords = 60
	// A footer of over footerWords is a lawyer's, and has their cues.
	footerWords = 120
	// A text's first clause shows that it is a banner or a footer, and its first sentences that it is an automatic reply.
	clauseBytes, sentencesBytes = 64, 256
)

const sparedAsAutomatic = "it is a delivery report or other automatic mail"

// written returns the start of the message's text.
func (b *body) written() string {
	var start strings.Builder
	for _, p := range b.pages {
		start.Grow(len(p.text.start) + 1)
		start.Write(p.text.start)
		start.WriteByte(' ')
	}
	return opening(start.String(), 2*maxStartBytes)
}

// spared returns why the message is never marked, or "".
func (b *body) spared(written string, personal bool) string {
	switch {
	case b.unread:
		return "a part of its text cannot be read"
	case isAutomatic(b.header) || hasCue(opening(written, sentencesBytes), awayCues):
		return sparedAsAutomatic
	case isReply(b.header) && strings.Contains(folded(subject(b.header)), ":"): // Each language has its own "Re:".
		return "it is one person's answer to another"
	case b.mayBeAllWrapping(opening(written, clauseBytes)):
		return "its words may be only those of a banner, a footer or a template"
	case b.onlyPresents(written):
		return "its words may be only what goes with a link, a picture, a file or a quotation"
	case personal:
		return "it may be one person's code, receipt or link"
	case b.isBrief() && hasCue(written, noticeCues) && slices.ContainsFunc(b.pages, func(p *page) bool { return p.text.showsSoon }):
		return "it may be only a link or a picture, between a banner and a footer"
	case b.isBrief() && (hasCue(folded(subject(b.header))+" "+written, affairCues) || slices.ContainsFunc(groupedCode.FindAllString(written, -1), hasDigit)):
		return "it may be a notice for one person"
	}
	return ""
}

// groupedCode is as in "phrase: kq7m-x2pd".
var groupedCode = regexp.MustCompile(`: [a-z\d]{3,6}(-[a-z\d]{3,6})+\b`)

func (b *body) isBrief() bool {
	return !slices.ContainsFunc(b.pages, func(p *page) bool { return len(p.text.words) >= briefWords })
}

func opening(written string, length int) string { return written[:min(len(written), length)] }

func isReply(h textproto.MIMEHeader) bool {
	return h.Get("In-Reply-To") != "" || h.Get("References") != ""
}

// mayBeAllWrapping says that the text opens as a footer, or as a banner above a link or a picture,
// that the letter may be all names and numbers, or that some mail program may show words that were not read.
func (b *body) mayBeAllWrapping(first string) bool {
	banner := hasCue(first, bannerCues)
	return hasCue(first, footerCues) || banner && len(b.files) > 0 || slices.ContainsFunc(b.pages, func(p *page) bool {
		return banner && p.text.showsSoon || p.text.hasKeylessLetter() || p.conditional || p.insists && p.hiddenWords >= letterWords
	})
}

// automaticFields are how a field of automatic mail begins: by RFC 3834 and RFC 6522, or as older programs write it.
var automaticFields = [][2]string{
	{"Auto-Submitted", "auto"}, {"Content-Type", "multipart/report"}, {"Return-Path", "<>"},
	{"Precedence", "auto_reply"}, {"Precedence", "junk"}, {"X-Auto-Response-Suppress", "all"},
	{"X-Autoreply", ""}, {"X-Autorespond", ""}, {"X-Failed-Recipients", ""},
}

func isAutomatic(h textproto.MIMEHeader) bool {
	for _, sign := range automaticFields {
		if value := strings.ToLower(field(h, sign[0])); value != "" && strings.HasPrefix(value, sign[1]) {
			return true
		}
	}
	return hasCue(field(h, "From"), []string{"mailer-daemon", "postmaster@"}) || hasCue(folded(subject(h)), automaticCues)
}

var (
	answerTag = regexp.MustCompile(`(?i)\b(re|fwd?|aw|wg):`)
	// quotedFields are those of a forwarded message, in any language.
	quotedFields = regexp.MustCompile(`:[^/].*:[^/]`)
)

// onlyPresents says that what the message brings may be something that is not read, and its words a footer.
func (b *body) onlyPresents(written string) bool {
	isShown := func(kind string) bool { return !isDocument(kind) }
	if slices.ContainsFunc(b.files, isShown) || len(b.files) > 0 && hasCue(written, fileCues) {
		return true
	}
	// Otherwise a few words above a rule are a greeting or a heading.
	bringsMore := len(b.files) > 0 || answerTag.MatchString(subject(b.header)) || quotedFields.MatchString(opening(written, sentencesBytes))
	return slices.ContainsFunc(b.pages, func(p *page) bool {
		return p.text.presents || p.opensWithElement && (len(p.text.words) < footerWords || hasCue(written, noticeCues)) ||
			bringsMore && (p.text.opensRuled || p.text.isOpening())
	})
}

// isDocument is false for what a reader shows as the message itself: a photo, a forward, an invitation, or a wrapped letter.
func isDocument(kind string) bool {
	return strings.HasPrefix(kind, "application/") && !hasCue(kind, []string{"/ics", "ms-tnef", "pkcs7-mime"})
}
