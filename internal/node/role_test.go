package node

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

type machineWithChain struct {
	peer.Machine
	chain *roster.Chain
}

func (m machineWithChain) Chain() *roster.Chain { return m.chain }

// A member that joined in version 2 boots with the clock of a dead battery, and the time service puts that right
// a minute later. It must then be a member again: a follower takes its relay's mail, answers 200, and discards it.
func TestAMemberIsOneAgainOnceItsClockIsPutRight(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		params := genesis.Defaults()
		params.Start = time.Now().Add(-24 * time.Hour)
		w, err := founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil)
		key, err2 := sig.Generate(rand.Reader)
		if err := errors.Join(err, err2); err != nil {
			t.Fatal(err)
		}
		second, err := w.Next(w.Roster, 10, func(d *roster.Draft) {
			d.Join(key.Public(), sig.NewEd25519().VoteKey(key), "joiner.invalid:7400")
		})
		if err != nil {
			t.Fatal(err)
		}
		chain, err := roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster, second)
		if err := errors.Join(err, home.WriteKey(dir, key)); err != nil {
			t.Fatal(err)
		}

		booted := time.Now()
		now := func() clock.Time {
			up := time.Since(booted)
			if up < time.Minute {
				return clock.Time{Wall: time.Unix(0, 0).Add(up), Mono: up}
			}
			return clock.Time{Wall: time.Now(), Mono: up}
		}
		n := &node{
			home: &home.Home{Dir: dir, Genesis: w.Genesis}, log: slog.New(slog.DiscardHandler),
			driver: &driver{surroundings: surroundings{now: now}, machine: machineWithChain{chain: chain}},
			role:   roleIn(w.Genesis.EpochAt(now().Wall), chain, []*sig.PrivateKey{key}, false),
		}
		var ctx context.Context
		ctx, n.stop = context.WithCancelCause(t.Context())
		defer n.stop(nil)
		go n.watchRole(ctx, false)

		time.Sleep(time.Hour)
		if !n.role.member && !errors.Is(context.Cause(ctx), errStartAgain) {
			t.Error("59 minutes after its clock was put right, the member is still running as a follower")
		}
	})
}

// joined has version 1, and version 2 from epoch 10. It takes no sighting.
type joined struct {
	peer.Machine
	first, second *roster.Roster
	standing      peer.Standing
}

var errPassedOn = errors.New("the member has it")

func (m joined) Standing() peer.Standing                                   { return m.standing }
func (m joined) Observe(clock.Time, evidence.Item, []byte) (uint64, error) { return 0, errPassedOn }

func (m joined) ObserveLate(clock.Time, evidence.Item, []byte, time.Duration) (uint64, error) {
	return 0, errPassedOn
}

func (m joined) Roster(version uint64) *roster.Roster {
	return map[uint64]*roster.Roster{0: m.second, 1: m.first, 2: m.second}[version]
}

func TestMailIsDiscardedOnlyWhileItSurelyWouldNotCount(t *testing.T) {
	w := rulestest.Must(founding.New(rand.Reader, genesisFromNow(), roster.DefaultSizes(5, 0, 0), 5, nil))
	key := rulestest.Must(sig.Generate(rand.Reader))
	second := rulestest.Must(w.Next(w.Roster, 10, func(d *roster.Draft) {
		d.Join(key.Public(), sig.NewEd25519().VoteKey(key), "joiner.invalid:7400")
	}))
	current := func(epoch uint64) peer.Standing {
		return peer.Standing{Epoch: epoch, HeardUntil: time.Hour, CurrentUntil: time.Hour}
	}
	for _, tc := range []struct {
		name     string
		clock    uint64
		standing peer.Standing
		discards bool
	}{
		{"before its time", 9, current(9), true},
		{"its time has come", 10, current(9), false},
		{"a slow clock", 9, current(10), false},
		{"a slow clock, and stale", 9, peer.Standing{Epoch: 9}, false},
		{"a dead battery", 0, peer.Standing{}, false},
	} {
		m := joined{first: w.Roster, second: second, standing: tc.standing}
		now := clock.Time{Wall: w.Genesis.StartOf(tc.clock), Mono: time.Minute}
		for refusal, as := range map[error]peer.Machine{
			peer.ErrNoEpoch: applicant{m, w.Genesis, []*sig.PrivateKey{key}},
			errPassedOn:     role{member: true, id: 5}.welcome(m, w.Genesis, 9),
		} {
			if _, err := as.Observe(now, "", nil); tc.discards && err != nil || !tc.discards && !errors.Is(err, refusal) {
				t.Errorf("%s, as %T: %v", tc.name, as, err)
			}
			if _, err := as.ObserveLate(now, "", nil, 0); tc.discards && err != nil || !tc.discards && !errors.Is(err, refusal) {
				t.Errorf("%s, a claim, as %T: %v", tc.name, as, err)
			}
		}
	}
}

