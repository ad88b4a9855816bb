package history

import (
	"cmp"
	"fmt"

	"tallyfold.org/tallyfold/client"
)

// alike says what mail has in common that shares a key of each kind.
var alike = map[string]string{
	client.Whole:   "this very message, with its links and files",
	client.Words:   "mail with the same words",
	client.Passage: "mail with a passage of its text",
	client.Layout:  "mail with its layout",
	client.Subject: "mail with its subject",
	client.ReplyTo: "mail with its reply address",
	client.Link:    "mail that links to the same domains",
	client.Origin:  "mail from its sender's network, or by the same mail program",
	client.File:    "mail with one of its files",
}

// Reason says in a sentence why a message had its score.
func Reason(f client.Finding, match client.Match) string {
	what := cmp.Or(alike[match.Kind], "mail like it")
	if f.Status == client.Similar {
		what += ", and mail with something of its body"
	}
	relays := "enough relays"
	if f.Count > 0 {
		relays = fmt.Sprint(f.Count, " relays")
	}
	switch {
	case f.Local && match.Spam:
		return "Called spam here: this site has reported " + what + "."
	case f.Local:
		return "Bulk here: many of this site's recipients have had " + what + "."
	case match.Spam:
		return "Called spam: " + relays + " have reported " + what + "."
	case f.Status == client.Reported:
		return "Only reported: some relays say that they have had " + what + ", but so few could all be lying."
	case f.AgeSeconds > 0:
		return "Listed earlier: " + relays + " have had " + what + "."
	}
	return "Listed: " + relays + " have had " + what + "."
}
