package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// The cure for lost rosters is "`tallyfold install` anyone's copy" (docs/running.md). If it says that it worked, the node must start.
func TestInstallMendsADamagedRoster(t *testing.T) {
	params, dir := genesis.Defaults(), t.TempDir()
	params.Start = time.Now().Truncate(time.Second)
	w, err := founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil)
	if err == nil {
		err = home.Found(dir, w, func(int) home.Config { return home.Config{Listen: "127.0.0.1:7400", API: home.DefaultAPI} })
	}
	if err != nil {
		t.Fatal(err)
	}
	own, sound := home.NodeDir(dir, 0), home.NodeDir(dir, 1)
	damaged := w.Roster.Encode()
	damaged[len(damaged)/2] ^= 1
	if err := os.WriteFile(home.RosterPath(own, 1), damaged, 0o644); err != nil {
		t.Fatal(err)
	}

	if err := install(io.Discard, own, sound); err != nil {
		t.Fatal(err)
	}
	if _, _, err := home.ReadChain(own); err != nil {
		t.Errorf("install succeeded, and the folder still cannot be used: %v", err)
	}
}

func TestInstallFailsIfItsCopyCannotMendTheDamage(t *testing.T) {
	params, dir := genesis.Defaults(), t.TempDir()
	params.Start = time.Now().Truncate(time.Second)
	w := rulestest.Must(founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil))
	if err := home.Found(dir, w, func(int) home.Config { return home.Config{Listen: "127.0.0.1:7400", API: home.DefaultAPI} }); err != nil {
		t.Fatal(err)
	}
	own, old := home.NodeDir(dir, 0), home.NodeDir(dir, 1)
	damaged := rulestest.Must(w.Next(w.Roster, 10)).Encode()
	damaged[len(damaged)/2] ^= 1
	if err := os.WriteFile(home.RosterPath(own, 2), damaged, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := install(io.Discard, own, old); err == nil || !strings.Contains(err.Error(), "up to date") {
		t.Errorf("with a copy of version 1, for a damaged version 2: %v", err)
	}
}

func TestJoinMakesAKeyAfterItWasKilledWhileWritingOne(t *testing.T) {
	dir := t.TempDir()
	if err := disk.Write(filepath.Join(dir, "keys", ".partial-1"), nil, disk.Secret); err != nil {
		t.Fatal(err)
	}
	made := rulestest.Must(keysOrNew(io.Discard, dir))
	if again := rulestest.Must(keysOrNew(io.Discard, dir)); len(again) != 1 || again[0].Public() != made[0].Public() {
		t.Errorf("given again, it has %d keys, or another", len(again))
	}
}

func TestAnAuthorityThatWasStoppedWhileInstallingAsksAgain(t *testing.T) {
	params, dir := genesis.Defaults(), t.TempDir()
	params.Start = time.Now().Truncate(time.Second)
	w := rulestest.Must(founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil))
	if err := errors.Join(home.WriteKey(dir, rulestest.Must(sig.Generate(rand.Reader))), home.WriteGenesis(dir, w.Genesis)); err != nil {
		t.Fatal(err)
	}
	other := rulestest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	ctx, asked := context.WithCancel(t.Context())
	go func() {
		if conn, err := other.Accept(); err == nil {
			asked()
			conn.Close()
		}
	}()
	link := change.Link{Addresses: []string{other.Addr().String()}, Network: w.Genesis.ID()}
	if err := adoptNetwork(ctx, dir, link.String()); err == nil || ctx.Err() == nil {
		t.Errorf("with genesis alone, and no roster or contact, it asked nobody: %v", err)
	}
}

func TestAnAuthorityThatKnowsOnlyItselfAsksThoseOfALink(t *testing.T) {
	w, network := foundFive(t, time.Minute, "127.0.0.1:1")
	dir := home.AuthorityDir(network, 0)
	if err := remote.WriteDirectory(dir, []remote.Contact{{Key: w.Authorities[0].Public(), Address: "127.0.0.1:1"}}); err != nil {
		t.Fatal(err)
	}
	other := rulestest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	ctx, asked := context.WithCancel(t.Context())
	go func() {
		if conn, err := other.Accept(); err == nil {
			asked()
			conn.Close()
		}
	}()
	link := change.Link{Addresses: []string{other.Addr().String()}, Network: w.Genesis.ID()}
	if err := adoptNetwork(ctx, dir, link.String()); err != nil || ctx.Err() == nil {
		t.Errorf("it should ask, and start even with no answer; asked: %v, error: %v", ctx.Err() != nil, err)
	}
}
