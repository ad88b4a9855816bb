package score

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// Scopes measures what a spammer gains by signing, and what a clone does to wanted mail that is signed.
// It makes up the senders, and takes them all to be strangers to the relay.
func Scopes(corpora []*Corpus) *Sheet {
	s := &Sheet{Method: Tallyfold.Name}
	for _, c := range corpora {
		s.signedSpam(c)
	}
	for _, c := range corpora {
		s.clonedHam(c)
	}
	return s
}

func newDomain(number int) fingerprint.Sender {
	return fingerprint.Sender{Domain: fmt.Sprintf("new-%d.example", number)}
}

var signings = []struct {
	name   string
	sender func(number int) fingerprint.Sender
}{
	{"recall if no spam is signed", func(int) fingerprint.Sender { return fingerprint.Sender{} }},
	{"recall if each spam is signed by a new domain", newDomain},
	{"recall if every other spam is", func(number int) fingerprint.Sender {
		return []fingerprint.Sender{{}, newDomain(number)}[number%2]
	}},
}

func (s *Sheet) signedSpam(c *Corpus) {
	var sketches []fingerprint.Sketch
	for _, m := range c.spam {
		sketches = append(sketches, fingerprint.Read(m.raw))
	}
	for _, signing := range signings {
		earlier := newIndex()
		for i, m := range c.spam {
			keys := sketches[i].Keys(signing.sender(i))
			if m.scored {
				s.count(signing.name, c, earlier.lists(asKeys(keys)))
			}
			earlier.add(m, asKeys(keys))
		}
	}
}

func (s *Sheet) clonedHam(c *Corpus) {
	for _, m := range c.ham {
		if !m.scored {
			continue
		}
		sketch := fingerprint.Read(m.raw)
		victim := asKeys(sketch.Keys(fingerprint.Sender{Domain: "wanted.example"}))
		flaggedBy := func(cloner fingerprint.Sender) bool {
			x := newIndex()
			x.add(m, asKeys(sketch.Keys(cloner)))
			return x.has(victim, anyMessage)
		}
		s.count("signed ham flagged by an unsigned clone", c, flaggedBy(fingerprint.Sender{}))
		s.count("signed ham flagged by a clone that another domain signs", c, flaggedBy(newDomain(0)))
	}
}
