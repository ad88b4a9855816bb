package member_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// unchecked returns reports that have all escaped the spot checks.
func unchecked(reports ...evidence.Report) rules.CheckedFiling {
	f := rules.Filing{Epoch: roletest.FirstEpoch, Committee: roletest.Home, Reports: reports, Trusted: slices.Repeat([]bool{true}, len(reports))}
	return network.VerifyFilings([]rules.Filing{f}, nil)[0]
}

func (l *larder) takeBatch(verdict rules.CheckedFiling, reports ...evidence.Report) {
	l.m.TakeBatch(l.Now, seats[1], roletest.FirstEpoch, rulestest.Must(rules.NewBatch(reports)), verdict)
}

func (l *larder) smuggle(reports ...evidence.Report) { l.takeBatch(unchecked(reports...), reports...) }

func TestAForgeryNeitherCountsNorHidesTheTrueReport(t *testing.T) {
	for name, come := range map[string]func(l *larder, truth, twin, other evidence.Report){
		"before it": func(l *larder, truth, twin, other evidence.Report) { l.smuggle(twin, other); l.smuggle(truth) },
		"after it":  func(l *larder, truth, twin, other evidence.Report) { l.smuggle(truth); l.smuggle(twin, other) },
		"before its share": func(l *larder, truth, twin, other evidence.Report) {
			l.smuggle(twin, other)
			l.m.TakeShare(l.Now, unchecked(truth))
		},
		"in its batch, which is nearly all repeats": func(l *larder, truth, twin, other evidence.Report) {
			l.smuggle(append(slices.Repeat([]evidence.Report{twin}, 100), truth, other)...)
		},
		"in its batch, which is found false": func(l *larder, truth, twin, other evidence.Report) {
			l.takeBatch(rules.CheckedFiling{}, twin, truth, other)
		},
	} {
		for _, restarts := range []bool{false, true} {
			l := newLarder()
			item := l.fresh(1, 0)[0]
			truth := network.Report(item, 1, roletest.FirstEpoch)
			if come(l, truth, rulestest.Forged(truth), rulestest.Forged(network.Report(item, 2, roletest.FirstEpoch))); restarts {
				l.Start()
				if err := l.Disk.Replay(l.Replay); err != nil {
					t.Fatal(err)
				}
			}
			holders := l.m.Holders(item, roletest.FirstEpoch)
			if reports := l.m.Reports(item, holders); len(holders) != 1 || len(reports) != 1 || !reports[0].Equal(truth) {
				t.Errorf("%s (restarted: %v): it counts %d holders, and shows %d reports", name, restarts, len(holders), len(reports))
			}
		}
	}
}

func TestForgeriesGiveBackTheirVictimsRoom(t *testing.T) {
	const victim = 1
	l := newLarder()
	junk := l.fresh(20*plannedMail(), 0)
	for _, item := range junk {
		l.m.TakeShare(l.Now, unchecked(rulestest.Forged(network.Report(item, victim, roletest.FirstEpoch))))
	}
	mail := l.fresh(1, 0)
	for range network.Genesis.Epoch / 4 / params.Tick { // That is the time between two rounds.
		l.tickWith(params.TightBytes)
		l.hold(mail, victim)
	}
	if l.m.Stored() != 1 {
		t.Errorf("it has %d reports, of %d forgeries and one of their victim's own", l.m.Stored(), len(junk))
	}
}

func TestTrustEndsWithAForgeryOrWithTightMemory(t *testing.T) {
	l := newLarder()
	reports := slices.Repeat([]evidence.Report{network.Report(l.fresh(1, 0)[0], 1, roletest.FirstEpoch)}, rules.MaxBatchReports)
	share := wire.Message{Kind: wire.Share, Period: network.Period(roletest.FirstEpoch)}
	liar, honest := flow.Sender{Link: seats[1]}, flow.Sender{Link: seats[2]}
	trusts := func(from flow.Sender) bool { return slices.Contains(l.m.Trust(from, share, reports), true) }
	if trusts(liar) || trusts(honest) || !trusts(liar) {
		t.Fatal("trust should begin with a lane's second message")
	}
	if l.m.Distrust(liar, share); trusts(liar) || !trusts(honest) {
		t.Error("only the liar should have lost it")
	}
	if l.tickWith(params.TightBytes); trusts(honest) {
		t.Error("it trusts though memory is tight")
	}
}

func TestAnEpochOfMuchMailEndsTrustOnlyInHoldersWithoutRoom(t *testing.T) {
	const flooder, other = 1, 2
	l := newLarder()
	for l.m.Queues()[0].Dropped == 0 {
		l.hold(l.fresh(rules.MaxBatchReports, 0), flooder)
	}
	share := wire.Message{Kind: wire.Share, Period: network.Period(roletest.FirstEpoch)}
	trusts := func(holder roster.ID) bool {
		reports := slices.Repeat([]evidence.Report{network.Report(l.fresh(1, 0)[0], holder, roletest.FirstEpoch)}, rules.MaxBatchReports)
		return slices.Contains(l.m.Trust(flow.Sender{Link: seats[1]}, share, reports), true)
	}
	if trusts(other); !trusts(other) || trusts(flooder) {
		t.Errorf("it trusts the flooder: %v; another holder: %v", trusts(flooder), trusts(other))
	}
}

// The forgery escapes the spot checks, and is found as the member is about to batch it.
func TestAForgeryEndsTrustInItsLaneAlone(t *testing.T) {
	l := newLarder()
	far := network.Layout.Members((roletest.Home + 1) % network.Layout.Committees())
	carrier, liar, honest := flow.Sender{Link: far[0]}, far[1], far[2]
	forged := rulestest.Forged(network.Report(l.fresh(1, 0)[0], liar, roletest.FirstEpoch))
	came := wire.Message{Kind: wire.Reports, Period: network.Period(roletest.FirstEpoch)}
	l.m.TakeReports(l.Now, carrier.Link, came.Along(0, liar, l.Seat.Self), unchecked(forged))
	l.Now.Time = l.Now.Add(params.BatchEvery(rulestest.Epoch))
	if slices.ContainsFunc(l.tickWith(0).Messages, func(m wire.Message) bool { return m.Kind == wire.Batch }) {
		t.Error("it batched the forgery")
	}
	for _, origin := range far[1:3] {
		trust := func() []bool {
			return l.m.Trust(carrier, came.Along(0, origin, l.Seat.Self), make([]evidence.Report, params.TrustAfter))
		}
		if trust(); (trust() != nil) != (origin == honest) {
			t.Errorf("peer %d lied, and peer %d is trusted: %v", liar, origin, origin != honest)
		}
	}
}
