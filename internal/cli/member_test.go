package cli

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/home"
)

// foundFive writes a network in which every peer has port 7400, and peer 0 knows an authority's address.
func foundFive(t *testing.T, epoch time.Duration, authority string) (w *founding.Network, dir string) {
	g, dir := genesis.Defaults(), t.TempDir()
	g.Start, g.Epoch = time.Now().Truncate(time.Second), epoch
	w, err := founding.New(rand.Reader, g, roster.DefaultSizes(5, 0, 0), 5, nil)
	authoritytest.Check(t, err)
	authoritytest.Check(t, home.Found(dir, w, func(int) home.Config { return home.Config{Listen: ":7400", API: home.DefaultAPI} }))
	authoritytest.Check(t, remote.WriteDirectory(home.NodeDir(dir, 0), []remote.Contact{{Key: w.Authorities[0].Public(), Address: authority}}))
	return w, dir
}

// extend returns w's chain with one more version.
func extend(t *testing.T, w *founding.Network, edit func(*roster.Draft)) *roster.Chain {
	d := w.Roster.Next(9)
	edit(d)
	r, err := d.Roster()
	authoritytest.Check(t, err)
	r, err = w.Sign(r)
	authoritytest.Check(t, err)
	chain, err := roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster, r)
	authoritytest.Check(t, err)
	return chain
}

func execute(ctx context.Context, cmd *cobra.Command, args ...string) error {
	cmd.SetArgs(args)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd.ExecuteContext(ctx)
}

// The authority would hold the request for two epochs, which is two minutes.
func TestAnInterruptedRequestIsTakenBack(t *testing.T) {
	t.Setenv(service.MemoDirVariable, t.TempDir())
	free, err := net.Listen("tcp", "127.251.1.1:0") // No other test takes a port of this address.
	authoritytest.Check(t, err)
	free.Close()
	_, dir := foundFive(t, time.Minute, free.Addr().String())
	authority, config := home.AuthorityDir(dir, 0), service.DefaultConfig()
	config.Address, config.Listen = free.Addr().String(), free.Addr().String()
	authoritytest.Check(t, service.WriteConfig(authority, config))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	served := make(chan error)
	go func() { served <- service.Run(ctx, authority, exposition.Port{}, slog.New(slog.DiscardHandler)) }()
	defer func() { stop(); <-served }()
	awaitWaiting := func(want int) {
		t.Helper()
		for {
			if status, err := service.Ask(ctx, authority); err == nil && len(status.Requests) == want {
				return
			}
			if !remote.Sleep(ctx, 20*time.Millisecond) {
				t.Fatalf("the authority never had %d requests waiting", want)
			}
		}
	}

	awaitWaiting(0)
	asking, interrupt := context.WithCancel(ctx)
	defer interrupt()
	asked := make(chan error, 1)
	go func() { asked <- execute(asking, newLeave(), "--dir", home.NodeDir(dir, 0)) }()
	awaitWaiting(1)
	interrupt()
	if err := <-asked; err == nil {
		t.Error("an interrupted leave reported success")
	}
	awaitWaiting(0)
}

// The move was granted after its command had stopped, and the running node has taken that version.
func TestMoveGivenAgainMendsTheSettings(t *testing.T) {
	const address = "mx.example.org:7432"
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	node := home.NodeDir(dir, 0)
	authoritytest.Check(t, home.WriteChain(node, extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Move(0, address)) })))
	authoritytest.Check(t, execute(t.Context(), newMove(), "--dir", node, address))
	if config, err := home.ReadConfig(node); err != nil || !strings.HasSuffix(config.Listen, ":7432") {
		t.Errorf("the roster has %s, and the node listens on %q (%v)", address, config.Listen, err)
	}
}

