package node

// This file runs a node that has no network: no peer, no log and no links.

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/api"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/program"
)

// runAlone returns errStartAgain once its folder has a network.
func runAlone(ctx context.Context, dir string, opts *Options) error {
	h, err := home.OpenAlone(dir)
	if err != nil {
		return err
	}
	defer h.Close()
	mail, err := openMail(ctx, h, opts)
	if err != nil {
		return err
	}
	clients, err := net.Listen("tcp", h.Config.API)
	if err != nil {
		return fmt.Errorf("%w; free that address, or change api in node.toml", err)
	}
	defer clients.Close()
	ports, err := openPortsAlone(h, mail)
	if err != nil {
		return err
	}

	defer opts.Log.Info("stopped") // Once all is saved.
	var running sync.WaitGroup
	defer running.Wait()
	// The files are saved last, with what the last requests have added.
	saving, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSaving()
	keepMail(saving, &running, mail, h, opts.Log)
	serving, stop := context.WithCancel(ctx)
	defer stop()
	ports.start(serving, &running, opts.Log)
	running.Go(func() {
		for remote.Sleep(serving, time.Second) && !hasJoined(dir) {
		}
		stop()
	})

	opts.Log.Info("started", "version", program.Version(), "dir", dir, "alone", true, "api", "http://"+clients.Addr().String())
	notifyReady(opts.Log)
	handler := api.NewAlone(api.Local{Mail: mail, Ports: h.Config.PortNames()})
	if err := serve(serving, clients, h.Gate, handler, genesis.Defaults().Epoch, opts.Log); err != nil || ctx.Err() != nil {
		return err
	}
	opts.Log.Info("starting again", "why", "it has a network now")
	return errStartAgain
}

// hasJoined says whether the folder is ready to run as a follower's or a member's.
func hasJoined(dir string) bool {
	config, err := home.ReadConfig(dir)
	if err != nil || config.Alone {
		return false
	}
	_, chain, err := home.ReadChain(dir)
	if err != nil || config.Follower {
		return err == nil
	}
	keys, _ := home.ReadKeys(dir) // It may have none yet.
	_, key := remote.Place(chain, keys)
	return key != nil && isFree(config.Listen)
}
