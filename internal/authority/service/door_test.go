package service

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// flood opens more connections than the door has room for, from an address, and says the same on each.
// It returns once the authority has accepted them all.
func flood(t *testing.T, h *hall, from, words string) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	for range maxConnections + 100 {
		c, err := dialer.Dial("tcp", h.contacts[0].Address)
		check(t, err)
		t.Cleanup(func() { c.Close() })
		io.WriteString(c, words)
	}
	h.await("the end of the flood", func() bool { return h.status(0).Version > 0 })
}

// However far away a peer is, a whole flood may come between its handshake and its check-in.
func TestAFloodClosesItsOwnConnections(t *testing.T) {
	for _, tc := range []struct {
		name, words string
		from        []string
	}{
		{"a silent one from the peer's address", "", []string{"127.0.0.1"}},
		// A door may hash the flood's network with the peer's, once in 128 times.
		{"one that speaks, from another network", "\x16", []string{"127.0.1.1", "127.0.2.1", "127.0.3.1", "127.0.4.1"}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			var err error
			for _, from := range tc.from {
				h := newHall(t, 1, 1, time.Minute)
				stop := h.start(0)
				c, failure := tls.Dial("tcp", h.contacts[0].Address, remote.TLS(h.peers[0]))
				check(t, failure)
				defer c.Close()
				flood(t, h, from, tc.words)
				request, _ := http.NewRequest(http.MethodPost, "https://a"+remote.HelloPath, strings.NewReader("{}"))
				if err = request.Write(c); err == nil {
					_, err = io.ReadFull(c, make([]byte, len("HTTP/1.1 200")))
				}
				if stop(); err == nil {
					return
				}
			}
			t.Errorf("the peer could not check in: %v", err)
		})
	}
}

// halfAway returns a knock at a door that is full, and a function that lets twice the absence pass, in which three peers
// of six check in. That returns how many the authority then votes to drop. So many of the peers are running.
func halfAway(t *testing.T, running roster.ID) (knock func(), absentAfter func(meanwhile func()) int) {
	h := newHall(t, 1, 1, time.Minute)
	h.adjust = func(c *Config) { c.Absence.Duration = minAbsenceEpochs * h.genesis.Epoch }
	h.offline(func(d *roster.Draft) {
		for id := range roster.ID(6) {
			port := listen(t)
			if check(t, d.Move(id, port.Addr().String())); id >= running {
				port.Close()
			}
		}
	})
	h.configure(0)
	s, err := open(h.folder(0), slog.New(slog.DiscardHandler))
	check(t, err)
	s.door, s.session = newDoor(listen(t), s.key, 1), nil
	knock = func() {
		c, err := net.Dial("tcp", s.door.Addr().String())
		check(t, err)
		defer c.Close()
		_, err = s.door.Accept()
		check(t, err)
	}
	knock()
	now := time.Now()
	return knock, func(meanwhile func()) int {
		for end := now.Add(2 * s.config.Absence.Duration); now.Before(end); now = now.Add(s.poll) {
			for _, near := range h.peers[:3] {
				s.checkIn(near.Public(), remote.Hello{Searched: true})
			}
			meanwhile()
			check(t, s.step(now))
			check(t, s.callRoll(t.Context()))
		}
		check(t, ConfirmGone(s.Dir)) // Half are too many to drop without that. It shortens nobody's time.
		check(t, s.takeGone())
		ballot, err := s.ballot(now)
		check(t, err)
		return len(ballot.Absent)
	}
}

// Three peers of six get through a flood that closes the others' connections. Then the flood ends, and those stay away.
func TestNobodyIsAbsentWhileTheDoorClosesConnections(t *testing.T) {
	knock, absentAfter := halfAway(t, 6)
	if absent := absentAfter(knock); absent != 0 {
		t.Errorf("in a flood, it votes to drop %d of 6", absent)
	}
	if absent := absentAfter(func() {}); absent != 3 {
		t.Errorf("after the flood, it votes to drop %d of the 3 that stay away", absent)
	}
}

// Half of the peers have gone for good, and the door closes nobody's connections but the stranger's own.
func TestAStrangerCannotPutOffTheRecoveryFromAnExodus(t *testing.T) {
	knock, absentAfter := halfAway(t, 3)
	if absent := absentAfter(knock); absent != 3 {
		t.Errorf("it votes to drop %d of the 3 that have gone", absent)
	}
}
