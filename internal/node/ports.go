package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/mail/backlog"
	"tallyfold.org/tallyfold/internal/mail/dnslist"
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/mail/pyzor"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/datagram"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ports are the UDP ports for mail filters. With none open, they cost nothing.
type ports struct {
	// inlet is nil if the node is alone.
	inlet      *inlet.Inlet
	backlogDir string
	reports    *onsite.Reports
	spared     func(key []byte) bool
	open       []port
}

type port struct {
	*datagram.Port
	table      string // in node.toml
	newHandler func(datagram.Later) (datagram.Handler, datagram.Settle)
}

// answerer is a protocol's server.
type answerer interface {
	Answer(reply, question []byte) []byte
}

// sparing is a node as its ports see it. Their filters know only hit and miss, so what is cleared is as if allowed.
type sparing struct {
	*driver
	clearings *clearing.Book
}

func (s sparing) Allowed(fingerprint []byte) bool {
	return s.driver.Allowed(fingerprint) || s.clearings.Cleared(fingerprint)
}

// openPorts opens those that node.toml asks for.
func openPorts(h *home.Home, n *driver, past inlet.Past, clearings *clearing.Book, reports *onsite.Reports) (*ports, error) {
	if h.Config.Pyzor.Listen == "" && h.Config.DNS.Listen == "" {
		return &ports{}, nil
	}
	d := inlet.New(h.Genesis, sparing{n, clearings}, past)
	p := &ports{inlet: d, backlogDir: filepath.Join(h.DataDir(), backlog.DirName), reports: reports, spared: sparing{n, clearings}.Allowed}
	n.portCounters = d.Counters
	err := p.listenAll(h.Config, n.Policy)
	for _, port := range p.open {
		port.MaxWait = h.Genesis.Epoch // No older sighting is claimed.
	}
	return p, err
}

// listenAll leaves none open if one fails.
func (p *ports) listenAll(config home.Config, policy func() *genesis.Policy) error {
	err := errors.Join(
		p.listen("pyzor", config.Pyzor, func(door asked, later datagram.Later) answerer {
			server := pyzor.New(door, later)
			server.NoClaims = func() bool { return !acceptsClaims(policy()) }
			return server
		}),
		p.listen("dns", config.DNS.MailPort, func(door asked, later datagram.Later) answerer {
			return &zone{inForce: policy, inlet: door, later: later, config: config.DNS}
		}),
	)
	if err != nil {
		for _, port := range p.open {
			port.Close()
		}
	}
	return err
}

func acceptsClaims(p *genesis.Policy) bool {
	return slices.Contains(p.Schemes, evidence.Claim.String())
}

// zone is the DNS list, under the schemes that are in force. It is not safe for concurrent use.
type zone struct {
	inForce func() *genesis.Policy
	inlet   dnslist.Inlet
	later   datagram.Later
	config  home.DNS

	policy *genesis.Policy
	server *dnslist.Server
}

func (z *zone) Answer(reply, question []byte) []byte {
	if policy := z.inForce(); policy != z.policy {
		server, err := dnslist.New(z.inlet, z.later, z.config.Domain(), z.config.SeenLabel(), policy.Schemes)
		if err != nil {
			panic(fmt.Sprintf("node: a zone and schemes that were checked are refused: %v", err))
		}
		z.policy, z.server = policy, server
	}
	return z.server.Answer(reply, question)
}

func (p *ports) listen(table string, config home.MailPort, newAnswerer func(asked, datagram.Later) answerer) error {
	if config.Listen == "" {
		return nil
	}
	clients, err := config.Clients()
	if err != nil {
		return err
	}
	udp, err := datagram.Listen(config.Listen)
	if err != nil {
		return fmt.Errorf("%w; free that address, or change %s.listen in node.toml", err, table)
	}
	p.open = append(p.open, port{udp, table, func(later datagram.Later) (datagram.Handler, datagram.Settle) {
		door := &inlet.Door{Inlet: p.inlet}
		return guard(clients, door, newAnswerer(p.behind(door), later)), door.Settle
	}})
	return nil
}

func guard(clients access.Networks, door *inlet.Door, a answerer) datagram.Handler {
	return func(reply, question []byte, from netip.Addr, came time.Time) []byte {
		if !clients.Admits(from) {
			return reply // Not even a refusal: the address may be a victim's.
		}
		door.Came = came
		return a.Answer(reply, question)
	}
}

// trouble is as [inlet.Inlet.Trouble].
func (p *ports) trouble() (waiting int, droppedAt time.Time) {
	if p.inlet == nil {
		return 0, time.Time{}
	}
	return p.inlet.Trouble()
}

// start serves until ctx is done, and then closes the ports.
func (p *ports) start(ctx context.Context, running *sync.WaitGroup, log *slog.Logger) {
	if p.inlet != nil {
		running.Go(func() { p.inlet.Run(ctx) })
		running.Go(func() { p.inlet.KeepBacklog(ctx, p.backlogDir, log) })
	}
	for _, port := range p.open {
		log.Info("serving mail filters", "port", port.table, "listen", port.Addr().String())
		running.Go(func() {
			if err := port.ServeBatches(ctx, port.newHandler); err != nil {
				log.Error("the port has failed; restart the node", "port", port.table, "error", err)
			}
		})
	}
}
