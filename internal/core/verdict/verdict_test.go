package verdict_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/verdict"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

const second = time.Second

var (
	network = rulestest.New(7)
	ids     = network.Roster.IDs()
	// start is when the peer, which is the first, starts.
	start = clock.Time{Wall: network.Genesis.StartOf(5)}
)

// head returns one that was proposed, and came, so long after the start.
func head(kind int, at time.Duration, sound, unsound []roster.ID) *verdict.Head {
	return headOf(network, kind, at, sound, unsound)
}

func headOf(n *rulestest.Network, kind int, at time.Duration, sound, unsound []roster.ID) *verdict.Head {
	p := n.Head(kind, start.Wall.Add(at))
	u := rulestest.Must(n.VerifyUpdate(n.Signers(p), p.With(n.HeadVotes(p, sound, unsound))))
	return &verdict.Head{VerifiedUpdate: u, Made: at, Came: max(0, at)}
}

type change func(*verdict.Evidence)

func at(d time.Duration) change {
	return func(e *verdict.Evidence) { e.Now, e.Epoch = start.Add(d), network.Genesis.EpochAt(start.Wall.Add(d)) }
}

func has(h *verdict.Head) change {
	return func(e *verdict.Evidence) {
		if e.Newest = h; h.Update().Jury == rules.FirmHead {
			e.Firm = h
		}
		at(h.Came + second/10)(e)
	}
}

func firm(d time.Duration) change { return has(head(rules.FirmHead, d, ids[1:], nil)) }

func vouched(e *verdict.Evidence)       { e.Vouched = true }
func vouchedByHalf(e *verdict.Evidence) { e.Vouched, e.VouchedByHalf = true, true }
func alone(e *verdict.Evidence)         { e.Vouched = false }
func levelWithAll(e *verdict.Evidence)  { e.LevelWithAll = true }
func isNew(e *verdict.Evidence)         { e.Newcomer = true }
func follows(e *verdict.Evidence)       { e.Self = params.FirstGuest }
func cutOff(e *verdict.Evidence)        { e.Connected, e.Vouched = false, false }
func back(e *verdict.Evidence)          { e.Connected = true }
func leaps(e *verdict.Evidence)         { e.Now.Wall = e.Now.Wall.Add(5 * second) }
func lapses(e *verdict.Evidence)        { e.Now = e.Now.Add(roster.Notice * rulestest.Epoch) }

func play(changes ...change) (v verdict.Verdict) {
	e := verdict.Evidence{Genesis: network.Genesis, Roster: network.Roster, Now: start}
	v = verdict.Reach(v, e)
	for _, c := range append([]change{back, at(0)}, changes...) {
		c(&e)
		v = verdict.Reach(v, e)
	}
	return v
}

func TestWhenAPeerMayDeny(t *testing.T) {
	const s, epoch = second, rulestest.Epoch
	next := network.Next(6)
	last, first := firm(epoch-2*s), has(headOf(next, rules.BareHead, epoch+s, ids[:4], nil))
	for _, tc := range []struct {
		name, doubt string
		changes     []change
	}{
		{"neighbours' word alone", verdict.NoFirmHead, []change{vouched, levelWithAll}},
		{"a bare head", verdict.NoFirmHead, []change{vouched, has(head(rules.BareHead, s, ids, nil))}},
		{"a firm head, and their word", "", []change{vouched, firm(s)}},
		{"a firm head from before the start", verdict.Unsound, []change{vouched, firm(-s)}},
		{"that, and the word of half of the network", "", []change{vouchedByHalf, firm(-s)}},
		{"a firm head alone", verdict.Unsound, []change{firm(20 * s)}},
		{"a late one alone", "", []change{firm(21 * s)}},
		{"a follower with one alone", verdict.Unsound, []change{follows, firm(8 * s)}},
		{"a follower with a later one", "", []change{follows, firm(9 * s)}},
		{"a newcomer with one alone", "", []change{isNew, firm(s)}},
		{"a newcomer whose clock leaps", verdict.Unsound, []change{isNew, firm(s), leaps}},
		{"all are back", "", []change{levelWithAll, has(head(rules.FirmHead, s, nil, ids))}},
		{"all signed, but one is not level", verdict.Unsound, []change{has(head(rules.FirmHead, s, nil, ids))}},
		{"all signed before an outage", verdict.Unsound, []change{levelWithAll, has(head(rules.FirmHead, s, ids, nil))}},
		{"the last moment of a head", "", []change{vouched, firm(s), at(8 * s)}},
		{"a head that came long ago", verdict.NoFirmHead, []change{vouched, firm(s), at(8*s + 1)}},
		{"a liar's bare head", "", []change{vouched, firm(s), has(head(rules.BareHead, 3*s, ids[:2], ids[2:4]))}},
		{"only bare heads since", verdict.NoFirmHead, []change{vouched, firm(s), has(head(rules.BareHead, 6*s, ids[:4], nil))}},
		{"most have restarted", verdict.NoFirmHead, []change{vouched, firm(s), has(head(rules.BareHead, 3*s, nil, ids[:4]))}},
		{"a bare head of the same outage", "", []change{levelWithAll, has(head(rules.FirmHead, s, nil, ids)), has(head(rules.BareHead, 2*s, nil, ids[:4]))}},
		{"a new version's bare head", "", []change{vouched, last, first, at(epoch + 5*s)}},
		{"a new version with no firm head", verdict.NoFirmHead, []change{vouched, last, first, at(epoch + 5*s + 1)}},
		{"a new version where most have restarted", verdict.NoFirmHead, []change{vouched, last, has(headOf(next, rules.BareHead, epoch+s, nil, ids[:4]))}},
		{"a cut", verdict.WasCutOff, []change{vouched, firm(s), at(2 * s), cutOff, back}},
		{"a cut, and their word", "", []change{vouched, firm(s), at(2 * s), cutOff, back, vouched, alone}},
		{"a cut, and a new head", "", []change{vouched, firm(s), at(2 * s), cutOff, back, firm(3 * s)}},
		{"a leap of the clock", verdict.Unsound, []change{vouchedByHalf, firm(s), leaps}},
		{"three epochs without updates", verdict.Unsound, []change{vouched, firm(s), alone, lapses, firm(3*rulestest.Epoch + 2*s)}},
		{"three epochs' wait", verdict.NoFirmHead, []change{at(2 * rulestest.Epoch), at(3 * rulestest.Epoch)}},
	} {
		if got := play(tc.changes...).Doubt; got != tc.doubt {
			t.Errorf("with %s, the doubt is %q, want %q", tc.name, got, tc.doubt)
		}
	}
}

func TestWaitingMakesSoundOnlyWhileInTouch(t *testing.T) {
	const epoch = rulestest.Epoch
	if v := play(at(2*epoch), at(3*epoch)); v.Sound || v.SoundFor(8) || !v.SoundFor(9) {
		t.Errorf("in its fourth epoch: %+v", v)
	}
	if v := play(at(epoch), cutOff, back, at(3*epoch), at(4*epoch)); v.Sound || v.SoundFor(9) {
		t.Errorf("in its fifth, after a cut in its second: %+v", v)
	}
	if v := play(at(2*epoch), firm(4*epoch)); v.Doubt != "" {
		t.Errorf("in its fifth: %+v", v)
	}
}