// A later `join` takes its address from the card.
func TestMoveRewritesTheCard(t *testing.T) {
	const address = "mx.example.org:7432"
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	node := home.NodeDir(dir, 0)
	authoritytest.Check(t, home.WriteChain(node, extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Move(0, address)) })))
	authoritytest.Check(t, execute(t.Context(), newMove(), "--dir", node, address))
	if c, err := disk.Load(filepath.Join(node, "card.json"), card.MaxSize, card.Decode); err != nil || c.Address != address {
		t.Errorf("the roster has %s, and the card %q (%v)", address, c.Address, err)
	}
}

// wantJoinToMakeSettings has a peer lose its settings, and then has it follow, before it joins again.
func wantJoinToMakeSettings(t *testing.T, node string, link change.Link) {
	authoritytest.Check(t, os.Remove(filepath.Join(node, "node.toml")))
	for range 2 {
		authoritytest.Check(t, execute(t.Context(), newJoin(), "--dir", node, "--no-run", link.String()))
		if config, err := home.ReadConfig(node); err != nil || config.Follower || config.Listen == "" {
			t.Errorf("the settings are %+v (%v)", config, err)
		}
		authoritytest.Check(t, home.WriteConfig(node, home.Config{Follower: true, API: home.DefaultAPI}))
	}
}

func TestJoinGivenAgainNeedsNoAuthority(t *testing.T) {
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	link := change.Link{Network: w.Genesis.ID(), Addresses: []string{"127.0.0.1:1"}}
	if err := execute(t.Context(), newJoin(), "--dir", home.NodeDir(dir, 0), "--no-run", link.String()); err != nil {
		t.Errorf("a member is refused: %v", err)
	}
	wantJoinToMakeSettings(t, home.NodeDir(dir, 0), link)
	if link.Network[0]++; execute(t.Context(), newJoin(), "--dir", home.NodeDir(dir, 0), "--no-run", link.String()) == nil {
		t.Error("it is taken for a member of another network")
	}
}

func TestJoinGivenAgainByADroppedFounderNeedsNoInvitation(t *testing.T) {
	for answer, returns := range map[string]bool{"peer.invalid:7400": true, "": false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		authoritytest.Check(t, err)
		address := listener.Addr().String()
		w, dir := foundFive(t, time.Second, address)
		chain := extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Leave(0)) })
		contact := remote.NewContact(sig.NewNetwork(w.Genesis.ID()), w.Authorities[0], address, time.Now())
		mux := http.NewServeMux()
		mux.HandleFunc(remote.GenesisPath, func(out http.ResponseWriter, _ *http.Request) { out.Write(w.Genesis.Encode()) })
		mux.HandleFunc(remote.ChainPath, func(out http.ResponseWriter, _ *http.Request) { _ = chain.Send(out) })
		mux.HandleFunc(remote.HelloPath, func(out http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(out).Encode(remote.Answer{Latest: 2, Dropped: answer, Contacts: []remote.Contact{contact}})
		})
		server := &http.Server{Handler: mux}
		defer server.Close()
		go server.Serve(tls.NewListener(listener, remote.TLS(w.Authorities[0])))

		link := change.Link{Network: w.Genesis.ID(), Addresses: []string{address}}
		err = execute(t.Context(), newJoin(), "--dir", home.NodeDir(dir, 0), "--no-run", link.String())
		if returns && err != nil || !returns && (err == nil || !strings.Contains(err.Error(), "not an invitation")) {
			t.Errorf("dropped for absence: %v; join gives %v", returns, err)
		}
		if returns {
			wantJoinToMakeSettings(t, home.NodeDir(dir, 0), link)
		}
	}
}