func TestAMemberThatIsComingBackDiscardsNoMail(t *testing.T) {
	w := rulestest.Must(founding.New(rand.Reader, genesisFromNow(), roster.DefaultSizes(5, 0, 0), 5, nil))
	key := rulestest.Must(sig.Generate(rand.Reader))
	back := rulestest.Must(w.Next(w.Roster, 10, func(d *roster.Draft) {
		d.Join(key.Public(), sig.NewEd25519().VoteKey(key), "joiner.invalid:7400")
	}))
	back.Former = []roster.FormerKey{{Key: key.Public()}}
	m := joined{first: w.Roster, second: back, standing: peer.Standing{Epoch: 9, HeardUntil: time.Hour, CurrentUntil: time.Hour}}
	for _, as := range []peer.Machine{applicant{m, w.Genesis, []*sig.PrivateKey{key}}, role{member: true, id: 5}.welcome(m, w.Genesis, 9)} {
		if _, err := as.ObserveLate(clock.Time{Wall: w.Genesis.StartOf(9), Mono: time.Minute}, "", nil, 0); err == nil {
			t.Errorf("as %T it discards a claim", as)
		}
	}
}

func TestANewcomerKeepsAStampOfItsFirstEpochThatComesJustBeforeIt(t *testing.T) {
	w := rulestest.Must(founding.New(rand.Reader, genesisFromNow(), roster.DefaultSizes(5, 0, 0), 5, nil))
	key := rulestest.Must(sig.Generate(rand.Reader))
	second := rulestest.Must(w.Next(w.Roster, 10, func(d *roster.Draft) {
		d.Join(key.Public(), sig.NewEd25519().VoteKey(key), "joiner.invalid:7400")
	}))
	m := role{member: true, id: 5}.welcome(joined{first: w.Roster, second: second, standing: peer.Standing{Epoch: 9, HeardUntil: time.Hour, CurrentUntil: time.Hour}}, w.Genesis, 9)
	now := clock.Time{Wall: w.Genesis.StartOf(10).Add(-time.Second), Mono: time.Minute}
	source, item := evidence.Source{Key: key}, rulestest.Must(evidence.NewItem(evidence.Stamp, make([]byte, 20)))
	for ahead, want := range map[time.Duration]error{0: nil, 2 * time.Second: errPassedOn} {
		stamp := source.Stamp(sig.NewNetwork(w.Genesis.ID()), make([]byte, 20), 5, now.Wall.Add(ahead))
		if _, err := m.Observe(now, item, stamp); !errors.Is(err, want) {
			t.Errorf("from a gateway that is %v ahead: %v", ahead, err)
		}
	}
}

