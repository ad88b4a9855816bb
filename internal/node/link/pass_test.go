package link

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestOnlyAPeersOwnPassGetsPastAFullHouse(t *testing.T) {
	member, err := Listen(Config{
		Address:  "127.0.0.1:0",
		Files:    func(w io.Writer) error { _, err := w.Write([]byte{1}); return err },
		Past:     func(query []byte) ([]byte, error) { return query, nil },
		Enrolled: func(id roster.ID, key sig.PublicKey) bool { return id == 2 && key == keyOf(2).Public() },
	})
	must(t, err)
	defer member.Close()
	member.SetIdentity(1, keyOf(1))
	member.SetNeighbours(nil)
	member.Poll(func(Event) {}) // It accepts from now on.
	served := func(self, to roster.ID) bool {
		asker, err := Listen(Config{})
		must(t, err)
		defer asker.Close()
		asker.SetIdentity(self, keyOf(self))
		_, noPage := asker.FetchPast(t.Context(), to, member.Addr().String(), keyOf(1).Public(), make([]byte, queryBytes))
		noFiles := asker.FetchFilesAsPeer(t.Context(), to, member.Addr().String(), func(from io.Reader) error {
			_, err := io.ReadFull(from, make([]byte, 1))
			return err
		})
		if (noPage == nil) != (noFiles == nil) {
			t.Errorf("for a page of past listings peer %d gets %v, and for the files %v", self, noPage, noFiles)
		}
		return noFiles == nil
	}
	if !served(3, 1) {
		t.Error("one whose pass is refused is not served as a guest")
	}
	for i := range MaxGuests {
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), followerGreeting)
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), filesGreeting)
	}
	if peer, stranger, misdirected := served(2, 1), served(3, 1), served(2, 4); !peer || stranger || misdirected {
		t.Errorf("served a peer: %v; a stranger: %v; a pass for another member: %v", peer, stranger, misdirected)
	}
}

// Each liar asks for the files with its pass, and is slow to read them. An honest peer's mail waits for the page.
func TestLyingMembersKeepNoPeerFromPastListings(t *testing.T) {
	done := make(chan struct{})
	member, err := Listen(Config{
		Address:  "127.0.0.1:0",
		Files:    func(w io.Writer) error { _, err := w.Write([]byte{1}); <-done; return err },
		Past:     func(query []byte) ([]byte, error) { return query, nil },
		Enrolled: func(id roster.ID, key sig.PublicKey) bool { return key == keyOf(id).Public() },
	})
	must(t, err)
	defer member.Close()
	defer close(done)
	member.SetIdentity(1, keyOf(1))
	member.SetNeighbours(nil)
	member.Poll(func(Event) {})
	honest, err := Listen(Config{})
	must(t, err)
	defer honest.Close()
	honest.SetIdentity(2, keyOf(2))
	for i := range MaxGuests {
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), followerGreeting)
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), filesGreeting)
	}
	for liar := roster.ID(3); len(member.passes.places) < cap(member.passes.places); liar++ {
		conn, err := net.Dial("tcp", member.Addr().String())
		must(t, err)
		defer conn.Close()
		_, err = conn.Write(binary.BigEndian.AppendUint32(signedGreeting(passGreeting, passDomain, member.network, keyOf(liar), 1, time.Now()), uint32(liar)))
		must(t, err)
		_, _ = conn.Read(make([]byte, 1)) // It has a place, or was too slow for the lobby.
	}
	if _, err := honest.FetchPast(t.Context(), 1, member.Addr().String(), keyOf(1).Public(), make([]byte, queryBytes)); err != nil {
		t.Errorf("an honest peer gets no page: %v", err)
	}
}

// Five times as many liars as there are desks ask again whenever they have given way. The honest peer needs a second for each page.
func TestLiarsWhoAskForPagesKeepNoPeerFromThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d desks
		leave, ousted := map[roster.ID]func(){}, map[roster.ID]bool{}
		ask := func(id roster.ID) {
			if ousted[id] {
				leave[id]()
			}
			if leave[id] == nil || ousted[id] {
				ousted[id], leave[id] = false, d.take(id, func() { ousted[id] = true })
			}
		}
		crowd := func(span time.Duration) {
			for range span / (100 * time.Millisecond) {
				for liar := range roster.ID(5 * MaxGuests) {
					ask(1 + liar)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		for page := range 10 {
			crowd(15 * time.Second)
			ask(0)
			if crowd(time.Second); leave[0] == nil || ousted[0] {
				t.Fatalf("it does not get page %d", page)
			}
			leave[0]()
			delete(leave, 0)
		}
	})
}
