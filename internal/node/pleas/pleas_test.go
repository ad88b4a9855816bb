package pleas

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// member is a folder, and the node that runs in it.
type member struct {
	*Store
	*rulestest.Network
	t     *testing.T
	chain *roster.Chain
	dir   string
	id    roster.ID
	stale error
	alone bool
}

func (m *member) Signer() (clearing.Signer, bool) { return clearing.Signer{Member: m.id}, true }
func (m *member) Spread(*clearing.Plea) bool      { return !m.alone }
func (m *member) Current() (time.Time, error)     { return rulestest.Start, m.stale }

func newMember(t *testing.T, peers int) *member {
	m := &member{t: t, Network: rulestest.New(peers), dir: t.TempDir()}
	m.chain = rulestest.Must(roster.NewChain(m.Genesis, m.Version.Network, m.Roster))
	m.must(home.WriteKey(m.dir, m.Key(0)))
	m.start()
	return m
}

func (m *member) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *member) voices() *clearing.Voices {
	return clearing.NewVoices(m.Genesis, m.chain.Clone(), m.chain.Latest())
}

func (m *member) start() {
	m.Store = Open(m.dir, m.Version.Network, clearing.NewBook(m.voices(), rulestest.Start), m, slog.New(slog.DiscardHandler))
}

func (m *member) next(changes ...func(*roster.Draft)) {
	m.must(m.chain.Add(rulestest.Must(m.Founded.Next(m.chain.Latest(), m.chain.Latest().FromEpoch+10, changes...))))
	m.book.SetVoices(m.voices())
}

func (m *member) ask(name byte) error {
	return m.Ask(rulestest.Must(clearing.NewChange([][]byte{bytes.Repeat([]byte{name}, 20)}, "", rulestest.Start, time.Hour, false)))
}

// offers checks what the network is told that this member asks for.
func (m *member) offers(want string) {
	m.t.Helper()
	got := ""
	for _, r := range m.book.Plea(clearing.Signer{Member: m.id}).Standing(rulestest.Start) {
		got += r.Keys[0][:1]
	}
	if got != want {
		m.t.Fatalf("member %d asks for %q, not %q", m.id, got, want)
	}
}

func TestAnAcknowledgedRequestOutlastsACrashAndAWipe(t *testing.T) {
	m := newMember(t, 4)
	m.must(errors.Join(m.ask('a'), os.RemoveAll(home.DataDir(m.dir))))
	m.start()
	m.offers("a")
}

func TestALossIsNotForgottenUntilTheNodeHasCaughtUp(t *testing.T) {
	m := newMember(t, 4)
	m.Intact(true)
	for _, m.stale = range []error{errors.New("catching up"), nil} {
		_ = m.noteComplete() // What it has done shows at the next start.
		if m.start(); m.Intact(false) != (m.stale == nil) {
			t.Errorf("after a run that ended with %v, it is incomplete: %v", m.stale, m.incomplete)
		}
	}
}

func TestAnOldOrDamagedFileGivesWayToTheNetworksPlea(t *testing.T) {
	m := newMember(t, 4)
	m.must(m.ask('a'))
	old := m.Own().Bytes()
	m.must(m.ask('b'))
	spread := m.Own()
	for _, file := range [][]byte{old, old[:len(old)-1], nil} {
		m.must(os.WriteFile(filepath.Join(m.dir, FileName), file, 0o600))
		m.start()
		if m.stale = errors.New("catching up"); !errors.Is(m.ask('x'), ErrStale) {
			t.Fatal("it signs before it has caught up")
		}
		m.stale = nil
		m.must(errors.Join(m.book.Put(spread), m.renew()))
		m.start()
		m.must(m.ask('c'))
		m.offers("abc")
	}
}

func TestARequestThatCannotBeSavedIsRefusedAndNotSpread(t *testing.T) {
	m := newMember(t, 4)
	m.must(os.Mkdir(filepath.Join(m.dir, FileName), 0o700))
	if err := m.ask('a'); !errors.Is(err, ErrDisk) {
		t.Error(err)
	}
	m.offers("")
}

