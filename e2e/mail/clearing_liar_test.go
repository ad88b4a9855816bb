//go:build mail

package mail

// This file is a member that lies about pleas. It writes its frames from docs/formats.md, not with the node's code.

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
)

const greeting, offering, wanting, giving = 1, 2, 3, 4

type pleaLiar struct {
	mesh    *link.Mesh
	network *sig.Network
	key     *sig.PrivateKey
	self    byte
	spam    []byte
	serial  uint64
	// replayed is what it gives for member 0's plea. given counts the pleas that it has been asked for.
	replayed atomic.Pointer[[]byte]
	given    atomic.Int64
}

// lieAboutPleas takes node i's place until the test ends. Ten times a second it asks anew to clear the spam, offers
// later pleas of everyone, and asks for all. Asked for another's, it gives a forged one, or an old one.
func (n network) lieAboutPleas(i int, spam []byte) *pleaLiar {
	must(n.t, n.Kill(i))
	mesh, err := link.Listen(link.Config{Address: n.settings(i).Listen, Network: n.Genesis().ID()})
	must(n.t, err)
	l := &pleaLiar{mesh: mesh, network: sig.NewNetwork(n.Genesis().ID()), key: n.Founded().Keys[i], self: byte(i), spam: spam, serial: 1 << 50}
	var others []link.Neighbour
	for _, m := range slices.Delete(n.Roster().Members(), i, i+1) {
		others = append(others, link.Neighbour{ID: m.ID, Keys: []sig.PublicKey{m.Key}, Addresses: []string{m.Address}})
	}
	mesh.SetIdentity(roster.ID(i), l.key)
	mesh.SetNeighbours(others)
	var lying sync.WaitGroup
	n.t.Cleanup(lying.Wait)
	lying.Go(func() {
		defer mesh.Close()
		for ; n.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			mesh.Poll(l.hear)
			l.serial++
			for _, other := range others {
				l.pester(other.ID)
			}
		}
	})
	return l
}

func (l *pleaLiar) pester(to roster.ID) {
	offers, wants := []byte{0, offering, 1}, []byte{0, wanting}
	for member := range byte(peers) {
		wants = append(wants, 0, member)
		if member == l.self || to%2 == 0 { // The others are told no lie, so they never stop listening.
			offers = append(binary.AppendUvarint(append(offers, 0, member, 1), l.serial), make([]byte, 16)...)
		}
	}
	for _, frame := range [][]byte{{0, greeting}, offers, wants, append([]byte{0, byte(l.serial % 8)}, rand.Text()...)} {
		l.mesh.Send(to, frame)
	}
}

func (l *pleaLiar) hear(e link.Event) {
	if len(e.Frame) < 2 || e.Frame[0] != 0 || e.Frame[1] != wanting {
		return
	}
	for signer := range slices.Chunk(e.Frame[2:], 2) {
		plea := l.plea(signer[1])
		if old := l.replayed.Load(); old != nil && signer[1] == 0 {
			plea = *old
		}
		l.mesh.Send(e.Peer, slices.Concat([]byte{0, giving}, signer, plea))
		l.given.Add(1)
	}
}

// plea asks, in any member's name, to clear the spam for ever.
func (l *pleaLiar) plea(member byte) []byte {
	key := l.key.Public()
	body := binary.AppendUvarint(slices.Concat([]byte{1, 0, member}, key[:], []byte{1}), l.serial)
	request := slices.Concat(binary.AppendUvarint([]byte{0}, 1<<35), []byte{0, 1, byte(len(l.spam))}, l.spam)
	body = append(body, slices.Repeat(request, 1000)...)
	return append(body, l.network.Sign(l.key, "plea", body)...)
}
