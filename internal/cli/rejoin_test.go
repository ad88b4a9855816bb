package cli

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/home"
)

// serveAuthority runs the first of a network that foundFive wrote, and returns a link to it.
func serveAuthority(t *testing.T, w *founding.Network, dir string) change.Link {
	t.Setenv(service.MemoDirVariable, t.TempDir())
	free, err := net.Listen("tcp", "127.251.2.1:0") // No other test takes a port of this address.
	authoritytest.Check(t, err)
	free.Close()
	authority, config := home.AuthorityDir(dir, 0), service.DefaultConfig()
	config.Address, config.Listen = free.Addr().String(), free.Addr().String()
	authoritytest.Check(t, service.WriteConfig(authority, config))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	served := make(chan error)
	go func() { served <- service.Run(ctx, authority, exposition.Port{}, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { stop(); <-served })
	for remote.Sleep(ctx, 20*time.Millisecond) {
		if _, err = service.Ask(ctx, authority); err == nil {
			break
		}
	}
	authoritytest.Check(t, err)
	return change.Link{Network: w.Genesis.ID(), Addresses: []string{config.Address}}
}

func TestAPeerJoinsAgainWithTheKeyThatItLeftWith(t *testing.T) {
	w, dir := foundFive(t, time.Minute, "127.0.0.1:1")
	node, network := home.NodeDir(dir, 0), sig.NewNetwork(w.Genesis.ID())
	left := extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Leave(0)) })
	authoritytest.Check(t, home.WriteChain(home.AuthorityDir(dir, 0), left))
	other := w.Keys[0]
	for i := 0; other.Public().String() >= w.Keys[0].Public().String(); i++ { // It must be the first by name.
		other = authoritytest.Key("other", i)
	}
	authoritytest.Check(t, home.WriteKey(node, other))
	link := serveAuthority(t, w, dir)
	link.Invitation = change.Invite(network, w.Authorities[0], [32]byte{1}, time.Now().Add(time.Hour), false)
	_, err := joinOptions{dir: node, address: "127.0.0.1:7400"}.prepare(t.Context(), io.Discard, link.String())
	authoritytest.Check(t, err)
	if c, err := disk.Load(cardPath(node), card.MaxSize, card.Decode); err != nil || c.Key != w.Keys[0].Public() {
		t.Errorf("it applies as %v (%v)", c.Key, err)
	}
}

func TestInstallMendsAFollowersFolder(t *testing.T) {
	w, dir := foundFive(t, time.Minute, "127.0.0.1:1")
	for _, from := range []string{home.NodeDir(dir, 1), serveAuthority(t, w, dir).String()} {
		follower := t.TempDir()
		authoritytest.Check(t, home.WriteConfig(follower, home.Config{Follower: true, API: home.DefaultAPI}))
		authoritytest.Check(t, execute(t.Context(), newInstall(), "--dir", follower, from))
		h, err := home.Open(follower)
		authoritytest.Check(t, err)
		authoritytest.Check(t, h.Close())
	}
}
