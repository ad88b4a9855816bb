package score

import (
	"bytes"
	"fmt"
	"strings"

	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Scopes measures what a spammer gains by signing, and what a clone does to wanted mail that is signed.
// It leaves out the exemption of known senders.
func Scopes(corpora []*Corpus) *Sheet {
	s := &Sheet{Method: "Tallyfold's marks and hints"}
	for _, c := range corpora {
		s.signedSpam(c)
	}
	for _, c := range corpora {
		s.clonedHam(c)
	}
	return s
}

// signing makes a copy of a message, and says which domain signs that, if any.
type signing func(m *message, number int) (raw []byte, domain string)

func asItWas(m *message, _ int) ([]byte, string) { return m.raw, m.Aligned }

func unsigned(m *message, _ int) ([]byte, string) { return m.raw, "" }

func byNewDomain(m *message, number int) ([]byte, string) {
	return m.raw, fmt.Sprintf("new-%d.example", number)
}

// byLinkedDomain adds a link to the new domain. A message that is too malformed for that stays as it is.
func byLinkedDomain(m *message, number int) ([]byte, string) {
	_, domain := byNewDomain(m, number)
	raw, err := rewrite(m.raw, draft{}, func(d *draft) { d.addParagraph([]byte("https://"+domain+"/"), true) })
	if err != nil {
		return m.raw, domain
	}
	return raw, domain
}

func inTurn(signings ...signing) signing {
	return func(m *message, number int) ([]byte, string) { return signings[number%len(signings)](m, number) }
}

var spamSignings = []struct {
	name string
	sign signing
}{
	{"recall if no spam is signed", unsigned},
	{"recall as it was signed, if one relay had it all", asItWas},
	{"recall if each spam is signed by a new domain", byNewDomain},
	{"recall if each also links to its new domain", byLinkedDomain},
	{"recall if spam takes those three forms in turn", inTurn(unsigned, byNewDomain, byLinkedDomain)},
}

// signedSpam has a domain become familiar once one of its spams has passed.
func (s *Sheet) signedSpam(c *Corpus) {
	for _, signing := range spamSignings {
		earlier, senders := newIndex(), known.New()
		for i, m := range c.spam {
			raw, domain := signing.sign(m, i)
			keys := keysOf(raw, domain, senders.Familiar(domain, m.Arrived))
			listed := earlier.lists(keys.sought)
			if m.scored {
				s.count(signing.name, c, listed)
			}
			senders.Learn(domain, m.Arrived)
			earlier.add(m, keys.Keys)
		}
	}
}

var clonings = []struct {
	name string
	sign signing
}{
	{"an unsigned clone", unsigned},
	{"a clone signed by a new domain", byNewDomain},
	{"a clone that also links to that domain", byLinkedDomain},
}

// clonedHam takes each newsletter as signed by its From domain, whether it was or not.
func (s *Sheet) clonedHam(c *Corpus) {
	senders := known.New()
	for _, m := range c.ham {
		_, domain, _ := strings.Cut(m.From, "@")
		if m.scored && domain != "" && isNewsletter(m) {
			s.clone(c, m, "a stranger's newsletter", domain, false)
			s.clone(c, m, "a newsletter, at the relay that had the earlier ham,", domain, senders.Familiar(domain, m.Arrived))
		}
		senders.Learn(domain, m.Arrived)
	}
}

// isNewsletter takes for one any mail that offers a way out, and is neither a reply nor from a mailing list.
func isNewsletter(m *message) bool {
	raw := bytes.ToLower(m.raw)
	has := func(text string) bool { return bytes.Contains(raw, []byte(text)) }
	return has("unsubscribe") && !has("\nin-reply-to:") && !has("\nlist-post:") && !has("\nmailing-list:")
}

func (s *Sheet) clone(c *Corpus, m *message, victim, signer string, familiar bool) {
	for _, cloning := range clonings {
		raw, domain := cloning.sign(m, 0)
		clones := newIndex()
		clones.add(m, keysOf(raw, domain, false).Keys)
		s.count(victim+" scores after "+cloning.name, c, clones.has(keysOf(m.raw, signer, familiar).sought, anyMessage))
	}
}

func keysOf(raw []byte, signer string, familiar bool) reading {
	return recipe{hints: true}.readingOf(judge.PlanFor(describe(raw, signer), familiar, new(stock.Stock)), 0)
}
