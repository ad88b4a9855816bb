package e2e

import (
	"errors"
	"net/netip"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/squatter"
)

// A stranger holds connections to every node, and one of them restarts.
func TestAStrangerCannotKeepANodeOut(t *testing.T) {
	t.Parallel()
	const victim = 0
	n := start(t, usualEpoch)
	address := func(i int) netip.AddrPort { return netip.MustParseAddrPort(n.node(i).Address) }
	shared := address(victim).Addr()
	siege := squatter.Siege{
		Connections: 400,
		From: func(i int) netip.Addr {
			if i%2 == 0 {
				return shared
			}
			return squatter.Crowd(i)
		},
		Opening: func(i int) []byte { return []byte("\x16\x03\x01")[:i%3] }, // nothing, or the start of TLS
	}
	n.each(n.Kill, victim)
	for i := range peers {
		lift, err := siege.Lay(address(i))
		n.must(err)
		t.Cleanup(lift)
	}
	// Its own port is the stranger's before its neighbours next dial.
	n.each(n.Pause, 1, 2, 3, 4, 5, 6)
	n.each(n.Restart, victim)
	n.eventually(func() error {
		_, err := n.client(victim).Status(t.Context())
		if refusal := new(client.Error); errors.As(err, &refusal) {
			return nil
		}
		return err
	})
	lift, err := siege.Lay(address(victim))
	n.must(err)
	t.Cleanup(lift)
	n.each(n.Resume, 1, 2, 3, 4, 5, 6)

	n.current(victim)
	m := newMessage("past the stranger")
	n.deliver(m, client.WaitSaved, victim, 1, 2, 3)
	n.awaitListed(victim, m, threshold)
}
