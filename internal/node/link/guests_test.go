package link

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func (b *bed) follow(member *node) *node {
	mesh, err := Listen(Config{})
	must(b, err)
	b.Cleanup(func() { mesh.Close() })
	n := &node{Mesh: mesh, up: map[roster.ID]bool{}, frames: map[roster.ID][]string{}}
	b.nodes = append(b.nodes, n)
	return n.knows(member.entry())
}

// Followers ask without pause, and the member answers every request at length.
func TestGreedyFollowersGetOneBudgetAndLeaveLinksAlone(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, two := b.pair()
	var followers []*node
	for range maxGuestsPerAddress + 2 {
		followers = append(followers, b.follow(one))
	}
	answer, answered, began := make([]byte, 32<<10), 0, time.Now()
	greeted := map[roster.ID]bool{}
	b.until("two seconds' worth of answers", func() bool {
		for _, f := range followers {
			f.Send(one.id, []byte("more"))
		}
		for id, up := range one.up {
			if up && id >= FirstGuest && !greeted[id] {
				one.Send(id, []byte("hello")) // As a peer's heartbeat would.
			}
			greeted[id] = up
		}
		for id, requests := range one.frames {
			for range requests {
				one.Send(id, answer)
				answered += len(answer)
			}
			one.frames[id] = nil
		}
		return answered > 2*guestBytesPerSecond
	})
	waiting := maxGuestsPerAddress * len(answer)
	if most := int(time.Since(began).Seconds()*guestBytesPerSecond) + one.guests.budget.Burst() + waiting; answered > most {
		t.Errorf("the member made %d bytes of answers, and its budget was %d", answered, most)
	}
	b.awaitDrops(one, errGuestsFull, 1)
	one.Send(two.id, []byte("hello"))
	b.until("a neighbour's frame", func() bool { return len(two.frames[one.id]) > 0 })
	if two.downs > 0 || one.Stats().Followers > maxGuestsPerAddress {
		t.Errorf("the neighbour's link fell %d times; the member has %+v", two.downs, one.Stats())
	}
}

func TestGuestsHaveOnlySoManyPlaces(t *testing.T) {
	for addresses, want := range map[int]int{1: maxGuestsPerAddress, 2 * MaxGuests: MaxGuests} {
		var gs guests
		for _, greeting := range []string{followerGreeting, pastGreeting} { // Followers leave room for their own fetches.
			seated := 0
			for i := range 2 * MaxGuests {
				if gs.seat(context.Background(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i % addresses)}), greeting) != nil {
					seated++
				}
			}
			if seated != want {
				t.Errorf("%s from %d addresses: %d were seated, want %d", greeting, addresses, seated, want)
			}
		}
	}
}

func TestAFollowersLinksDoNotEndTogether(t *testing.T) {
	gs := guests{visit: guestVisit}
	first, last := guestVisit, time.Duration(0)
	for range 100 {
		stay := gs.stay()
		first, last = min(first, stay), max(last, stay)
	}
	if last-first < time.Minute || last > guestVisit {
		t.Errorf("they end after %v to %v", first, last)
	}
}

func TestAFollowerTalksOnlyToTheMemberThatItMeant(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one, _ := b.pair()
	f := b.follow(one).knows(at(3, one.Addr().String()))
	b.awaitDrops(f, errStranger, 1)
}

func TestLinksSpeakTheNewestCommonProtocol(t *testing.T) {
	t.Parallel()
	const old, next = NewestProtocol, NewestProtocol + 1
	b := &bed{T: t}
	one, two, three := b.start(1), b.start(2), b.start(3)
	one.newest, two.newest = next, next
	one.knows(two.entry(), three.entry())
	two.knows(at(one.id))
	three.knows(one.entry())
	b.awaitLink(one, two)
	b.awaitLink(one, three)
	if got := one.Protocols(); got[2] != next || got[3] != old {
		t.Errorf("the links speak %v", got)
	}

	one.RequireProtocol(next)
	b.until("the old node to learn why it is refused", func() bool { return three.Protocols()[1] == next })
	b.awaitDrops(one, errProtocol, 1)
	if one.up[3] || two.downs > 0 {
		t.Errorf("the old link is up: %v; the new one fell %d times", one.up[3], two.downs)
	}
}

func TestAGuestThatFetchesFilesMustLeaveInTimeToo(t *testing.T) {
	t.Parallel()
	b := &bed{T: t}
	one := b.start(1).knows()
	one.guests.visit = 200 * time.Millisecond
	one.guests.files = func(w io.Writer) (err error) {
		for err == nil {
			_, err = w.Write(make([]byte, 1<<10))
		}
		return err
	}
	b.poll(one)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	FetchFiles(ctx, one.Addr().String(), func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err })
	if ctx.Err() != nil {
		t.Error("it still has its place")
	}
}

// Both a member and a follower learn why a program of the version before has no link with them.
func TestTheVersionBeforeTheOldestIsRefusedByName(t *testing.T) {
	t.Parallel()
	const former = OldestProtocol - 1
	b := &bed{T: t}
	one := b.start(1).knows(at(2))
	names := []string{protocolName(former, one.network.ID)}
	if b.intrude(one, 2, func(c *tls.Config) { c.NextProtos = names }).ConnectionState().HandshakeComplete {
		t.Error("the member shook hands")
	}
	b.until("the member to know why", func() bool { return one.Protocols()[2] == former })

	old, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer old.Close()
	go func() {
		for tcp, err := old.Accept(); err == nil; tcp, err = old.Accept() {
			io.ReadFull(tcp, make([]byte, len(followerGreeting)))
			c := tls.Server(tcp, &tls.Config{NextProtos: names, Certificates: []tls.Certificate{*selfSigned(keyOf(2).Std())}})
			c.Write(encode(signalHere, nil))
			defer tcp.Close()
		}
	}()
	f := b.follow(one).knows(at(2, old.Addr().String()))
	if b.until("the follower to know why", func() bool { return f.Protocols()[2] == former }); f.up[2] {
		t.Error("the follower has a link")
	}
}
