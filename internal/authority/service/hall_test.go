package service

// This file has what many of the tests share: real services, any number of them.

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/wires"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/home"
)

// hall is a network of six peers, with folders for some authorities. The first few of those are its founders.
type hall struct {
	t        *testing.T
	dir      string
	genesis  *genesis.Genesis
	net      *sig.Network
	first    *roster.Roster
	keys     []*sig.PrivateKey // the authorities'
	peers    []*sig.PrivateKey
	contacts []remote.Contact
	outside  *remote.Folder // a peer's view
	adjust   func(*Config)
}

func newHall(t *testing.T, founders, authorities int, epoch time.Duration, changes ...func(*genesis.Genesis)) *hall {
	h := &hall{t: t, dir: t.TempDir(), adjust: func(*Config) {}}
	g := genesis.Defaults()
	g.Start, g.Epoch, g.Quorum, g.Distrusts = time.Now(), epoch, agree.Quorum(founders), genesis.AnyClaims
	for _, change := range changes {
		change(g)
	}
	for i := range authorities {
		listener := listen(t)
		defer listener.Close()
		h.keys = append(h.keys, authoritytest.Key("authority", i))
		h.contacts = append(h.contacts, remote.Contact{Key: h.keys[i].Public(), Address: listener.Addr().String()})
		if i < founders {
			g.Authorities = append(g.Authorities, h.keys[i].Public())
		}
	}
	var members []roster.Member
	for i := range 6 {
		h.peers = append(h.peers, authoritytest.Key("peer", i))
		members = append(members, h.card(h.peers[i], "peer.invalid:7400").Member(roster.ID(i)))
	}
	charter, err := founding.Draft(*g, roster.DefaultSizes(len(members), 0, 0), members)
	check(t, err)
	h.genesis, h.net = charter.Genesis, sig.NewNetwork(charter.Genesis.ID())
	h.first, err = founding.SignWith(charter.Roster, &h.genesis.Policy, h.net, h.keys)
	check(t, err)
	for i := range authorities + 1 {
		check(t, home.WriteGenesis(h.folder(i), h.genesis))
		check(t, home.WriteRoster(h.folder(i), h.first))
		check(t, remote.WriteDirectory(h.folder(i), h.contacts[:founders]))
		if i < authorities {
			check(t, home.WriteKey(h.folder(i), h.keys[i]))
		}
	}
	h.outside, err = remote.OpenFolder(h.folder(authorities))
	check(t, err)
	return h
}

func (h *hall) folder(i int) string { return home.AuthorityDir(h.dir, i) }

func (h *hall) card(key *sig.PrivateKey, address string) card.Card {
	c, err := card.New(key, card.Peer, address)
	check(h.t, err)
	return c
}

func (h *hall) configure(i int) {
	config := DefaultConfig()
	config.Address, config.Listen, config.Gap = h.contacts[i].Address, h.contacts[i].Address, Duration{}
	h.adjust(&config)
	check(h.t, WriteConfig(h.folder(i), config))
}

func (h *hall) start(i int) (stop func()) {
	h.configure(i)
	ctx, cancel := context.WithCancel(wired(context.Background(), h.t))
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, h.folder(i), exposition.Port{}, slog.New(slog.DiscardHandler)); err != nil {
			h.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	h.t.Cleanup(stop)
	h.await("the authority to answer", func() bool { return h.status(i).Version > 0 })
	return stop
}

func (h *hall) status(i int) Status {
	status, _ := Ask(contextOf(h.t), h.folder(i))
	return status
}

// latest returns the latest version in an authority's folder.
func (h *hall) latest(i int) *roster.Roster {
	_, chain, err := home.ReadChain(h.folder(i))
	check(h.t, err)
	return chain.Latest()
}

// within reports whether something comes to hold in that time.
func within(d time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(d); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (h *hall) await(what string, done func() bool) {
	h.t.Helper()
	if !within(patience, done) {
		h.t.Fatal("the test's setting failed: it waited in vain for", what)
	}
}

// application is that of a new peer which answers probes.
func (h *hall) application(key *sig.PrivateKey, invitation *change.Invitation) *change.Change {
	listener := listen(h.t)
	go remote.AnswerProbes(listener, key)
	request := invitation.Apply(h.net, h.card(key, listener.Addr().String()))
	return &request
}

func (h *hall) invitation(giver int, name ...any) *change.Invitation {
	return change.Invite(h.net, h.keys[giver], authoritytest.Key(name...).Seed(), time.Now().Add(7*24*time.Hour), false)
}

// ask makes a request as the commands do, for at most ten epochs.
func (h *hall) ask(key *sig.PrivateKey, request *change.Change, granted func(*roster.Roster) bool) error {
	ctx, cancel := context.WithTimeout(contextOf(h.t), 10*h.genesis.Epoch)
	defer cancel()
	return h.outside.Ask(ctx, remote.Petition{Key: key, Request: request, Progress: ignore, Granted: granted})
}

// hello says one hello to one authority.
func (h *hall) hello(i int, key *sig.PrivateKey, hello remote.Hello) remote.Answer {
	c := remote.Dial(key, h.contacts[i])
	defer c.Close()
	answer, _ := c.Greet(contextOf(h.t), hello, h.outside.Directory, h.outside) // The authority may be down.
	return answer
}

// checkIn has some peers check in with some authorities, until the test ends.
func (h *hall) checkIn(authorities int, peers ...*sig.PrivateKey) {
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	running.Go(func() {
		for remote.Sleep(contextOf(h.t), h.genesis.Epoch/4) {
			for i := range authorities {
				for _, key := range peers {
					c := remote.Dial(key, h.contacts[i])
					_, _ = c.CheckIn(contextOf(h.t), h.outside.Directory, h.outside) // The authority may be down.
					c.Close()
				}
			}
		}
	})
}

func has(key *sig.PrivateKey) func(*roster.Roster) bool {
	return func(r *roster.Roster) bool {
		_, enrolled := r.Find(key.Public())
		return enrolled
	}
}

// lie serves, as authority i, a chain and an answer to every hello.
func (h *hall) lie(i int, chain *roster.Chain, answer remote.Answer) {
	mux := http.NewServeMux()
	mux.HandleFunc(remote.GenesisPath, func(w http.ResponseWriter, _ *http.Request) { w.Write(h.genesis.Encode()) })
	mux.HandleFunc(remote.ChainPath, func(w http.ResponseWriter, _ *http.Request) { _ = chain.Send(w) })
	mux.HandleFunc(remote.HelloPath, func(w http.ResponseWriter, _ *http.Request) { w.Write(encode(answer)) })
	listener, err := wires.Listen(contextOf(h.t), h.contacts[i].Address)
	check(h.t, err)
	server := &http.Server{Handler: mux}
	h.t.Cleanup(func() { server.Close() })
	go server.Serve(tls.NewListener(listener, remote.TLS(h.keys[i])))
}

// further returns an address that leads to another, but takes 300 ms longer to connect.
func (h *hall) further(address string) string {
	listener := listen(h.t)
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				time.Sleep(300 * time.Millisecond)
				if out, err := wires.Dial(contextOf(h.t), new(net.Dialer), address); err == nil {
					defer out.Close()
					go io.Copy(out, in)
					io.Copy(in, out)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
