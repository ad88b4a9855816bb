package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkEpochs checks the first half of promise 4. Each answer is a case; a peer
// is blamed once, since one step back makes many answers wrong.
func (r *run) checkEpochs(res *Result) {
	answers := make([][]*history.Answer, r.Header.Nodes)
	r.EachAnswer(func(a *history.Answer) {
		if !r.liar[a.Peer] && (a.Code == http.StatusOK || a.Epoch != 0) {
			answers[a.Peer] = append(answers[a.Peer], a)
		}
	})
	for p, violation := range each(len(answers), func(p int) string { return r.judgeEpochs(answers[p]) }) {
		res.Summary.Checked.Epoch += len(answers[p])
		res.blame(Epoch, violation)
	}
}

func (r *run) judgeEpochs(answers []*history.Answer) string {
	finished := slices.Clone(answers)
	slices.SortFunc(answers, func(a, b *history.Answer) int { return cmp.Compare(a.Sent, b.Sent) })
	slices.SortFunc(finished, func(a, b *history.Answer) int { return cmp.Compare(a.Received, b.Received) })
	highest := new(history.Answer)
	for _, a := range answers {
		for ; len(finished) > 0 && finished[0].Received < a.Sent; finished = finished[1:] {
			if finished[0].Epoch > highest.Epoch {
				highest = finished[0]
			}
		}
		switch now := r.epochAt(a.Received); {
		case a.Epoch == 0:
			return fmt.Sprintf("%s answered 200 with no epoch", asked(*a))
		case a.Epoch < highest.Epoch:
			return fmt.Sprintf("%s gave epoch %d, after it gave %d at %s", asked(*a), a.Epoch, highest.Epoch, at(highest.Received))
		case a.Epoch > now+1: // A fast clock begins an epoch early.
			return fmt.Sprintf("%s gave epoch %d during epoch %d", asked(*a), a.Epoch, now)
		}
	}
	return ""
}
