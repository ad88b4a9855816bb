package prover_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
)

func TestAPressedMemberMakesASmallRecountOnlyIfItCrossesTheBar(t *testing.T) {
	net, item := rulestest.NewDistrustful(sigtest.Backend{}, 60), rulestest.ItemOf(evidence.Claim, 1)
	bar, self := rules.Bar(net.Genesis, net.Roster, net.Roster), net.Layout.At(net.Assign(item).Home, 0)
	for holders, want := range map[int]bool{bar - 1: false, bar: true} {
		s := &stage{}
		s.Begin(0, s, transcript.Verbs{})
		s.Seat = role.Seat{Rules: net.Version, Router: route.NewRouter(net.Layout, self), Self: self, Key: net.Key(self)}
		s.Now.Pressed = true
		s.Start()
		s.List.Add(rules.Entry{Item: item, Count: bar - 2, CountedIn: s.Now.Epoch})
		filing := rules.Filing{Epoch: s.Now.Epoch, Committee: s.Seat.Committee(), Reports: net.Reports(item, holders, s.Now.Epoch)}
		s.m.TakeShare(s.Now, net.VerifyFilings([]rules.Filing{filing}, s.m.Knows)[0])
		sent := 0
		for range 5 {
			for _, g := range s.m.Tick(s.Now, func(roster.ID) bool { return true }).Grown {
				s.p.TakeGrowth(s.Now, g)
			}
			sent += len(s.p.Tick(s.Now, net.Juries))
			s.Now.Time = s.Now.Add(time.Second)
		}
		if sent > 0 != want {
			t.Errorf("with %d holders, %d listed and a bar of %d, it sent %d messages", holders, bar-2, bar, sent)
		}
	}
}
