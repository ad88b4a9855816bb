package api

import (
	"cmp"
	"crypto/sha1"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/judge"
)

func spamRoute() route {
	return route{
		method: http.MethodPost, path: "/v1/mail/spam", handle: (*server).reportSpam, alone: (*server).reportSpam, beforeEpoch: true,
		id: "reportSpam", summary: "Report a message that a user, a trap or a filter has called spam",
		description: "Answers once the report is on the node's disk, and in force at this site. Its keys are counted apart from sightings, " +
			"and include those of its subject, reply address, links and files. The milter's scan port takes a whole message instead.",
		request: client.SpamReport{}, answer: client.SpamReceipt{},
		refusals: map[int]string{
			http.StatusConflict:            "The report counts at this site, but would not in the network: it lacks valid stamps, or the node is not a member yet.",
			http.StatusInsufficientStorage: "The node's disk has failed.",
		},
	}
}

func (s *server) reportSpam(r *http.Request) (any, error) {
	var report client.SpamReport
	if err := readJSON(r, &report); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkMessage(report.Message), checkReporter(report.Reporter), checkDigests(report.Digests), vouch(r, &report.Reporter)); err != nil {
		return nil, err
	}
	if report.OtherForm != nil {
		if err := checkMessage(*report.OtherForm); err != nil {
			return nil, err
		}
	}
	receipt := client.SpamReceipt{Standing: s.standing()}
	status, keys := s.local.Mail.Denounce(report, s.dateIn(receipt.Epoch))
	if status == client.Unavailable {
		return nil, refuse(http.StatusServiceUnavailable, "this may be a known sender's mail, but the DNS kept its signature from being checked; send it again later")
	}
	if receipt.Status = status; status != client.Taken {
		return receipt, needsEpoch(receipt.Standing, "nothing is to be reported of this message")
	}
	receipt.Local = s.alone() || s.local.OnlyFollows
	if err := s.local.Mail.NoteReport(report, keys, !receipt.Local, s.dateIn(receipt.Epoch)); err != nil {
		return nil, refusal{http.StatusInsufficientStorage, err}
	}
	if err := needsEpoch(receipt.Standing, "the report counts only at this site so far"); err != nil {
		return nil, err
	}
	if !receipt.Local {
		var err error
		if receipt.Unstamped, err = s.shareReport(r, keys); err != nil {
			return nil, err
		}
	}
	s.local.Mail.CountSpamReport()
	for _, key := range keys {
		receipt.Keys = append(receipt.Keys, key.Fingerprint)
	}
	return receipt, nil
}

func checkDigests(digests []client.Hex) error {
	const most = 3
	if len(digests) > most || slices.ContainsFunc(digests, func(digest client.Hex) bool { return len(digest) != sha1.Size }) {
		return malformed("a message has at most %d digests, each of %d bytes", most, sha1.Size)
	}
	return nil
}

// shareReport tells the network nothing of who reported: a relay counts once. It returns why a stamp was refused, if one was.
func (s *server) shareReport(r *http.Request, keys []client.Key) (unstamped string, err error) {
	sightings := s.sightingsOf(slices.Concat(judge.Observations(s.node.Policy().Schemes, keys)))
	if err := s.confirm(r.Context(), sightings, client.WaitDisk); err != nil {
		return "", err
	}
	for _, o := range sightings {
		if o.Evidence != nil && o.err != nil {
			unstamped = o.err.Error()
		}
	}
	return unstamped, whyNoneCounts(sightings)
}

func whyNoneCounts(submitted []sighting) error {
	switch {
	case slices.ContainsFunc(submitted, func(o sighting) bool { return o.err == nil && o.epoch > 0 }):
		return nil
	case len(submitted) == 0:
		return refuse(http.StatusConflict, "this network counts only stamped reports; send it through a milter that has --source")
	case submitted[0].err != nil:
		return refuse(http.StatusConflict, "%v; try `tallyfold doctor`", submitted[0].err)
	}
	return refuse(http.StatusConflict, "this node only follows the network until its place on the roster begins, so the report counts only at this site; send it again then")
}
