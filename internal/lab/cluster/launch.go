package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	logFolder = "logs"
	pollEvery = 100 * time.Millisecond
)

// findPrograms returns the absolute path of the folder with both programs.
func findPrograms(bin string) (string, error) {
	if bin == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		bin = filepath.Dir(self)
	}
	for _, program := range []string{"tallyfold", "tallylab"} {
		if _, err := os.Stat(filepath.Join(bin, program)); err != nil {
			return "", fmt.Errorf("%w; `make build` puts both programs in bin/, where they must stay together", err)
		}
	}
	return filepath.Abs(bin)
}

func (c *Cluster) launch(ctx context.Context, h trace.Header, bin string) (err error) {
	if c.den, err = openDen(c.dir, h.Liars, c.founded.Keys); err != nil {
		return err
	}
	c.onClose(c.den.attacks.Close)
	c.onClose(c.den.deeds.Close)

	c.nodes = make([]*node, len(c.layout.places))
	for i := range c.nodes {
		if !c.Local(i) {
			continue
		}
		if dir := home.NodeDir(c.dir, i); slices.Contains(h.Liars, i) {
			liar := []string{filepath.Join(bin, "tallylab"), "liar", "--den", c.den.dir}
			c.nodes[i] = c.newNode(i, dir, liar...)
			c.nodes[i].twin = c.newNode(i, c.twinDir(i), liar...)
		} else {
			c.nodes[i] = c.newNode(i, dir, filepath.Join(bin, "tallyfold"), "run")
			c.nodes[i].vacant.Store(i >= h.Nodes)
		}
	}
	c.usage = newTrafficMeter(c.layout)
	c.onClose(c.retireNodes)
	if c.options.HostLiars && liars.MayHost() {
		if err := c.startLiarHosts(bin, h.Liars); err != nil {
			return err
		}
	}

	for n := range c.localNodes {
		if err := errors.Join(context.Cause(ctx), n.restart(keepDisk)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) newNode(i int, dir string, command ...string) *node {
	return &node{
		number: i, dir: dir, log: filepath.Join(c.dir, logFolder, filepath.Base(dir)+".log"),
		command: slices.Concat(command, []string{"--dir", dir}), env: c.env,
	}
}

// retireNodes stops all nodes before it waits for any, so that none spends
// time on the others' going.
func (c *Cluster) retireNodes() error {
	for n := range c.programs {
		n.retire()
	}
	for n := range c.programs {
		_ = n.kill() // It fails only for a liar whose host has gone.
	}
	for _, h := range c.liarHosts {
		h.Close()
	}
	return nil
}

func (c *Cluster) awaitReady(ctx context.Context, o Options) error {
	patience := time.Minute + 2*c.genesis.Epoch + time.Duration(o.Header.Nodes)*200*time.Millisecond + max(0, time.Until(c.genesis.Start))
	deadline := time.Now().Add(patience)
	via := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{}}
	defer via.CloseIdleConnections()

	for n := range c.localNodes {
		api := client.New(c.API(n.number), via)
		for why := n.ready(ctx, api, o); why != nil; why = n.ready(ctx, api, o) {
			if err := errors.Join(context.Cause(ctx), c.Deaths()); err != nil {
				return err
			}
			if !o.ReadyBy.IsZero() && time.Now().After(o.ReadyBy) {
				return nil
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("node %d is not ready after %v: %w\n%s", n.number, patience.Round(time.Second), why, n.logTail())
			}
			time.Sleep(pollEvery)
		}
	}
	return nil
}

// ready says why a node is not, or returns nil.
func (n *node) ready(ctx context.Context, api *client.Client, o Options) error {
	if n.host != nil {
		return n.host.Ready(n.number)
	}
	status, err := api.Status(ctx)
	switch {
	case status.Stale:
		return fmt.Errorf("it is stale: %s", status.Why)
	case err == nil && status.Links < len(status.Neighbours):
		return fmt.Errorf("it has %d of its %d links", status.Links, len(status.Neighbours))
	case status.CatchingUp && o.CaughtUp:
		return errors.New("it is catching up with its committee")
	}
	return err
}
