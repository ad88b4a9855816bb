// Package node is the daemon: it gives a peer its clock, disk, links and HTTP API.
//
// A node may be killed at any instant. Stopping it cleanly adds only one
// thing: observations accepted with ?wait=none reach the disk.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/follower"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/api"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/program"
)

// Options adjusts a node. The zero value is an ordinary one.
type Options struct {
	// Log defaults to [slog.Default].
	Log *slog.Logger
	// Wrap, if set, returns the machine to drive in place of the one made from cfg.
	Wrap func(made peer.Machine, cfg peer.Config) (peer.Machine, error)
	// Signatures, if set, does the arithmetic of signing and checking.
	Signatures sig.Backend
	// Disk, if set, stands in for the folder that holds the log.
	Disk func(dir string) wal.FS
	// Profile serves Go's profiles under /debug/pprof/, beside the API.
	Profile bool
}

// ProfileEnv names a variable that, when not empty, sets Options.Profile.
const ProfileEnv = "TALLYFOLD_PPROF"

// node is an open folder with the peer that lives in it.
type node struct {
	home   *home.Home
	log    *slog.Logger
	driver *driver
	ports  *ports
	local  api.Local
	files  follower.Files
}

// Run runs the node in dir until ctx is done. It rereads its keys on SIGHUP.
func Run(ctx context.Context, dir string, opts Options) error {
	for {
		if err := runUnderOneID(ctx, dir, opts); !errors.Is(err, remote.ErrReturned) {
			return err
		}
	}
}

func runUnderOneID(ctx context.Context, dir string, opts Options) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	if opts.Log == nil {
		opts.Log = slog.Default()
	}

	h, err := home.Open(dir)
	if err != nil {
		return err
	}
	defer h.Close()
	allowed, err := allow.Open(filepath.Join(dir, allow.FileName), opts.Log)
	if err != nil {
		return err
	}
	local, err := openLocal(h, allowed)
	if err != nil {
		return err
	}
	if opts.Disk == nil {
		opts.Disk = wal.OS
	}
	log, err := wal.Open(opts.Disk(h.DataDir()))
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	defer log.Close()
	now := newClock()
	machine, err := newMachine(h, log, now(), opts)
	if err != nil {
		return err
	}
	debug.FreeOSMemory() // Checking and laying out a large roster leaves much garbage.
	n := &node{home: h, log: opts.Log, local: local}
	mesh, err := link.Listen(link.Config{Address: h.Config.Listen, DialPorts: h.Config.DialPorts, Network: h.Genesis.ID(), Files: n.writeFiles})
	if err != nil {
		return fmt.Errorf("%w; free that address, or change listen in node.toml", err)
	}
	defer mesh.Close()
	clients, err := net.Listen("tcp", h.Config.API)
	if err != nil {
		return fmt.Errorf("%w; free that address, or change api in node.toml", err)
	}

	n.driver = newDriver(machine, surroundings{
		genesis: h.Genesis, now: now, mesh: mesh, syncLog: log.Sync,
		keepRoster: n.keepRoster, saveRoster: h.SaveRoster, allowed: allowed, log: n.log,
	})
	if n.ports, err = openPorts(h, n.driver, local.Past); err != nil {
		return errors.Join(err, clients.Close())
	}
	n.log.Info("started", "version", program.Version(), "dir", dir, "listen", h.Config.Listen, "api", "http://"+clients.Addr().String())
	defer n.log.Info("stopped")
	// To systemd, ready means listening: an epoch may be long in coming, and mail must not wait for it.
	n.notifyReady()
	ctx, attended := n.attend(ctx)
	return errors.Join(n.run(ctx, clients, hangups, opts), attended(), log.Sync())
}

// newMachine replays the log.
func newMachine(h *home.Home, log *wal.Log, now clock.Time, opts Options) (peer.Machine, error) {
	if opts.Signatures == nil {
		opts.Signatures = sig.NewEd25519()
	}
	cfg := peer.Config{
		Genesis: h.Genesis, Network: sig.NewNetworkWith(h.Genesis.ID(), opts.Signatures),
		Rosters: h.Rosters, Keys: h.Keys, Log: log,
	}
	rand.Read(cfg.Seed[:])
	if h.Config.Follower {
		return follower.New(cfg, now)
	}
	machine, err := peer.New(cfg, now)
	if err != nil {
		return nil, fmt.Errorf("starting the peer in %s: %w", h.Dir, err)
	}
	if opts.Wrap != nil {
		return opts.Wrap(machine, cfg)
	}
	return machine, nil
}

// run returns when nothing is using the machine any more.
func (n *node) run(ctx context.Context, clients net.Listener, hangups <-chan os.Signal, opts Options) error {
	var running sync.WaitGroup
	defer running.Wait()
	// The ticks outlast the API, so that requests in progress can finish.
	ticking, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	running.Go(func() { n.driver.run(ticking) })
	n.ports.start(ticking, &running, n.log)
	n.startLocal(ticking, &running)
	running.Go(func() {
		for {
			select {
			case <-hangups:
				n.rereadKeys()
			case <-ticking.Done():
				return
			}
		}
	})
	handler := api.New(n.home.Genesis, n.driver, n.local)
	if opts.Profile || os.Getenv(ProfileEnv) != "" {
		handler = withProfiles(handler)
	}
	return serve(ctx, clients, n.home.Gate.Wrap(handler), n.log)
}

func (n *node) keepRoster(r *roster.Roster) {
	n.log.Info("new roster", "version", r.Version, "from_epoch", r.FromEpoch, "peers", r.Len())
	if err := n.home.SaveRoster(r); err != nil {
		n.log.Error("could not keep the roster; after a restart it will have to come from other peers again", "error", err)
	}
	n.rereadKeys() // It may name a key that was put in place since the start.
}

func (n *node) rereadKeys() {
	if n.home.Config.Follower {
		return
	}
	keys, err := home.ReadKeys(n.home.Dir)
	if err != nil {
		n.log.Error("keeping the old keys", "error", err)
		return
	}
	n.driver.With(func(_ clock.Time, m peer.Machine) { m.SetKeys(keys) })
	n.log.Info("read keys", "keys", len(keys))
}
