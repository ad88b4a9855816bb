package service

import (
	"io"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	peerlink "tallyfold.org/tallyfold/internal/node/link"
)

const shortAbsence = 8 * time.Minute

// hallWithPorts starts a lone authority, whose members answer at their ports with what note returns.
func hallWithPorts(t *testing.T, note func(*hall, roster.ID) peerlink.Note) *hall {
	h := newHall(t, 1, 1, time.Minute)
	h.adjust = func(c *Config) { c.Absence.Duration = shortAbsence }
	h.offline(func(d *roster.Draft) {
		for id := range roster.ID(len(h.peers)) {
			port := listen(t)
			check(t, d.Move(id, port.Addr().String()))
			go func() {
				for c, err := port.Accept(); err == nil; c, err = port.Accept() {
					io.ReadFull(c, make([]byte, 4))
					c.Write(note(h, id))
					c.Close()
				}
			}()
		}
	})
	h.start(0)
	return h
}

// Only members 0 to 2 reach the authority. 3 and 4 are running. 5 has gone, and a liar answers in its place.
func TestMembersThatOthersCanReachAreNotDropped(t *testing.T) {
	for name, lie := range map[string]func(*hall) peerlink.Note{
		"nothing":         func(*hall) peerlink.Note { return nil },
		"an old note":     func(h *hall) peerlink.Note { return peerlink.NewNote(h.net, h.peers[5], 5, h.genesis.Start) },
		"a forged note":   func(h *hall) peerlink.Note { return peerlink.NewNote(h.net, h.peers[0], 5, time.Now()) },
		"the liar's note": func(h *hall) peerlink.Note { return peerlink.NewNote(h.net, h.peers[0], 0, time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T) {
				h := hallWithPorts(t, func(h *hall, id roster.ID) peerlink.Note {
					if id == 5 {
						return lie(h)
					}
					return peerlink.NewNote(h.net, h.peers[id], id, time.Now())
				})
				h.checkIn(1, h.peers[2])
				for end := time.Now().Add(3 * shortAbsence); time.Now().Before(end); time.Sleep(h.genesis.Epoch) {
					for _, liar := range h.peers[:2] {
						h.hello(0, liar, remote.Hello{Searched: true, Notes: []peerlink.Note{lie(h)}})
					}
				}
				if left := h.latest(0).IDs(); !slices.Equal(left, []roster.ID{0, 1, 2, 3, 4}) {
					t.Errorf("the roster has %v, and only 5 has gone", left)
				}
			})
		})
	}
}

// Whoever makes the cut lets member 2 say hello, but never report on its search. The liars carry the note of 3 alone.
func TestLiarsCannotKeepAbsenceGoingWithoutAnHonestSearch(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := hallWithPorts(t, func(*hall, roster.ID) peerlink.Note { return nil })
		for end := time.Now().Add(3 * shortAbsence); time.Now().Before(end); time.Sleep(h.genesis.Epoch / 2) {
			h.hello(0, h.peers[2], remote.Hello{})
			for _, liar := range h.peers[:2] {
				h.hello(0, liar, remote.Hello{Searched: true, Notes: []peerlink.Note{peerlink.NewNote(h.net, h.peers[3], 3, time.Now())}})
			}
		}
		if left := h.latest(0).IDs(); len(left) < len(h.peers) || !h.status(0).CutOff {
			t.Errorf("the roster has %v, and the status is %+v", left, h.status(0))
		}
	})
}

func TestAHelloHasRoomForAWholeSearch(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	notes := slices.Repeat([]peerlink.Note{peerlink.NewNote(h.net, h.peers[0], 0, time.Now())}, remote.MaxSought)
	if size := len(encode(remote.Hello{Searched: true, Notes: notes})); size > maxHello {
		t.Errorf("it takes %d bytes, of %d", size, maxHello)
	}
}
