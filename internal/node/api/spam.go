package api

import (
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/judge"
)

func spamRoute() route {
	return route{
		method: http.MethodPost, path: "/v1/mail/spam", handle: (*server).reportSpam,
		id: "reportSpam", summary: "Report a message that a user, a trap or a filter has called spam",
		description: "Answers once the report is on the node's disk. Its keys are counted apart from sightings, " +
			"and include those of its subject, reply address, links and files. The milter's scan port takes a whole message instead.",
		request: client.SpamReport{}, answer: client.SpamReceipt{},
		refusals: map[int]string{http.StatusConflict: "The report would not count: it lacks valid stamps, or the node is not a member."},
	}
}

func (s *server) reportSpam(r *http.Request) (any, error) {
	var report client.SpamReport
	if err := readJSON(r, &report); err != nil {
		return nil, err
	}
	if err := checkMessage(report.Message); err != nil {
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
		return receipt, nil
	}
	sightings := s.sightingsOf(slices.Concat(judge.Observations(s.node.Policy().Schemes, keys)))
	if err := s.confirm(r.Context(), sightings, client.WaitDisk); err != nil {
		return nil, err
	}
	if err := whyNoneCounts(sightings); err != nil {
		return nil, err
	}
	s.local.Mail.CountSpamReport()
	for _, o := range sightings {
		if o.Evidence != nil && o.err != nil {
			receipt.Unstamped = o.err.Error()
		}
	}
	for _, key := range keys {
		receipt.Keys = append(receipt.Keys, key.Fingerprint)
	}
	return receipt, nil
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
	return refuse(http.StatusConflict, "this node only follows the network, so its reports do not count; join with an invitation")
}
