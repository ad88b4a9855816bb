package judge

// This file reports the mail that a user, a trap or a filter has called spam, and scores mail by such reports.

import (
	"bytes"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// Rspamd greylists what scores 4, and SpamAssassin needs one more point to call it spam.
const spamScore, suspectScore = 4, 2

var weakKinds = []string{client.Subject, client.ReplyTo, client.Link}

// SpamPlan has a message's keys in the count of spam reports.
type SpamPlan struct {
	// Report has those that a relay reports, if the message is called spam there. The rest are looked up for all mail.
	Report [][]byte
	// A listing of the Marks makes it spam, and one of the Hints suspect. One of the Weak makes it only related.
	Marks, Hints, Weak [][]byte
	// Loose make it spam too, but never have it refused, since another message may have them.
	Loose [][]byte
	// Origins make it related, but not on the word of liars alone.
	Origins [][]byte
	// Own are the keys of its whole, the first, and of its outline and its template. If one is cleared, so is the message.
	Own [][]byte
}

// SpamPlanFor is [PlanFor] for that count. Whatever the stock, Report has only keys that it has with none, and those of [fingerprint.OriginKeys].
func SpamPlanFor(m client.Message, familiar bool, common *stock.Stock) (p SpamPlan) {
	whole, own := fingerprint.SpamKeys(m)
	outline, ownOutline := fingerprint.OutlineKeys(m)
	if whole == nil { // The filter gave only the coarser digest.
		whole, own, outline, ownOutline = outline, ownOutline, nil, nil
	}
	template, ownTemplate := fingerprint.TemplateKeys(m)
	shared, owned := present(whole, outline, template), present(own, ownOutline, ownTemplate)
	signed := fingerprint.SignedKeys(m)
	p.Report, p.Own = append(present(whole, own, template, ownTemplate), signed...), slices.Concat(shared, owned, signed)
	if m.Bare { // It is nobody's phishing copy, so it may count with the reports that were stored under its outline.
		p.Report = append(p.Report, present(outline, ownOutline)...)
	}
	if whole != nil {
		p.weigh(m, familiar, shared, owned, signed)
	}
	origins := originKeys(m, common)
	if !familiar && !m.Reply {
		p.Origins = origins
	}
	for _, t := range m.Traits {
		sought, reported := spamKeysOf(t, common)
		p.Report = append(p.Report, reported...)
		switch {
		case familiar || m.Reply:
		case m.Named || slices.Contains(weakKinds, t.Kind): // A bank's own mail has all the traits of its phishing clones.
			p.Weak = append(p.Weak, sought...)
		default:
			p.Hints = append(p.Hints, sought...)
		}
	}
	p.Report = append(p.Report, origins...)
	return p
}

// weigh sorts the keys of a message's whole: those that all copies share, those of the copies that its sender has signed,
// and those of the copies that any stranger has. Each list begins with the exact one.
func (p *SpamPlan) weigh(m client.Message, familiar bool, shared, owned, signed [][]byte) {
	marks := shared
	switch {
	case familiar:
		marks = owned
	case m.Aligned: // A spammer may sign each copy with another domain. Reports of an unsigned imitation only hint.
		marks, p.Hints = slices.Concat(owned, signed), shared
	}
	switch {
	case m.Spared && !m.Tailored: // People report bounces of mail that they did not send, and true ones have the same words.
		p.Hints = slices.Concat(marks, p.Hints)
	case m.Spared:
		p.Loose = marks
	default:
		p.Marks, p.Loose = marks[:1], marks[1:]
	}
}

// marks returns all the keys whose listing makes the message spam, the exact one first.
func (p SpamPlan) marks() [][]byte { return slices.Concat(p.Marks, p.Loose) }

func present(keys ...[]byte) [][]byte {
	return slices.DeleteFunc(keys, func(key []byte) bool { return key == nil })
}

func spamKeysOf(t client.Trait, common *stock.Stock) (sought, reported [][]byte) {
	fresh := common.Strip(t)
	if t.Kind == client.Link {
		if len(fresh.Members) == len(t.Members) {
			sought = [][]byte{fingerprint.SpamKeyOfLinks(t)}
		}
		return sought, sought
	}
	switch sought = fingerprint.Spam.Sought(fresh); {
	case t.Kind != client.Passage:
		return sought, sought
	case t.Report && len(sought) > 0 && bytes.Equal(sought[0], fingerprint.Spam.Reported(t)):
		return sought, sought[:1]
	}
	return sought, nil
}

// outweigh returns what the reports of spam say of a message, if that is graver than what its sightings do.
func (p SpamPlan) outweigh(n Network, sighted client.Finding) client.Finding {
	own := gravestOf(n, p.Marks)
	if loose := gravestOf(n, p.Loose); !isFirm(own) {
		loose.Count = 0
		own = graver(own, loose)
	}
	switch {
	case isFirm(own):
		own.Status, own.Score = client.Spam, spamScore
		own.AlsoClaimed = own.Count > 0 && own.Scheme == stamp && slices.Contains(n.Schemes(), claim) && n.LookUp(claim, p.Marks[0]).Status == client.Popular
		return own
	case sighted.Marked() && isFirm(sighted) || sighted.Status == client.Stale:
		return sighted
	case own.Status == client.Stale:
		return own
	}
	hint := graver(own, gravestOf(n, p.Hints))
	if isFirm(hint) {
		hint.Status, hint.Score = client.Suspect, suspectScore
		return hint
	}
	hint = graver(hint, gravestOf(n, p.Weak))
	if origin := gravestOf(n, p.Origins); isFirm(origin) && !isFirm(hint) {
		hint = origin
	}
	if hint.Score > 0 && sighted.Score == 0 {
		hint.Status, hint.Score = client.Related, relatedScore
		return hint
	}
	return sighted
}

// Denounce returns the status of a message that has been called spam, and the keys that are to be reported for it.
func (j *Judge) Denounce(r client.SpamReport, now time.Time) (status string, keys []client.Key) {
	m := r.Message
	switch known := j.Senders.Knows(authorsDomain(m), now); {
	case known && m.Aligned:
		return client.Known, nil
	case known && r.Unchecked:
		return client.Unavailable, nil
	}
	m = j.withoutSharedNetwork(m)
	for _, key := range SpamPlanFor(m, false, &j.Stock).Report {
		if at := slices.IndexFunc(r.Stamps, func(k client.Key) bool { return bytes.Equal(k.Fingerprint, key) }); at >= 0 {
			keys = append(keys, r.Stamps[at])
		} else {
			keys = append(keys, client.Key{Fingerprint: key})
		}
	}
	if j.allows(m) || r.OtherForm != nil && j.allows(*r.OtherForm) {
		return client.Allowed, nil
	}
	if len(keys) == 0 {
		return client.Uncounted, nil
	}
	return client.Taken, keys
}

func (j *Judge) allows(m client.Message) bool {
	plan := SpamPlanFor(m, false, &j.Stock)
	m.Keys = slices.Concat(m.Keys, asKeys(plan.Report, plan.Own), hintKeys(PlanFor(m, false, &j.Stock), plan))
	_, allowed := j.Allowed.List().Match(m)
	return allowed
}
