package cli

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// maxNamed reports, or recipients, are shown.
const maxNamed = 5

// unscored says why each status has no score.
var unscored = map[string]string{
	client.NotPopular:  "too few had had it or reported it",
	client.Known:       "this site has long accepted its sender, who signed it",
	client.Allowed:     "the allow list has it",
	client.Cleared:     "enough operators have asked that it be marked no more",
	client.Stale:       "the node was out of touch with its network",
	client.Unavailable: "the node gave no answer",
	client.Uncounted:   "it has too little text, is too large, or is a user's own",
}

func showExplanations(w io.Writer, all []explanation) {
	for i, e := range all {
		if i > 0 {
			fmt.Fprintln(w)
		}
		e.show(w)
	}
}

func (e explanation) show(w io.Writer) {
	m := e.Message
	showLines(w, "Message", describeMessage(m)...)
	if !m.At.IsZero() {
		showLines(w, "Came", second(m.At)+quoted(", to the server ", m.Server)+quoted(", as ", m.QueueID))
	}
	if e.Unheaded {
		showLines(w, "Score", "it has no X-Tallyfold header. If it came now: "+describeScore(m.Finding))
	} else {
		showLines(w, "Score", describeScore(m.Finding))
	}
	if m.Score > 0 {
		e.showCause(w)
	}
	if e.Later != nil {
		showLines(w, "Now", "another copy would get "+describeScore(e.Later.Message.Finding))
		e.Later.showCause(w)
		showLines(w, "To undo", e.Later.remedies()...)
		return
	}
	if e.Now != nil && !e.Unheaded {
		showLines(w, "Now", "another copy would get "+describeScore(*e.Now))
	}
	if m.Score > 0 && (e.Now == nil || e.Now.Score > 0) {
		showLines(w, "To undo", e.remedies()...)
	}
}

func (e explanation) showCause(w io.Writer) {
	showLines(w, "Why", e.Message.Why)
	showLines(w, "Key", e.Message.Fingerprint)
	showLines(w, "Evidence", e.evidence()...)
	showLines(w, "Copies", describeCopies(e.Copies)...)
}

func showLines(w io.Writer, label string, lines ...string) {
	for i, line := range lines {
		fmt.Fprintf(w, "%s\t%s\n", lo.Ternary(i == 0, label+":", ""), line)
	}
}

func second(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }

func describeMessage(m client.Mark) []string {
	recipients := strings.Join(lo.Subset(m.Recipients, 0, maxNamed), ", ") + lo.Ternary(len(m.Recipients) > maxNamed, ", ...", "")
	text := quoted(" ", m.Subject) + quoted(" from ", m.From) + quoted(" to ", recipients)
	return lo.Compact([]string{strings.TrimSpace(cmp.Or(text, quoted("", m.MessageID)))})
}

func describeScore(f client.Finding) string {
	if f.Score > 0 {
		return fmt.Sprintf("%v, as %s", f.Score, f.Status)
	}
	return fmt.Sprintf("no score, as %s: %s", f.Status, unscored[f.Status])
}

func (e explanation) evidence() []string {
	switch {
	case e.Site != nil:
		return append([]string{"this site's own, and no other relay's"}, describeSite(*e.Site)...)
	case e.Network != nil:
		return e.Network.describe(e.Message)
	}
	return []string{"that of a network which this node is not in"}
}

func describeSite(site client.LocalEvidence) (lines []string) {
	if site.Recipients > 0 {
		lines = append(lines, fmt.Sprintf("%d or more recipients had it within a day, the latest at %s", site.Recipients, second(site.CountedAt)))
	}
	for _, r := range lo.Subset(site.Reports, 0, maxNamed) {
		who := map[string]string{client.ByOperator: "the operator", client.ByTrap: "a trap", client.ByFilter: "a filter", client.ByUser: "a user"}[r.By]
		lines = append(lines, fmt.Sprintf("%s reported it at %s", cmp.Or(quoted("the user ", r.User), who), second(r.At)))
	}
	switch {
	case len(site.Reports) > maxNamed:
		return append(lines, "others did so earlier")
	case len(lines) == 0:
		return []string{"it has been withdrawn since, or has lapsed"}
	}
	return lines
}

func (n networkEvidence) describe(m client.Mark) []string {
	then := fmt.Sprintf("the network's, which takes at least %d relays", n.Needed)
	if m.Count > 0 {
		then = fmt.Sprintf("the network's: %d relays, by their %ss", m.Count, m.Scheme)
	}
	ago := func(seconds float64) string {
		return minute(time.Now().Add(-time.Duration(seconds * float64(time.Second))))
	}
	now := "the node knows of no listing any more"
	switch {
	case n.Cleared:
		now = "enough operators have cleared it since"
	case n.Allowed:
		now = "this site's allow list has it now"
	case n.Listed():
		now = fmt.Sprintf("it is listed now with %d relays, counted at about %s", n.Count, ago(float64(n.Epoch-min(n.Epoch, n.CountedIn))*n.EpochSeconds))
	case n.Certified():
		now = "the network has just certified it"
	case n.Remembered != nil:
		now = "it was last counted at about " + ago(float64(n.Remembered.AgeSeconds))
	case n.Status == client.Stale || n.MemoryUnread:
		now = "the node cannot tell now whether it is listed"
	}
	return []string{then, now}
}

func describeCopies(copies []client.Copy) []string {
	if len(copies) == 0 {
		return nil
	}
	first := slices.MinFunc(copies, func(a, b client.Copy) int { return a.At.Compare(b.At) })
	scored := lo.CountBy(copies, func(c client.Copy) bool { return c.ScoredBy != "" })
	return []string{fmt.Sprintf("%d at this site since %s, %d of them with a score", len(copies), second(first.At), scored)}
}

// remedies are commands, the narrowest first. An operator may paste them, so a stranger's text is quoted.
func (e explanation) remedies() (lines []string) {
	m := e.Message
	suggest := func(effect, command string, arguments ...string) {
		words := lo.Map(arguments, func(word string, _ int) string { return shellWord(word) })
		lines = append(lines, "tallyfold "+command+e.flags+" "+strings.Join(words, " "), "    "+effect)
	}
	if e.Site != nil && len(e.Site.Reports) > 0 {
		suggest("withdraws the reports", "report --undo", m.Fingerprint)
	}
	suggest("spares mail with this key, at this site and for good", "allow", "fingerprint", m.Fingerprint)
	if kind, value, _ := strings.Cut(m.Entry, " "); value != "" && !strings.HasPrefix(value, "-") {
		suggest("spares all of its sender's mail"+lo.Ternary(m.Aligned, "", ". It is unsigned, so anybody can use that address"), "allow", kind, value)
	}
	if e.Network != nil {
		suggest("asks the network to mark it no more, which takes other operators too", "clear", cmp.Or(e.file, m.Fingerprint))
	}
	return lines
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// shellWord returns text as one word of a shell's command.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
