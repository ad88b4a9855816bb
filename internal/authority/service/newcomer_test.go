package service

import (
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// A network began with one authority, and has had four since version 2. Only the first lies. It has not been removed, so it still has its key.
// A newcomer's link is from an honest authority, and names all four, who all answer.
func TestOneLiarOfFourCannotGiveANewcomerAFalseRoster(t *testing.T) {
	for _, tc := range []struct {
		name   string
		latest uint64 // of the liar's chain
		honest int    // how many of the others run
		behind int    // how many of those have only version 1, from a copy of the founder's files
	}{
		{"another version 2", 2, 3, 0},
		{"a history that has no version in common", 12, 3, 0},
		{"only version 1, to go on from later", 1, 3, 0},
		{"against the word of one", 2, 1, 0},
		{"while nobody else answers", 2, 0, 0},
		{"with one that is behind, while the rest are down", 2, 1, 1},
		{"with two that are behind", 2, 3, 2},
	} {
		t.Run(tc.name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) { lieToANewcomer(t, tc.latest, tc.honest, tc.behind) })
		})
	}
}

func lieToANewcomer(t *testing.T, latest uint64, honest, behind int) {
	h := newHall(t, 1, 4, time.Minute)
	second := func(edit func(*roster.Draft)) *roster.Chain {
		d := h.first.Next(2)
		edit(d)
		r, err := d.Roster()
		check(t, err)
		r, err = founding.SignWith(r, &h.genesis.Policy, h.net, h.keys)
		check(t, err)
		chain, err := roster.NewChain(h.genesis, h.net, h.first, r)
		check(t, err)
		return chain
	}
	truth := second(func(d *roster.Draft) {
		d.Policy = &genesis.Policy{Schemes: h.genesis.Schemes, Quorum: 3}
		for _, key := range h.keys {
			d.Policy.Authorities = append(d.Policy.Authorities, key.Public())
		}
	})
	forged := second(func(d *roster.Draft) {
		for i := range 6 {
			check(t, d.Leave(roster.ID(i)))
			c := authoritytest.Card("sybil", i)
			d.Join(c.Key, c.VoteKey, c.Address)
		}
	})
	for forged.Latest().Version < latest {
		r, err := forged.Latest().Next(forged.Latest().FromEpoch + 1).Roster()
		check(t, err)
		r, err = founding.SignWith(r, &h.genesis.Policy, h.net, h.keys)
		check(t, err)
		check(t, forged.Add(r))
	}
	if latest == 1 {
		forged = h.outside.Chain()
	}
	link := change.Link{Network: h.net.ID, Addresses: []string{h.contacts[0].Address}}
	for i := 1; i < 4; i++ {
		check(t, home.WriteChain(h.folder(i), truth))
		if i <= behind {
			h.lie(i, h.outside.Chain(), remote.Answer{Latest: 1}) // That is no lie: it is what such a service says.
		} else if i <= honest {
			h.start(i)
		}
		link.Addresses = append(link.Addresses, h.further(h.contacts[i].Address))
	}
	h.lie(0, forged, remote.Answer{Latest: latest, Contacts: []remote.Contact{remote.NewContact(h.net, h.keys[0], h.contacts[0].Address, time.Now())}})

	folder, err := remote.Install(contextOf(t), t.TempDir(), authoritytest.Key("newcomer"), link)
	if honest-behind == 3 {
		check(t, err)
	}
	if err == nil && folder.Roster(0).Digest() != truth.Latest().Digest() {
		t.Errorf("the newcomer has the liar's version %d (%.8x), and knows %d authorities; three of the four have %.8x",
			folder.Roster(0).Version, folder.Roster(0).Digest(), len(folder.Directory.Contacts()), truth.Latest().Digest())
	}
}

func TestALinkMendsADamagedRoster(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h, dir, key := newHall(t, 1, 1, time.Minute), t.TempDir(), authoritytest.Key("newcomer")
		h.start(0)
		link := change.Link{Network: h.net.ID, Addresses: []string{h.contacts[0].Address}}
		_, err := remote.Install(contextOf(t), dir, key, link)
		check(t, err)
		damaged := h.first.Encode()
		damaged[len(damaged)/2] ^= 1
		check(t, os.WriteFile(home.RosterPath(dir, 1), damaged, 0o644))

		_, err = remote.Install(contextOf(t), dir, key, link)
		check(t, err)
		_, _, err = home.ReadChain(dir)
		check(t, err)
	})
}