func TestOthersPleasCountUntilTheyHaveNoVoiceAndAreKeptForTheirReturn(t *testing.T) {
	m, other := newMember(t, 5), clearing.Signer{Member: 1}
	key := make([]byte, 20)
	request := rulestest.Must(clearing.NewChange([][]byte{key}, "", rulestest.Start, time.Hour, false))
	m.must(m.Submit(rulestest.Must(clearing.Author{Network: m.network, Signer: other, Key: m.Key(1), Roster: 1}.Revise(nil, rulestest.Start, request)).Bytes()))
	m.must(os.WriteFile(filepath.Join(m.copiesDir(), "member-2.v1"), []byte("rot"), 0o600))
	if m.start(); m.book.Account(string(key)).Asking.Members != 1 {
		t.Fatal("it is lost")
	}
	m.next(func(d *roster.Draft) { _ = d.Leave(1) })
	m.next()
	m.must(m.saveCopies())
	if left, err := os.ReadDir(m.copiesDir()); len(left) != 1 || err != nil {
		t.Errorf("%v are left (%v)", left, err)
	}
	if m.start(); len(m.book.Account(string(key)).Askers) > 0 {
		t.Error("it still counts")
	}
	var back roster.ID
	m.next(func(d *roster.Draft) {
		back = d.Join(m.Key(1).Public(), m.network.VoteKey(m.Key(1)), "back.invalid:7400")
	})
	if m.book.Former(back) == nil {
		t.Error("it cannot be handed back")
	}
}

func TestAPleaThatFewOthersHaveIsNotConfirmed(t *testing.T) {
	m := newMember(t, 4)
	m.alone = true
	other := rulestest.Must(clearing.Author{Network: m.network, Signer: clearing.Signer{Member: 1}, Key: m.Key(1), Roster: 1}.Revise(nil, rulestest.Start))
	for _, err := range []error{m.ask('a'), m.Submit(other.Bytes())} {
		if !errors.Is(err, ErrNotSpread) {
			t.Errorf("the client is told %v", err)
		}
	}
	m.offers("a")
}

func TestRequestsFollowAMemberThatIsRekeyedWhileItIsAway(t *testing.T) {
	m, fresh := newMember(t, 5), sig.FromSeed([32]byte{1})
	m.must(errors.Join(m.ask('a'), home.WriteKey(m.dir, fresh)))
	m.next(func(d *roster.Draft) { _ = d.Rekey(0, fresh.Public(), m.network.VoteKey(fresh)) })
	m.next(func(d *roster.Draft) { _ = d.Leave(0) })
	m.next(func(d *roster.Draft) { m.id = d.Join(fresh.Public(), m.network.VoteKey(fresh), "back.invalid:7400") })
	m.start()
	m.must(m.renew())
	m.offers("a")
}

func TestRequestsFollowTheirMemberToANewKeyAndANewID(t *testing.T) {
	m, fresh := newMember(t, 5), sig.FromSeed([32]byte{1})
	m.must(errors.Join(m.ask('a'), home.WriteKey(m.dir, fresh), os.Remove(home.KeyPath(m.dir, m.Key(0).Public()))))
	m.next(func(d *roster.Draft) { _ = d.Rekey(0, fresh.Public(), m.network.VoteKey(fresh)) })
	m.must(m.renew())
	for range roster.Kept {
		m.next()
	}
	m.offers("a")
	m.next(func(d *roster.Draft) { _ = d.Leave(0) })
	m.next(func(d *roster.Draft) { m.id = d.Join(fresh.Public(), m.network.VoteKey(fresh), "back.invalid:7400") })
	m.start()
	m.must(m.renew())
	m.offers("a")
}

func TestAClonedMachineDoesNotAskWhatItsOriginalDid(t *testing.T) {
	m := newMember(t, 4)
	m.must(errors.Join(m.ask('a'), home.WriteKey(m.dir, m.Key(1))))
	m.id = 1
	m.start()
	m.must(errors.Join(m.renew(), m.ask('b')))
	m.offers("b")
}

func TestInALargeNetworkAMemberSpeaksWheneverItIsDrawn(t *testing.T) {
	m, seen := newMember(t, 3000), map[bool]int{}
	m.must(m.ask('a'))
	for range 20 {
		m.next()
		m.must(m.renew())
		drawn := m.voices().Hears(clearing.Signer{})
		m.offers(map[bool]string{true: "a"}[drawn])
		seen[drawn]++
	}
	if len(seen) != 2 {
		t.Errorf("drawn: %v", seen)
	}
}

func TestARestartDoesNotHideAReboot(t *testing.T) {
	m := newMember(t, 4)
	m.Rebooted(true)
	if m.start(); !m.Rebooted(false) {
		t.Fatal("the reboot is forgotten")
	}
	m.must(m.noteComplete())
	if m.start(); m.Rebooted(false) {
		t.Error("the doubt outlasts catching up")
	}
}

func TestAStrayFolderIsNoDamagedPlea(t *testing.T) {
	m := newMember(t, 5)
	m.must(os.MkdirAll(filepath.Join(m.copiesDir(), ".rsync-partial", "more"), 0o700))
	if m.start(); m.incomplete {
		t.Error("it takes itself to have lost a plea")
	}
}
