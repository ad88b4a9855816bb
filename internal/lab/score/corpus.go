package score

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// Corpus is mail from one source. Each kind is in order of arrival.
type Corpus struct {
	Name string
	// LeftOut counts the messages that had no date, or were there twice.
	LeftOut   int
	spam, ham []*message
}

type message struct {
	mailbox.Envelope
	raw  []byte
	spam bool
	// topic is the subject without what replies and mailing lists add to it.
	topic string
	// scored says that the message is among those that the figures are of. The others only come before it.
	scored bool
	// edited has a copy for each of `edits`, if the message is in the sample that gets them.
	edited []*message
}

// Load reads the messages under a folder, and marks the later half of each kind to be scored.
// With `tuning` it drops that half, and marks the other.
//
// A message is spam or ham by the nearest folder above it with a name such as spam, spam-2 or easy-ham.
// If the argument begins with "spam=" or "ham=", they all are that.
func Load(argument string, tuning bool) (*Corpus, error) {
	kind, folder, _ := strings.Cut(argument, "=")
	if kind != "spam" && kind != "ham" {
		kind, folder = "", argument
	}
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	c, seen := &Corpus{Name: filepath.Base(folder)}, map[string]bool{}
	err = mailbox.Walk(folder, func(stored mailbox.Message) error {
		m := &message{Envelope: mailbox.Describe(stored.Raw), raw: stored.Raw}
		m.topic = topic(m.Subject)
		identity := fmt.Sprint(m.ID, m.Arrived.Unix(), m.topic)
		if m.Arrived.IsZero() || seen[identity] {
			c.LeftOut++
			return nil
		}
		seen[identity] = true
		switch kindOf(stored.Name, kind) {
		case "spam":
			c.spam, m.spam = append(c.spam, m), true
		case "ham":
			c.ham = append(c.ham, m)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(c.spam)+len(c.ham) == 0 {
		return nil, fmt.Errorf("no dated mail in a folder named spam or ham under %s; if it is all of one kind, give it as spam=%[1]s or ham=%[1]s", folder)
	}
	c.spam, c.ham = halve(c.spam, tuning), halve(c.ham, tuning)
	return c, nil
}

var kindInName = regexp.MustCompile(`(?:^|[-_])(spam|ham)(?:[-_]\d+)?$`)

func kindOf(path, given string) string {
	if given != "" {
		return given
	}
	for _, folder := range slices.Backward(strings.Split(filepath.Dir(path), string(filepath.Separator))) {
		if found := kindInName.FindStringSubmatch(folder); found != nil {
			return found[1]
		}
	}
	return ""
}

func byArrival(a, b *message) int { return a.Arrived.Compare(b.Arrived) }

func halve(all []*message, tuning bool) []*message {
	slices.SortStableFunc(all, byArrival)
	scored := all[len(all)/2:]
	if tuning {
		all = all[:len(all)/2]
		scored = all
	}
	for _, m := range scored {
		m.scored = true
	}
	return all
}

var (
	subjectPrefix = regexp.MustCompile(`\[[^\]]*\]|\b(re|fwd?|aw):`)
	notWord       = regexp.MustCompile(`[^\pL\pN_]+`)
)

func topic(subject string) string {
	subject = subjectPrefix.ReplaceAllString(strings.ToLower(subject), "")
	return strings.TrimSpace(notWord.ReplaceAllString(subject, " "))
}
