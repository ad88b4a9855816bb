package post_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

var message = &wire.Message_Tips{Tips: []byte("hello")}

func TestAFrameLeavesWhenItsMostUrgentMessageIsDue(t *testing.T) {
	w := counttest.New(t, 10)
	for _, hastes := range [][]post.Haste{{post.Now}, {post.Soon}, {post.Lazy}, {post.Lazy, post.Soon, post.Lazy}} {
		v := w.View(0)
		counttest.Flush(v.Office)
		for _, h := range hastes {
			v.Office.Send(1, wire.Encode(message), h)
		}
		waited, sent := post.Now, counttest.Flush(v.Office)
		for ; sent == nil && waited <= post.Lazy; sent = counttest.Flush(v.Office) {
			counttest.Pass(v.Kit, time.Millisecond)
			waited += post.Haste(time.Millisecond)
		}
		if waited != slices.Min(hastes) || len(sent) != len(hastes) {
			t.Errorf("%v: %d left after %v", hastes, len(sent), time.Duration(waited))
		}
	}
}

func TestOnlyAFreshEchoCountsAsHearing(t *testing.T) {
	const now = time.Minute
	for age, heard := range map[time.Duration]bool{0: true, post.SilenceLimit: true, post.SilenceLimit + time.Millisecond: false, -time.Second: false} {
		o := post.NewOffice()
		o.Advance(now)
		o.LinkUp(1)
		if o.Hear(1, &wire.Pulse{SentMs: 9, EchoMs: uint64((now - age).Milliseconds()) + 1}); o.Heard(1) != heard {
			t.Errorf("after the echo of a pulse sent %v ago, heard = %v", age, !heard)
		}
	}
}

func TestMeter(t *testing.T) {
	m := post.Meter[string]{PerSecond: 10}
	got := []bool{m.Allow(0, "a", 9), m.Allow(0, "a", 9), m.Allow(0, "a", 1), m.Allow(0, "b", 1), m.Allow(time.Second, "a", 1)}
	if want := []bool{true, true, false, true, true}; !slices.Equal(got, want) {
		t.Errorf("%v, want %v", got, want)
	}
}

// carry moves parcels until none is left, and returns who had one delivered. No hop may take one from any but its sender.
func carry(t *testing.T, views []*role.View, want post.Flow) (reached []roster.ID) {
	for queue := []roster.ID{want.Origin}; len(queue) > 0; queue = queue[1:] {
		v := views[queue[0]]
		v.Router.Drain(func(d post.Delivery) {
			if reached = append(reached, v.Self); d.Flow != want {
				t.Fatalf("%+v arrived as %+v", want, d.Flow)
			}
		})
		for _, s := range counttest.Flush(v.Office) {
			r, parcel := views[s.To].Router, s.Kind.(*wire.Message_Parcel).Parcel
			for _, from := range r.Roster.IDs() {
				if _, ok := r.Admit(from, parcel); ok != (from == v.Self) {
					t.Fatalf("%d sent %v to %d; from %d, admitted = %v", v.Self, parcel, s.To, from, ok)
				}
			}
			r.Carry(parcel, s.Encoded)
			queue = append(queue, s.To)
		}
	}
	return slices.Sorted(slices.Values(reached))
}

func TestAParcelHasOneWayToEachAddress(t *testing.T) {
	for hops := 1; hops <= 3; hops++ {
		w := counttest.New(t, 38, func(g *genesis.Genesis) { g.Hops, g.Links = hops, 1 })
		l := w.Layout
		var views []*role.View
		for _, id := range w.Roster.IDs() {
			views = append(views, w.View(id))
		}
		for _, origin := range views {
			for i := range l.Committees() * l.Lanes() {
				c, lane := i/l.Lanes(), i%l.Lanes()
				for to, want := range map[post.Address][]roster.ID{
					post.ToLane(c): {l.At(c, lane)},
					post.ToAll(c):  slices.Sorted(slices.Values(l.Members(c))),
					post.ToPeer(overlay.Place{Committee: c, Seat: 2}): {l.At(c, 2)},
				} {
					origin.Router.Send(to, message, post.Now, lane)
					if got := carry(t, views, post.Flow{Origin: origin.Self, Lane: lane}); !slices.Equal(got, want) {
						t.Fatalf("%d hops: from %d to %v on lane %d reached %v, want %v", hops, origin.Self, to, lane, got, want)
					}
				}
			}
		}
	}
}

func TestAFlowCanBeClosedOrUsedUp(t *testing.T) {
	r := counttest.New(t, 10).View(0).Router
	admit := func(mate, size int) bool {
		_, ok := r.Admit(r.Mates[mate], &wire.Parcel{Origin: uint32(r.Mates[mate]), Lane: uint32(r.Home.Seat), Message: make([]byte, size)})
		return ok
	}
	r.Close(post.Flow{Origin: r.Mates[0], Lane: r.Home.Seat})
	if got := []bool{admit(0, 1), admit(1, wire.MaxMessageBytes), admit(1, 1), admit(2, 1)}; !slices.Equal(got, []bool{false, true, false, true}) {
		t.Errorf("closed, large, after the large one, another's: %v", got)
	}
}

func TestADirectParcelIsOnlyItsOriginsAndOutlivesItsLane(t *testing.T) {
	w := counttest.New(t, 38)
	origin := w.View(0)
	c, lane := (origin.Router.Home.Committee+1)%w.Layout.Committees(), (origin.Router.Home.Seat+1)%w.Layout.Lanes()
	origin.Router.SendDirect(post.ToLane(c), message, post.Now, lane)
	sent := counttest.Flush(origin.Office)
	if len(sent) != 1 || sent[0].To != w.Layout.At(c, lane) {
		t.Fatalf("sent %v, want one parcel to the lane's end", sent)
	}
	parcel, end := sent[0].Kind.(*wire.Message_Parcel).Parcel, w.View(sent[0].To).Router
	end.Close(post.Flow{Origin: 0, Lane: lane})
	for _, id := range w.Roster.IDs() {
		if end.TakeDirect(id, parcel) != (id == 0) || id != end.Self && w.View(id).Router.TakeDirect(0, parcel) {
			t.Errorf("peer %d was mistaken for the origin or the end, or the origin was refused", id)
		}
	}
	if end.Drain(func(d post.Delivery) { end.Close(d.Flow) }); end.TakeDirect(0, parcel) {
		t.Error("a closed direct flow was taken")
	}
}

func TestSlowLinksAreNoSignOfOverloadWhileMostAreDown(t *testing.T) {
	const now, trip, links = time.Minute, 3 * time.Second, 4
	o := post.NewOffice()
	for at := time.Duration(0); at <= now; at += time.Second {
		o.Advance(at)
	}
	for id := range roster.ID(links) {
		o.LinkUp(id)
		for range 2 {
			o.Hear(id, &wire.Pulse{SentMs: 9, EchoMs: uint64((now - trip).Milliseconds()) + 1})
		}
	}
	if most, few := o.Lag(links+1), o.Lag(10*links); most != trip || few != 0 {
		t.Errorf("the lag is %v with most links up, and %v with few", most, few)
	}
}
