package mailbox

// This file reads what the receiving server found of a message's signatures (RFC 8601).

import (
	"regexp"
	"strings"

	"github.com/emersion/go-message/textproto"
	"github.com/emersion/go-msgauth/authres"

	"tallyfold.org/tallyfold/internal/mail/dkim"
)

// hasAlignedSignature believes the topmost Authentication-Results, and those below that are the same server's: each of
// its filters writes one. A server must remove any that a sender wrote in its name, but not all do. So the search ends
// at a field that found no valid signature, and at a Received line, unless DMARC has shown that the sender is the author.
func hasAlignedSignature(h textproto.Header, author string) bool {
	var top *results
	byAuthor := false
	for fields := h.Fields(); fields.Next(); {
		if top != nil && !byAuthor && fields.Key() == "Received" {
			break
		}
		if fields.Key() != "Authentication-Results" {
			continue
		}
		r := readResults(fields.Value(), author)
		if top == nil {
			top = &r
		} else if !dkim.Aligned(top.server, r.server) {
			break
		}
		if r.aligned || r.checked && !r.valid {
			return r.aligned
		}
		byAuthor = byAuthor || r.byAuthor
	}
	return false
}

// results is what one field says.
type results struct {
	server string
	// It has looked for signatures, has found a valid one, and one such is aligned with the author.
	checked, valid, aligned bool
	// byAuthor says that DMARC passed.
	byAuthor bool
}

// Comments and quoted strings may hold what the sender chose, and the library would read that too.
var aside = regexp.MustCompile(`\((\\.|\([^()]*\)|[^)\\])*\)|"(\\.|[^"\\])*"`)

// readResults parses each result by itself: Microsoft's servers write no name first, and other words among the results.
func readResults(field, author string) (r results) {
	field = aside.ReplaceAllStringFunc(strings.ToLower(field), func(text string) string {
		if text[0] == '"' && !strings.ContainsAny(text, " \t;=\\") {
			return strings.Trim(text, `"`)
		}
		return " "
	})
	name, _, _ := strings.Cut(field, ";")
	name, _, _ = strings.Cut(name, "/") // A job's id may follow.
	r.server, _, _ = authres.Parse(name)
	for text := range strings.SplitSeq(field, ";") {
		_, parsed, _ := authres.Parse(";" + spacedEquals.ReplaceAllString(text, "=")) // What is no result says nothing.
		for _, result := range parsed {
			r.note(result, author)
		}
	}
	return r
}

var spacedEquals = regexp.MustCompile(`\s+=\s*`)

func (r *results) note(result authres.Result, author string) {
	switch result := result.(type) {
	case *authres.DMARCResult:
		r.byAuthor = result.Value == authres.ResultPass && result.From == author
	case *authres.DKIMResult:
		signer := result.Domain
		if signer == "" {
			signer = result.Identifier[strings.LastIndexByte(result.Identifier, '@')+1:]
		}
		if r.checked = true; result.Value == authres.ResultPass {
			r.valid, r.aligned = true, r.aligned || dkim.Aligned(WithASCIIDomain(signer), author)
		}
	}
}
