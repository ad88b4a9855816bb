package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

// Without --address, `join` puts on the roster the address that SeenAs returns. The liar can pass the others' probes on to the newcomer.
func TestOneLiarOfFourCannotChooseANewcomersAddress(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h, key := newHall(t, 4, 4, time.Minute), authoritytest.Key("newcomer")
		const liar, liars = 3, "203.0.113.7"
		link, answer := change.Link{Network: h.net.ID}, remote.Answer{Latest: 1, SeenAs: liars}
		for _, i := range []int{liar, 0, 1, 2} { // These are true, and public. The liar is nearest, and so answers first.
			address := h.contacts[i].Address
			if i != liar {
				h.start(i)
				address = h.further(address)
			}
			answer.Contacts = append(answer.Contacts, remote.NewContact(h.net, h.keys[i], address, time.Now().Add(time.Minute)))
			link.Addresses = append(link.Addresses, address)
		}
		h.lie(liar, h.outside.Chain(), answer)

		folder, err := remote.Install(contextOf(t), t.TempDir(), key, link)
		check(t, err)
		if host, _ := folder.SeenAs(contextOf(t), key); host != "127.0.0.1" {
			t.Errorf("three authorities see the newcomer at 127.0.0.1, and it applies as %s", host)
		}
	})
}
