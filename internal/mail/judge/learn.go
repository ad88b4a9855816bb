package judge

// This file learns from a relay's mail which keys are not to be heeded there.

import (
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// suitFor chooses the keys of a message whose sender is not known, by what the relay has learnt.
func (j *Judge) suitFor(m client.Message, now time.Time) *suit {
	familiar := m.Aligned && j.Senders.Familiar(authorsDomain(m), now)
	s := &suit{Message: m, spam: SpamPlanFor(j.withoutSharedNetwork(m), familiar, &j.Stock)}
	// Each issue of a newsletter has traits of the last. Anybody can forge an address, so reports of spam still count.
	// An author's first day is not spared, or a campaign's first copy would spare the rest.
	if author, mailing := fingerprint.Author(m, now); j.Stock.Regulars.Has(author) && !j.Stock.Regulars.Has(mailing) {
		m.Traits = nil
	}
	s.plan = PlanFor(m, familiar, &j.Stock)
	return s
}

func (j *Judge) learnFromKnown(m client.Message, now time.Time) {
	j.Stock.Learn(m.Traits, now)
	j.Stock.Origins.Learn(fingerprint.Origins(m), now)
}

// learn takes new origins only from an answer to the site's own mail, since anybody can write In-Reply-To.
func (j *Judge) learn(m client.Message, plan Plan, f client.Finding, now time.Time) {
	if f.Score > 0 || f.Status == client.Stale {
		return
	}
	if plan.Trusted {
		j.Stock.Learn(m.Traits, now)
	}
	if j.Stock.Sent.Has(m.Answers) {
		j.Stock.Origins.Learn(fingerprint.Origins(m), now)
	} else {
		j.Stock.Origins.Renew(fingerprint.Origins(m), now)
	}
	author, mailing := fingerprint.Author(m, now)
	if j.Stock.Regulars.Has(author) {
		mailing = nil
	}
	j.Stock.Regulars.Add([]client.Hex{mailing, author}, now)
}
