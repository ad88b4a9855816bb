package ambush

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has the signs of attacks in the counting plane of streams.

// firstWay is how a holder's report leaves it.
const firstWay = scene.Copies

// suspicions counts the Wants that tell a liar to verify what it sends. That is what a forged row earns in place of a ban.
func (s *stage) suspicions() (count uint64) {
	for _, m := range s.heard {
		if want, err := plane.ReadNames(m.Body); m.Kind == wire.Want && err == nil && want.Flag {
			count++
		}
	}
	return count
}

// mayGoUnbanned is true of attacks whose forgeries streams only ignore: a mate is heard once for a seal, and a page counts only in its session.
func mayGoUnbanned(attack string) bool { return attack == trace.Snub || attack == trace.Replay }

func (s *stage) isMuffled() bool {
	return s.serves(func(r plane.Row) bool { return r.Marks&(plane.Own|plane.ToTwin<<1) == plane.ToTwin<<1 })
}

// serves says whether a liar's page had some row.
func (s *stage) serves(test func(plane.Row) bool) bool {
	return slices.ContainsFunc(s.said, func(m wire.Message) bool { return m.Kind == wire.Page && slices.ContainsFunc(rowsIn(m), test) })
}

// states says whether a liar's Level had some statement.
func (s *stage) states(test func(plane.Statement) bool) bool {
	return slices.ContainsFunc(s.said, func(m wire.Message) bool {
		level, err := plane.ReadLevel(m.Body)
		return m.Kind == wire.Level && err == nil && level.Call > 0 && test(level.Statement)
	})
}

func TestAttacksOnStreamsReachHonestPeers(t *testing.T) {
	t.Parallel()
	calm := play(t, trace.Line{})
	isSpotless := func(s plane.Statement) bool {
		return s.Lost == 0 && s.Rebooted == 0 && slices.Equal(s.Eras, []plane.Era{{Version: 1}})
	}
	isSpotlessButForItsTrueLoss := func(s plane.Statement) bool {
		lost := s.Lost
		s.Lost = 0
		return isSpotless(s) && calm.states(func(honest plane.Statement) bool { return honest.Lost == lost })
	}
	isFake := func(r plane.Row) bool { return r.HasBody() && r.Report.Item[8] != 0 }
	flood := trace.Line{Attack: trace.Flood, Count: 600}
	for _, tc := range []struct {
		name  string
		order trace.Line
		shows func(*stage) bool
	}{
		{"a flood by the liar's own stream", flood, func(s *stage) bool {
			return s.serves(func(r plane.Row) bool { return isFake(r) && r.Marks&plane.Own != 0 })
		}},
		{"a flood that is poured into a path", flood, func(s *stage) bool {
			return s.serves(func(r plane.Row) bool { return isFake(r) && r.Marks == plane.ToHome })
		}},
		{"a flood that is poured into a committee", flood, func(s *stage) bool {
			return s.serves(func(r plane.Row) bool { return isFake(r) && r.Marks == plane.Shared })
		}},
		{"forgeries in honest holders' names", trace.Line{Attack: trace.Frame}, func(s *stage) bool { return s.saying(s.forges, scene.Copies) > 0 }},
		{"a false Level for an eclipse's victim", trace.Line{Attack: trace.Eclipse, Victims: everyone()}, func(s *stage) bool { return s.states(isSpotless) }},
		{"a false Level that hides a buried item", trace.Line{Attack: trace.Bury}, func(s *stage) bool { return s.states(isSpotlessButForItsTrueLoss) }},
		{"Levels that differ", trace.Line{Attack: trace.Equivocate}, func(s *stage) bool {
			return s.states(isSpotlessButForItsTrueLoss) && s.states(func(s plane.Statement) bool { return s.Lost == plane.Never })
		}},
		{"a false testimony", trace.Line{Attack: trace.Vouch}, func(s *stage) bool { return s.saying(s.tallies(0), scene.Answers) > 0 }},
		{"cursors that pass withheld rows", trace.Line{Attack: trace.Vouch}, func(s *stage) bool {
			return s.saying(nil, scene.Cursors) > 0 && !s.serves(func(r plane.Row) bool { return r.Marks&plane.Own == 0 })
		}},
		{"names that are never served", trace.Line{Attack: trace.Tease}, func(s *stage) bool {
			return s.hearing(scene.Wants) > 0 && !slices.ContainsFunc(s.said, func(m wire.Message) bool { return m.Kind == wire.Bodies })
		}},
		{"others' reports called the liar's own", trace.Line{Attack: trace.Repeat}, func(s *stage) bool {
			return s.serves(func(r plane.Row) bool { return r.Marks&plane.Own != 0 && r.Marks&(plane.ToTwin<<1) != 0 })
		}},
		{"credit that is withheld", trace.Line{Attack: trace.Throttle}, func(s *stage) bool {
			return slices.ContainsFunc(s.said, func(m wire.Message) bool {
				ack, err := plane.ReadAck(m.Body)
				return m.Kind == wire.Ack && err == nil && ack.Credit == [plane.Lanes]uint64{}
			})
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			s := play(t, tc.order)
			if !tc.shows(s) || tc.shows(calm) {
				t.Errorf("the attack's sign shows with it: %v, and without: %v", tc.shows(s), tc.shows(calm))
			}
			s.checkList()
			s.checkLiarsHeardNoLie()
		})
	}
}