func TestADroppedPeerReturnsAtANewAddressBeforeItsNodeRuns(t *testing.T) {
	const moved = "new.invalid:7400"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	authoritytest.Check(t, err)
	address := listener.Addr().String()
	w, dir := foundFive(t, time.Second, address)
	chain := extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Leave(0)) })
	contact := remote.NewContact(sig.NewNetwork(w.Genesis.ID()), w.Authorities[0], address, time.Now())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var asked atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc(remote.GenesisPath, func(out http.ResponseWriter, _ *http.Request) { out.Write(w.Genesis.Encode()) })
	mux.HandleFunc(remote.ChainPath, func(out http.ResponseWriter, _ *http.Request) { _ = chain.Send(out) })
	mux.HandleFunc(remote.HelloPath, func(out http.ResponseWriter, in *http.Request) {
		var hello remote.Hello
		if json.NewDecoder(in.Body).Decode(&hello) == nil && hello.Request != nil {
			if r := hello.Request; r.Kind != change.Return || r.Card.Address != moved {
				t.Errorf("it asks to %v", r)
			}
			if asked.Add(1) == 8 { // Two epochs, in which a running node would have checked in.
				cancel()
			}
		}
		_ = json.NewEncoder(out).Encode(remote.Answer{Latest: 2, Dropped: "old.invalid:7400", Contacts: []remote.Contact{contact}})
	})
	server := &http.Server{Handler: mux}
	defer server.Close()
	go server.Serve(tls.NewListener(listener, remote.TLS(w.Authorities[0])))

	link := change.Link{Network: w.Genesis.ID(), Addresses: []string{address}}
	join := func() error {
		return execute(ctx, newJoin(), "--dir", home.NodeDir(dir, 0), "--address", moved, "--listen", "127.251.1.2:7400", link.String())
	}
	running, err := home.Lock(home.NodeDir(dir, 0))
	authoritytest.Check(t, err)
	if err := join(); err == nil || asked.Load() > 0 {
		t.Errorf("beside a running node it applied %d times, and ended with %v", asked.Load(), err)
	}
	running.Close()
	if err := join(); asked.Load() < 8 {
		t.Errorf("it does not apply to return: %v", err)
	}
}

// It is no error, since the same command may start the node each time, and after a move too.
func TestAMemberThatJoinsAtAnotherAddressIsToldToMove(t *testing.T) {
	w, dir := foundFive(t, time.Minute, "127.0.0.1:1")
	link := change.Link{Network: w.Genesis.ID(), Addresses: []string{"127.0.0.1:1"}}
	own, _ := w.Roster.Member(0)
	for address, told := range map[string]bool{"": false, own.Address: false, "new.invalid:7400": true} {
		var out strings.Builder
		_, err := joinOptions{dir: home.NodeDir(dir, 0), address: address}.prepare(t.Context(), &out, link.String())
		if err != nil || strings.Contains(out.String(), "tallyfold move") != told {
			t.Errorf("with the address %q: %v, %s", address, err, &out)
		}
	}
}

// editor changes the settings when a command first prints, which move does once it has been granted.
type editor func()

func (e editor) Write(p []byte) (int, error) { e(); return len(p), nil }

func TestMoveKeepsSettingsThatWereEditedWhileItWaited(t *testing.T) {
	const address = "mx.example.org:7432"
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	node, move := home.NodeDir(dir, 0), newMove()
	authoritytest.Check(t, home.WriteChain(node, extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Move(0, address)) })))
	move.SetArgs([]string{"--dir", node, address})
	move.SetOut(editor(sync.OnceFunc(func() {
		authoritytest.Check(t, home.WriteConfig(node, home.Config{Listen: ":7400", API: home.DefaultAPI, APITokenFile: "api.token"}))
	})))
	authoritytest.Check(t, move.ExecuteContext(t.Context()))
	if config, err := home.ReadConfig(node); err != nil || config.APITokenFile == "" || config.Listen != ":7432" {
		t.Errorf("the settings are %+v (%v)", config, err)
	}
}

func TestANewKeyLeavesTheSettings(t *testing.T) {
	dir := t.TempDir()
	authoritytest.Check(t, home.WriteConfig(dir, home.Config{Listen: ":7400", API: home.DefaultAPI, APITokenFile: "api.token"}))
	authoritytest.Check(t, execute(t.Context(), newKeygen(), "--dir", dir, "--address", "mx.example.org:7400"))
	if config, err := home.ReadConfig(dir); err != nil || config.APITokenFile == "" {
		t.Errorf("the settings are %+v (%v)", config, err)
	}
}

