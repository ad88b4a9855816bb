package cli

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/follower"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// A follower "believes no member" (docs/joining.md), and the compose file runs `follow` at every start. Its folder
// has all that it needs, so the one member named there must not be able to keep it from starting.
func TestOneSlowMemberCannotKeepAFollowerFromStarting(t *testing.T) {
	params, dir := genesis.Defaults(), t.TempDir()
	params.Start = time.Now().Truncate(time.Second)
	w, err := founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil)
	liar, err2 := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	defer liar.Close()
	if err := errors.Join(home.WriteGenesis(dir, w.Genesis), home.WriteRoster(dir, w.Roster), home.WriteConfig(dir, home.Config{Follower: true, API: home.DefaultAPI})); err != nil {
		t.Fatal(err)
	}
	go func() {
		conn, err := liar.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for err = binary.Write(conn, binary.BigEndian, uint32(genesis.MaxSize)); err == nil; time.Sleep(2 * time.Second) {
			_, err = conn.Write([]byte(" "))
		}
	}()

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	err = followOptions{dir: dir}.prepare(ctx, io.Discard, fmt.Sprintf("%x@%s", w.Genesis.ID(), liar.Addr()))
	if err != nil || ctx.Err() != nil {
		t.Errorf("after 40 s it has not started, and at this pace the first part takes %v; error: %v", genesis.MaxSize*2*time.Second, err)
	}
}

// The member that is asked lies. It gives only version 1, or a version 2 that former authorities have made up. Both follow from the network's id.
func TestAMemberCannotGiveAFollowerAnotherHistory(t *testing.T) {
	w, _ := foundFive(t, time.Minute, "127.0.0.1:1")
	truth := extend(t, w, func(*roster.Draft) {})
	forged := extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Move(0, "liar.example.org:7400")) })
	old, err := roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster)
	authoritytest.Check(t, err)
	for name, chain := range map[string]*roster.Chain{"true": truth, "forged": forged, "old": old} {
		for _, folder := range []string{"new", "old"} {
			dir := t.TempDir()
			if folder == "old" { // It was off for long, and is given a fresh argument, as the guide says.
				authoritytest.Check(t, errors.Join(keepNetwork(dir, w.Genesis, old), home.WriteConfig(dir, home.Config{Follower: true, API: home.DefaultAPI})))
			}
			if err := followOnce(t, dir, w.Genesis, chain, truth.Latest()); (err == nil) != (chain == truth) {
				t.Errorf("a follower with a %s folder, given the %s chain: %v", folder, name, err)
			}
		}
	}
}

// The compose file gives the same argument at every start, long after members have forgotten its roster.
func TestAFollowerStartsOnAnArgumentThatHasAged(t *testing.T) {
	w, _ := foundFive(t, time.Minute, "127.0.0.1:1")
	chain, dir := extend(t, w, func(*roster.Draft) {}), t.TempDir()
	for range roster.Kept + 1 {
		authoritytest.Check(t, followOnce(t, dir, w.Genesis, chain, w.Roster))
		next, err := w.Next(chain.Latest(), chain.Latest().FromEpoch+5)
		authoritytest.Check(t, errors.Join(err, chain.Add(next)))
	}
}

// followOnce prepares a folder from a member that gives a chain, with the argument that names a roster.
func followOnce(t *testing.T, dir string, g *genesis.Genesis, given *roster.Chain, named *roster.Roster) error {
	member, err := net.Listen("tcp", "127.0.0.1:0")
	authoritytest.Check(t, err)
	defer member.Close()
	given = given.Clone()
	go func() {
		if guest, err := member.Accept(); err == nil {
			defer guest.Close()
			_, _ = io.ReadFull(guest, make([]byte, 4)) // its greeting
			_ = follower.WriteFiles(guest, g, given)
		}
	}()
	id, digest := g.ID(), named.Digest()
	argument := followArgument(client.Status{Network: id[:], Address: member.Addr().String(), RosterVersion: named.Version, RosterDigest: digest[:]})
	return followOptions{dir: dir}.prepare(t.Context(), io.Discard, argument)
}
