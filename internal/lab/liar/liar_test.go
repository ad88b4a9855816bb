package liar_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

func naming(attack string, items ...evidence.Item) (lines []trace.Line) {
	for _, item := range items {
		lines = append(lines, trace.Line{Attack: attack, Item: hex.EncodeToString(item.Fingerprint())})
	}
	return lines
}

func just(attack string) []trace.Line { return []trace.Line{{Attack: attack}} }

// A run that keeps every promise shows nothing unless its attacks really reached honest peers.
func TestAttacksReachHonestPeers(t *testing.T) {
	const fakes = 500
	for _, tc := range []struct {
		name    string
		attacks []trace.Line
		raises  []string // counters of honest peers
		shows   func(*stage) bool
	}{
		{"none", nil, nil, func(s *stage) bool {
			return s.counted("flows_closed")+s.counted("forged_reports")+s.counted("false_shares")+s.counted("notices_forged") == 0
		}},
		{"frame", naming(trace.Frame, counttest.Item(100), counttest.Item(101), counttest.Item(102)), []string{"flows_closed"}, nil},
		{"bury", naming(trace.Bury, campaigns...), []string{"reports_resent"}, func(s *stage) bool {
			return len(saying[*wire.Message_Receipts](s)) > 0 && len(saying[*wire.Message_Missing](s)) == 0 && s.trueReports() == 0
		}},
		{"flood", []trace.Line{{Attack: trace.Flood, Count: fakes}}, []string{"flows_closed"}, func(s *stage) bool {
			return len(s.fakes()) == 2*fakes*len(s.liars)
		}},
		{"shared flood", []trace.Line{{Attack: trace.Flood, Count: fakes, Shared: true}}, nil, func(s *stage) bool {
			return len(s.fakes()) == 2*fakes
		}},
		{"drop", just(trace.Drop), []string{"reports_resent"}, nil},
		{"inflate", just(trace.Inflate), nil, answered(peers)},
		{"equivocate", just(trace.Equivocate), []string{"false_shares"}, nil},
		{"replay", just(trace.Replay), []string{"notices_repeated"}, nil},
		{"garbage", just(trace.Garbage), []string{"parcels_refused", "notices_forged"}, func(s *stage) bool {
			return slices.ContainsFunc(s.said, func(m message) bool { return m.kind == nil })
		}},
		{"repeat", just(trace.Repeat), nil, func(s *stage) bool { return s.mostRepeated() > 10 && s.counted("flows_closed") == 0 }},
		{"jam", []trace.Line{{Attack: trace.Jam, Count: 16}}, []string{"forged_reports"}, nil},
		{"phantom", []trace.Line{{Attack: trace.Phantom, Count: fakes}}, nil, func(s *stage) bool {
			return slices.ContainsFunc(saying[*wire.Message_Offer](s), func(m *wire.Message_Offer) bool { return len(m.Offer.Ids) == 16*fakes })
		}},
		{"pad", just(trace.Pad), []string{"proposals_refused"}, nil},
		{"sleeper", just(trace.Sleeper), nil, func(s *stage) bool { return len(s.fakes()) > 0 }},
		{"silent", just(trace.Silent), nil, func(s *stage) bool { return len(s.said) == 0 }},
		{"eclipse", []trace.Line{{Attack: trace.Eclipse, Victims: everyone()}}, nil, func(s *stage) bool {
			return len(s.said) > 0 && len(s.said) == len(saying[*wire.Message_Pulse](s))
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			s := play(t, tc.attacks...)
			for _, counter := range tc.raises {
				if s.counted(counter) == 0 {
					t.Errorf("no honest peer counted any %s", counter)
				}
			}
			if tc.shows != nil && !tc.shows(s) {
				t.Errorf("the attack does not show in what the liars said: %s", s.summary())
			}
		})
	}
}

func everyone() (all []int) {
	for i := range peers {
		all = append(all, i)
	}
	return all
}

func answered(count uint32) func(*stage) bool {
	return func(s *stage) bool {
		return slices.ContainsFunc(saying[*wire.Message_Answer](s), func(m *wire.Message_Answer) bool { return m.Answer.Count == count })
	}
}

// fakes returns the items that liars reported in the two whole epochs.
func (s *stage) fakes() map[evidence.Item]bool {
	items := map[evidence.Item]bool{}
	for _, m := range saying[*wire.Message_Reports](s) {
		for _, r := range counttest.Must(evidence.Unpack(m.Reports.Reports)) {
			if s.lies(r.Holder) && m.Reports.Epoch-counttest.Epoch < 2 {
				items[r.Item] = true
			}
		}
	}
	return items
}

// trueReports counts the campaigns' reports that liars passed on, in any form but a proof.
func (s *stage) trueReports() (n int) {
	var packed []byte
	for _, m := range s.said {
		switch k := m.kind.(type) {
		case *wire.Message_Reports:
			packed = append(packed, k.Reports.Reports...)
		case *wire.Message_Bundle:
			packed = append(packed, k.Bundle.Reports...)
		case *wire.Message_Tips:
			packed = append(packed, k.Tips...)
		}
	}
	for _, r := range counttest.Must(evidence.Unpack(packed)) {
		if s.Reports(r.Item, counttest.Epoch, r.Holder)[0].Digest() == r.Digest() {
			n++
		}
	}
	return n
}

// mostRepeated returns how often liars sent the honest holder's report that they sent most.
func (s *stage) mostRepeated() (most int) {
	times := map[[32]byte]int{}
	for _, m := range saying[*wire.Message_Reports](s) {
		for _, r := range counttest.Must(evidence.Unpack(m.Reports.Reports)) {
			if times[r.Digest()]++; !s.lies(r.Holder) {
				most = max(most, times[r.Digest()])
			}
		}
	}
	return most
}

func (s *stage) summary() string {
	kinds := map[string]int{}
	for _, m := range s.said {
		kinds[fmt.Sprintf("%T", m.kind)]++
	}
	return fmt.Sprintf("%v, with %d fakes and %d true reports", kinds, len(s.fakes()), s.trueReports())
}
