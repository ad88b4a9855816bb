package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// fake is a node in epoch 7 that lists $A and $B, and has saved its report of $A. No member answers about $C.
type fake struct {
	discards bool
	handler  http.Handler
	standing peer.Standing
	list     *list.List
	local    Local
	changed  chan struct{}
	roster   *roster.Roster
	accepted bool
	waited   time.Duration // by the last claim
	// meanwhile runs while a tally is awaited.
	meanwhile func()
	// The errors that the machine and the disk give.
	observeErr, diskErr, rosterErr error
}

var fingerprints = strings.NewReplacer("$A", strings.Repeat("aa", 16), "$B", strings.Repeat("bb", 16), "$C", strings.Repeat("cc", 16))

func stamped(b byte) evidence.Item {
	return evidence.Item("\x01" + strings.Repeat(string([]byte{b}), 16))
}

func newFake() *fake { return newFakeIn("no such folder") }

// newFakeIn keeps the allow list and the senders in dir.
func newFakeIn(dir string) *fake {
	allowed, _ := allow.Open(filepath.Join(dir, allow.FileName), slog.New(slog.DiscardHandler))
	senders, _ := known.Open(filepath.Join(dir, known.FileName))
	f := &fake{
		local:    Local{Past: remember.New(dir, remember.DefaultBudgetBytes), Mail: &judge.Judge{Allowed: allowed, Senders: senders, Copies: copies.New(filepath.Join(dir, "copies")), History: history.New(filepath.Join(dir, "scored"))}},
		standing: peer.Standing{Epoch: 7, HeardUntil: time.Hour, CurrentUntil: time.Hour},
		list:     list.New(), changed: make(chan struct{}),
	}
	f.list.Add(list.Entry{Item: stamped(0xaa), Count: 9, CountedIn: 6}, list.Entry{Item: stamped(0xbb), Count: 4, CountedIn: 7})
	f.handler = New(genesis.Defaults(), f, f.local)
	return f
}

// call takes "METHOD target body".
func (f *fake) call(request string) *httptest.ResponseRecorder {
	parts := append(strings.SplitN(fingerprints.Replace(request), " ", 3), "")
	w := httptest.NewRecorder()
	f.handler.ServeHTTP(w, httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])))
	return w
}

func (f *fake) Standing() (peer.Standing, clock.Time) {
	return f.standing, clock.Time{Mono: time.Minute}
}
func (f *fake) Policy() *genesis.Policy                 { return &genesis.Policy{Schemes: []string{"stamp", "claim"}} }
func (f *fake) Links() (map[roster.ID]int, int)         { return nil, 0 }
func (f *fake) List() *list.List                        { return f.list }
func (f *fake) Allowed([]byte) bool                     { return false }
func (f *fake) Changed() <-chan struct{}                { return f.changed }
func (f *fake) With(use func(clock.Time, peer.Machine)) { use(clock.Time{}, machine{f: f}) }
func (f *fake) Counters() map[string]uint64             { return map[string]uint64{"ticks": 12} }
func (f *fake) Load() []client.Sample                   { return []client.Sample{{UptimeSeconds: 5}} }

// AwaitDurable knows of a sync only if an observation was accepted.
func (f *fake) AwaitDurable(_ context.Context, mark peer.Mark) error {
	if mark > 0 && !f.accepted {
		return errors.New("waiting for a sync that nobody asked for")
	}
	return f.diskErr
}

func (f *fake) Syncing() time.Duration { return 0 }
func (f *fake) KeepRosters() error     { return f.diskErr }

func (f *fake) Tally(_ context.Context, item evidence.Item, epoch uint64) (peer.Tally, error) {
	if epoch != 7 {
		return peer.Tally{}, peer.ErrEpochGone
	}
	if item == stamped(0xcc) {
		return peer.Tally{Epoch: epoch, Committee: []roster.ID{1}}, nil
	}
	if f.meanwhile != nil {
		f.meanwhile()
	}
	return peer.Tally{
		Epoch: epoch, Committee: []roster.ID{1}, Count: 1, Majority: item == stamped(0xaa),
		RosterVersion: 2, Tallies: []peer.SignedTally{{Member: 1, Count: 1, Signature: []byte{0xf0}}},
		Reports: []evidence.Report{{Holder: 3, Evidence: []byte("ok")}},
	}, nil
}

type machine struct {
	peer.Machine
	f *fake
}

func (m machine) Appended() peer.Mark            { return 1 }
func (m machine) Durable() (peer.Mark, error)    { return 1, m.f.diskErr }
func (m machine) AddRoster(*roster.Roster) error { return m.f.rosterErr }

func (m machine) Roster(version uint64) *roster.Roster {
	if version == 0 && m.f.roster == nil {
		return &roster.Roster{}
	}
	return m.f.roster
}

func (m machine) Status(clock.Time) peer.Status {
	return peer.Status{
		Listed: m.f.list.Len(), Self: 3, Neighbours: []roster.ID{1, 2}, Linked: 2, Sizes: roster.DefaultSizes(5, 0, 0),
		Queues: []flow.Queue{{Name: "reports", Waiting: 2, Bytes: 300, Dropped: 4}}, Counters: map[string]uint64{"bans": 1},
	}
}

func (m machine) Observe(_ clock.Time, item evidence.Item, proof []byte) (uint64, error) {
	if item.Scheme() == evidence.Stamp && string(proof) != "ok" {
		return 0, errors.New("forged")
	}
	m.f.accepted = true
	if m.f.discards {
		return 0, nil
	}
	return 7, m.f.observeErr
}

func (machine) Screen(clock.Time, []evidence.Item, int) error { return nil }

func (m machine) HasRoom(clock.Time, []evidence.Item) bool { return true }

func (m machine) Expect(clock.Time, []evidence.Report) {}

func (m machine) SureOfClock(clock.Time) bool { return true }

func (m machine) Hasten(evidence.Item) {}

func (m machine) ObserveLate(now clock.Time, item evidence.Item, proof []byte, waited time.Duration) (uint64, error) {
	m.f.waited = waited
	return m.Observe(now, item, proof)
}

func (m machine) Certificate(item evidence.Item) (peer.Certificate, bool) {
	entry, listed := m.f.list.Lookup(item)
	return peer.Certificate{Entry: entry, Jury: &rules.Jury{}}, listed && item == stamped(0xaa)
}

func (m machine) Report(item evidence.Item, epoch uint64) (peer.Report, bool) {
	return peer.Report{
		Report: evidence.Report{Item: item, Holder: 3, Evidence: []byte("ok")},
		State:  peer.Saved, Epoch: epoch, Committee: []roster.ID{1},
		Receipt: &rules.Receipt{
			Inclusion:  rules.Inclusion{Digests: [][32]byte{{0xd1}}, Leaves: 1},
			Signatures: []rules.Signature{{Member: 1, Bytes: []byte{0xf0}}},
		},
	}, item == stamped(0xaa) && epoch == 7
}

func (machine) Head([32]byte) (rules.Update, bool) { return rules.Update{}, false }
