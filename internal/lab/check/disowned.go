package check

import (
	"fmt"
	"net/http"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkDisowned checks that a peer has a report of what it accepted, for every
// epoch of the holding, until that epoch is dropped. Only a bad disk or clock excuses it.
func (r *run) checkDisowned(res *Result) {
	for _, rep := range r.Reports {
		kept := rep.Received+clockBound < r.endOf(rep.About+keptEpochs)
		if rep.Code != http.StatusNotFound || rep.Stale || rep.About == 0 || !kept {
			continue
		}
		for _, a := range r.acceptances(rep.Item) {
			if r.owesReport(a, rep) {
				res.blame(Saved, fmt.Sprintf("%s was accepted by %s, but %s had no report of it for epoch %d",
					r.name(rep.Item), asked(a), asked(rep.Answer), rep.About))
				break
			}
		}
	}
}

func (r *run) owesReport(accepted history.Answer, rep history.Report) bool {
	from, to := accepted.Sent, accepted.Received
	if r.Items[rep.Item].Scheme != stampScheme {
		from, to = r.claimDates(accepted)
	}
	held := r.held(rep.About)
	spoilt := func(ss []spans) bool { return ss[rep.Peer].touches(accepted.Sent, rep.Received) }
	return accepted.Peer == rep.Peer && accepted.Received <= rep.Sent && held.From <= from && to < held.To &&
		!spoilt(r.reach.wipes) && !spoilt(r.reach.troubled)
}
