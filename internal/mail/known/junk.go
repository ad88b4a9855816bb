package known

// This file tells the stored mail that nobody wanted.

import (
	"bytes"
	"mime"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// These have the names that mail programs give to the folders for spam, for deleted mail, and for the user's own.
// Those that begin with & are Russian, Chinese and Japanese, as IMAP servers store them.
var (
	junkFolder = folderNamed(`spam|junk|junkmail|bulk mail|^bulk$|quarantine|spamverdacht|ind(é|&AOk-)sirables?|pourriels?|` +
		`no deseado|indesiderata|lixo|ongewenste|skr(ä|&AOQ-)ppost|спам|垃圾邮件|迷惑メール|&BCEEPwQwBDw-|&V4NXPpCuTvY-|&j,dg0TDhMPww6w-`)
	trashFolder = folderNamed(`trash|^bin$|deleted|papierkorb|gel(ö|&APY-)scht\pL*|corbeille|supprim(é|&AOk-)s|papelera|eliminados|` +
		`cestino|eliminata|lixeira|prullenbak|verwijderde|papperskorg\pL*|kosz|корзина|ゴミ箱|&BBoEPgRABDcEOAQ9BDA-`)
	sentFolder = folderNamed(`^sent|gesendet\pL*|envoy(é|&AOk-)s|enviad[oa]s|inviata|verzonden`)
)

// folderNamed compiles its pattern only when that is needed, since it takes milliseconds of every command's start.
func folderNamed(names string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)(^|[^\pL\pN])(` + names + `)($|[^\pL\pN])`) })
}

// junkField is a field, as "name: value", that says so.
var junkField = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
	// Mail that was only allowed or cleared may have been listed too, and anyone can write to an allowed recipient.
	`X-(Spam-)?Tallyfold:\s*(spam|popular|remembered|reported|allowed|cleared)`,
	`X-Spam(-Flag|-Status)?:\s*(yes|true)`,
	`X-(Rspamd|Spam)-Action:\s*(reject|add header|rewrite subject)`,
	`X-(Bogosity|DSPAM-Result):\s*spam`,
	`X-MS-Exchange-Organization-SCL:\s*[5-9]`,
	`X-(Mozilla-Keys|Keywords):(.*[\s,])?\$?junk\b`,
	// Mail that was deleted or moved, as junk is, and is still in the file.
	mailbox.DeletedField,
}, "|") + `)`)

// ourRule is one of a filter's that scored on our word.
var ourRule = regexp.MustCompile(`\b(TALLYFOLD_(SPAM|POPULAR|REPORTED|NEW_SENDER|BULK|(BULK_)?REMEMBERED)|PYZOR_CHECK)\b`)

// SaysJunk says whether a field of a header is a filter's or a reader's word that the message is not wanted.
func SaysJunk(name, value string) bool {
	if len(name) < 2 || !strings.EqualFold(name[:2], "X-") {
		return false
	}
	if strings.EqualFold(name, "X-Gmail-Labels") {
		labels, _ := new(mime.WordDecoder).DecodeHeader(strings.TrimSpace(value)) // Gmail writes only UTF-8.
		return slices.ContainsFunc(strings.Split(labels, ","), isJunkFolder)
	}
	return junkField.MatchString(name+":"+value) || ourRule.MatchString(value)
}

// notJunk is how people name a folder of mail that their filter has misjudged, and Gmail its export of all mail.
var notJunk = regexp.MustCompile(`(?i)\b(no[nt]?|kein)[ _-](spam|junk)|` +
	`spam.+(trash|bin|papierkorb|papelera|corbeille|cestino|lixeira|prullenbak)`)

func isFolder(kind func() *regexp.Regexp, name string) bool {
	return kind().MatchString(name) && !notJunk.MatchString(name)
}

func isJunkFolder(name string) bool { return isFolder(junkFolder, name) || isFolder(trashFolder, name) }

// Filing is what the names of a message's folders say of it.
type Filing struct{ Junk, Sent, Discarded bool }

// FilingOf takes a message that is flagged as deleted for discarded too.
func FilingOf(m mailbox.Message) Filing {
	labels := m.Labels()
	in := func(kind func() *regexp.Regexp) bool {
		return slices.ContainsFunc(labels, func(name string) bool { return isFolder(kind, name) })
	}
	return Filing{Junk: in(junkFolder), Sent: in(sentFolder), Discarded: m.Deleted() || in(trashFolder)}
}

// Unwanted says that a message is deleted, is filed as junk, or has a field that calls it so.
func Unwanted(m mailbox.Message) bool {
	if m.Deleted() || slices.ContainsFunc(m.Folders, isJunkFolder) {
		return true
	}
	var name string
	for line := range bytes.Lines(m.Raw) { // A parser would stop at a malformed field, and miss a verdict below it.
		value := string(bytes.TrimRight(line, "\r\n"))
		if value == "" {
			break
		}
		if value[0] != ' ' && value[0] != '\t' {
			name, value, _ = strings.Cut(value, ":")
		}
		if SaysJunk(name, value) {
			return true
		}
	}
	return false
}
