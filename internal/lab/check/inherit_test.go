package check

import (
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestReceiptsMayBeOneEpochOld(t *testing.T) {
	for _, tc := range []struct {
		name          string
		delivered     float64
		signed, about uint64
		violations    int
	}{
		{"the epoch asked about", 11, 2, 2, 0},
		{"the one before", 11, 2, 3, 0},
		{"two before", 11, 2, 4, 1},
		{"the one after", 11, 2, 1, 1},
		{"the one before, which was the last of its holding", 9.999, 2, 3, 1},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := newStory("stamp")
			s.deliver(tc.delivered, 0)
			rep := s.saved()
			rep.About, rep.Body.ReportEpoch = tc.about, tc.signed
			for _, p := range committee {
				rep.Body.Receipts = append(rep.Body.Receipts, history.Receipt{Member: p, Signature: sign(p, receiptMessage(s.header.Network, rep.Body))})
			}
			s.Report(rep)
			if res := Run(s.History()); res.Summary.Violations.Saved != tc.violations {
				t.Errorf("want %d violations, got %v", tc.violations, res.Violations)
			}
		})
	}
}

func TestAPeerOwnsWhatItAccepted(t *testing.T) {
	denied := func(asked float64, about uint64) func(*story) {
		return func(s *story) {
			s.deliver(1, 0)
			rep := history.Report{Answer: answer(0, asked, asked), Item: s.item, About: about}
			rep.Code = http.StatusNotFound
			s.Report(rep)
		}
	}
	judgeStories(t, Saved, "stamp", []scene{
		{"it has no report", Broken, denied(2, 1)},
		{"none for the next epoch", Broken, denied(12, 2)},
		{"the holding has ended", Untested, denied(22, 3)},
		{"while the epoch is kept", Broken, denied(37.999, 1)},
		{"after that", Untested, denied(38, 1)},
		{"its disk was wiped", Untested, func(s *story) { s.fault(1.5, history.Wipe, 0); denied(2, 1)(s) }},
	})
}