func TestNewcomersAreNoWitnessesBeforeTheirTime(t *testing.T) {
	w := rulestest.Must(founding.New(rand.Reader, genesisFromNow(), roster.DefaultSizes(5, 0, 0), 5, nil))
	key := rulestest.Must(sig.Generate(rand.Reader))
	second := rulestest.Must(w.Next(w.Roster, 10, func(d *roster.Draft) {
		d.Join(key.Public(), sig.NewEd25519().VoteKey(key), "joiner.invalid:7400")
	}))
	chain := rulestest.Must(roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster, second))
	for epoch, want := range map[uint64]int{9: 5, 10: 6} {
		now := func() clock.Time { return clock.Time{Wall: w.Genesis.StartOf(epoch)} }
		n := &node{home: &home.Home{Genesis: w.Genesis}, driver: &driver{surroundings: surroundings{now: now}, machine: machineWithChain{chain: chain}}}
		n.driver.standing.Store(&peer.Standing{})
		if members, peers := n.drawMembers(); len(members) != want || peers != want {
			t.Errorf("in epoch %d it asks %d of %d", epoch, len(members), peers)
		}
	}
}

// A member is put back from a copy of the rosters that was made before it joined. Until it is current it cannot know that it has no place.
func TestANodeWithOldRostersDiscardsNoMail(t *testing.T) {
	w := rulestest.Must(founding.New(rand.Reader, genesisFromNow(), roster.DefaultSizes(5, 0, 0), 5, nil))
	keys := []*sig.PrivateKey{rulestest.Must(sig.Generate(rand.Reader))}
	now := clock.Time{Wall: w.Genesis.StartOf(20), Mono: time.Minute}
	for standing, want := range map[peer.Standing]error{
		{}:         peer.ErrNoEpoch,
		{Epoch: 9}: peer.ErrNoEpoch,
		{Epoch: 20, HeardUntil: time.Hour, CurrentUntil: time.Hour}: nil,
	} {
		m := joined{first: w.Roster, second: w.Roster, standing: standing}
		if _, err := (applicant{m, w.Genesis, keys}).Observe(now, "", nil); !errors.Is(err, want) {
			t.Errorf("standing at %+v: %v", standing, err)
		}
	}
}

func genesisFromNow() *genesis.Genesis {
	params := genesis.Defaults()
	params.Start = time.Now().Truncate(time.Second)
	return params
}

// A node that changes its role opens its folder again, as at a start. A hangup then would end this whole process.
func TestAHangupDoesNotEndANodeThatIsOpeningItsFolder(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	tr.startWith(0, Options{Disk: func(dir string) wal.FS {
		if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
			t.Error(err)
		}
		time.Sleep(100 * time.Millisecond)
		return wal.OS(dir)
	}})
	tr.until("the API", func() bool { _, err := tr.client(0).Roster(t.Context(), 1); return err == nil })
}

func TestAFollowerGoesOnWhileJoinHasItsPort(t *testing.T) {
	dir, params := t.TempDir(), genesis.Defaults()
	params.Start = time.Now()
	w := rulestest.Must(founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil))
	chain := rulestest.Must(roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster))
	held := rulestest.Must(net.Listen("tcp", "127.251.2.1:0")) // No other test takes a port of this address.
	defer held.Close()
	config := home.Config{Listen: held.Addr().String(), API: home.DefaultAPI}
	if err := errors.Join(home.WriteKey(dir, w.Keys[0]), home.WriteConfig(dir, config)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		n := &node{home: &home.Home{Dir: dir}, log: slog.New(slog.DiscardHandler), driver: &driver{surroundings: surroundings{now: newClock(0)}, machine: machineWithChain{chain: chain}}}
		var ctx context.Context
		ctx, n.stop = context.WithCancelCause(t.Context())
		defer n.stop(nil)
		go n.watchForJoin(ctx)
		if time.Sleep(time.Minute); ctx.Err() != nil {
			t.Fatal("it has started again, though it cannot listen")
		}
		held.Close()
		if time.Sleep(time.Minute); !errors.Is(context.Cause(ctx), errStartAgain) {
			t.Error("the port is free, and it is still a follower")
		}
	})
}
