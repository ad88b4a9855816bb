package registry_test

import (
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestScreen(t *testing.T) {
	w := authoritytest.New(t, 4, 5)
	now, applicant := w.Genesis.Start, authoritytest.Card("applicant")
	join := func(giver int, invitation string) change.Change {
		return w.Invite(giver, invitation).Apply(w.Network, applicant)
	}
	returning := func(name string) change.Change {
		c := authoritytest.Card(name)
		return change.Change{Kind: change.Return, Key: c.Key, Card: &c}
	}
	gone := func(kind change.Kind, name string) change.Change {
		address := map[change.Kind]string{change.Drop: authoritytest.Card(name).Address}[kind]
		return change.Change{Kind: kind, Key: authoritytest.Card(name).Key, Address: address}
	}
	stolen, thief := join(0, "a"), authoritytest.Card("thief")
	stolen.Key, stolen.Card = thief.Key, &thief

	r := registry.New(2)
	r.Follow(w.Base, now)
	r.Record(4, change.Events([]change.Change{gone(change.Rekey, "rekeyed")}))
	r.Record(2, change.Events([]change.Change{join(1, "used"), gone(change.Drop, "dropped"), gone(change.Drop, "rekeyed"), gone(change.Expel, "expelled")}))
	r.Hold(join(1, "waiting"), now)

	for _, tc := range []struct {
		name    string
		request change.Change
		refusal string
	}{
		{"a fresh invitation", join(0, "a"), ""},
		{"a used one", join(1, "used"), "has been used"},
		{"one over its giver's quota", join(1, "third"), "used up its 2"},
		{"one that holds the last place", join(1, "waiting"), ""},
		{"one seen in another's application", stolen, "is false"},
		{"an old one", change.Invite(w.Network, w.Authorities[0], [32]byte{}, now.Add(-time.Second), false).Apply(w.Network, applicant), "expired"},
		{"a stranger's", change.Invite(w.Network, authoritytest.Key("stranger"), [32]byte{}, now, false).Apply(w.Network, applicant), "not from one of"},
		{"none", change.Change{Kind: change.Join, Key: applicant.Key, Card: &applicant}, "takes an invitation"},
		{"a dropped peer", returning("dropped"), ""},
		{"an expelled one", returning("expelled"), "only a peer that was dropped"},
		{"the old key of one that came back", returning("rekeyed"), "only a peer that was dropped"},
		{"a stranger leaving", gone(change.Leave, "stranger"), "is not on roster"},
		{"a peer making itself an authority", change.Change{Kind: change.AddAuthority, Key: authoritytest.Card(0).Key}, "cannot ask"},
		{"a padded request", change.Change{Kind: change.Leave, Key: authoritytest.Card(0).Key, Card: &applicant}, "more than"},
	} {
		err := r.Screen(tc.request, now)
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%s: got %v, want %q", tc.name, err, tc.refusal)
		}
	}

	r.Hold(w.Invite(1, "waiting").Apply(w.Network, thief), now)
	if waiting := r.Waiting(now); len(waiting) != 1 {
		t.Errorf("one invitation holds %d requests", len(waiting))
	}
	if waiting := r.Waiting(now.Add(time.Hour)); len(waiting) != 0 || r.Screen(join(1, "third"), now) != nil {
		t.Errorf("a request that was not repeated keeps its place: %v", waiting)
	}
}

func TestAttendance(t *testing.T) {
	const absence = 72 * time.Hour
	for _, tc := range []struct {
		name    string
		present roster.ID // the first so many of 9 check in
		hours   int
		want    []roster.ID
	}{
		{"not yet absent", 7, 72, nil},
		{"absent", 7, 73, []roster.ID{7, 8}},
		{"nearly half are lost", 5, 73, []roster.ID{5, 6, 7, 8}},
		{"the liars and one more get through", 4, 1000, nil},
		{"only a third get through", 3, 1000, nil},
	} {
		var a registry.Attendance
		a.Follow(authoritytest.New(t, 1, 9).Roster)
		for range tc.hours {
			a.Advance(time.Hour, absence)
			for id := range tc.present {
				a.Hear(id)
			}
		}
		if got := a.Silent(absence); !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", tc.name, got, tc.want)
		}
	}
}

func TestAClockAheadForgetsNoSpentInvitation(t *testing.T) {
	w, r := authoritytest.New(t, 4, 5), registry.New(10)
	use := func(name string) change.Change { return w.Invite(0, "a").Apply(w.Network, authoritytest.Card(name)) }
	r.Record(2, change.Events([]change.Change{use("first")}))
	r.Follow(w.Base, w.Genesis.Start.AddDate(1, 0, 0))
	if r.Screen(use("second"), w.Genesis.Start) == nil {
		t.Error("once the clock is right, the invitation is good again")
	}
}

// Liars change 200 keys in each of 4,000 versions.
func TestOldKeysAreForgotten(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	r, dropped := registry.New(1), authoritytest.Card("dropped")
	r.Follow(authoritytest.New(t, 4, 5).Base, time.Time{})
	r.Record(2, []change.Event{{Peer: dropped.Key, Dropped: dropped.Address}})
	before, events := heap(), make([]change.Event, 200)
	for version := uint64(3); version < 4000; version++ {
		for i := range events {
			binary.BigEndian.PutUint64(events[i].Peer[:], version<<8|uint64(i))
		}
		r.Record(version, events)
	}
	if grown := heap() - before; grown > 20e6 || !r.Dropped(dropped.Key) {
		t.Errorf("it has grown by %d MB; a peer that was dropped before may return: %v", grown/1e6, r.Dropped(dropped.Key))
	}
}
