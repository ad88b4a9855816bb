package link

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func TestAMemberGivesItsNoteThoughGuestsHoldEveryPlace(t *testing.T) {
	member, err := Listen(Config{Address: "127.0.0.1:0"})
	must(t, err)
	defer member.Close()
	member.SetIdentity(1, keyOf(1))
	member.SetNeighbours(nil)
	member.Poll(func(Event) {})
	for i := range MaxGuests {
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), followerGreeting)
		member.guests.seat(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), filesGreeting)
	}
	began := time.Now().Truncate(time.Second)
	member.ownNote(began.Add(-time.Minute))
	note, err := FetchNote(t.Context(), member.Addr().String())
	must(t, err)
	if _, signed := note.Says(); signed.Before(began) || !bytes.Equal(note, NewNote(member.network, keyOf(1), 1, signed)) {
		t.Errorf("its note is %x, of %v", note, signed)
	}
}