func TestANewKeyLeavesSettingsOfEveryKind(t *testing.T) {
	const token = "api_token_file = 'api.token'\n"
	for name, tc := range map[string]struct {
		role, file, others, kept string
		refused                  bool
	}{
		"a follower's":   {"peer", "node.toml", "follower = true\n", token, false},
		"with a mistake": {"peer", "node.toml", "listen = ':7400'\nbogus = 1\n", token, true},
		"an authority's": {"authority", "authority.toml", "address = 'mx.example.org:7400'\nlisten = ':7400'\n", "approve = true\n", false},
	} {
		dir := t.TempDir()
		authoritytest.Check(t, os.WriteFile(filepath.Join(dir, tc.file), []byte(tc.others+tc.kept), 0o600))
		err := execute(t.Context(), newKeygen(), "--dir", dir, "--role", tc.role, "--address", "mx.example.org:7400")
		text, _ := os.ReadFile(filepath.Join(dir, tc.file))
		if (err != nil) != tc.refused || !strings.Contains(string(text), tc.kept) || strings.Contains(string(text), "follower = true") {
			t.Errorf("%s (%v):\n%s", name, err, text)
		}
	}
}

func TestAMoveTakesListenToTheNewPortUnlessThatWasSetApart(t *testing.T) {
	for listen, want := range map[string]string{
		"": ":7500", ":7400": ":7500", "0.0.0.0:7400": "0.0.0.0:7500", "[::]:7400": "[::]:7500", "10.0.0.5:7400": "10.0.0.5:7500", ":9000": ":9000",
	} {
		if got := listenAfterMove(listen, "mx.example.org:7400", "mx.example.org:7500"); got != want {
			t.Errorf("%q became %q, want %q", listen, got, want)
		}
	}
}

func TestMoveKeepsTheSettingsPrivate(t *testing.T) {
	const address = "mx.example.org:7432"
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	node := home.NodeDir(dir, 0)
	authoritytest.Check(t, os.Chmod(home.ConfigPath(node), 0o640))
	authoritytest.Check(t, home.WriteChain(node, extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Move(0, address)) })))
	authoritytest.Check(t, execute(t.Context(), newMove(), "--dir", node, address))
	if info, err := os.Stat(home.ConfigPath(node)); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("node.toml is now %v (%v)", info.Mode(), err)
	}
}

// The first rekey is granted after its command has stopped.
func TestRekeyGivenAgainMakesNoThirdKey(t *testing.T) {
	w, dir := foundFive(t, time.Second, "127.0.0.1:1")
	node := home.NodeDir(dir, 0)
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	_ = execute(interrupted, newRekey(), "--dir", node)
	keys, err := home.ReadKeys(node)
	authoritytest.Check(t, err)
	next := keys[slices.IndexFunc(keys, func(k *sig.PrivateKey) bool { return k.Public() != w.Keys[0].Public() })]
	authoritytest.Check(t, home.WriteChain(node, extend(t, w, func(d *roster.Draft) { authoritytest.Check(t, d.Rekey(0, next.Public(), sig.VoteKey{1})) })))
	for _, want := range []int{2, 3} { // Once that one is finished, another may begin.
		err = execute(interrupted, newRekey(), "--dir", node)
		if keys, _ = home.ReadKeys(node); len(keys) != want || (err == nil) != (want == 2) {
			t.Errorf("it has %d keys, and should have %d: %v", len(keys), want, err)
		}
	}
	if c, err := disk.Load(cardPath(node), card.MaxSize, card.Decode); err != nil || c.Key != next.Public() {
		t.Errorf("the roster has the key %v, and the card %v (%v)", next.Public(), c.Key, err)
	}
}
