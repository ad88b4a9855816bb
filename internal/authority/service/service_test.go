package service

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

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

const patience = time.Minute

var check = authoritytest.Check

// bench is three authorities' folders, of which any two make a quorum, and a peer's.
type bench struct {
	*founding.Network
	t        testing.TB
	dir      string
	contacts []remote.Contact
	peer     *remote.Folder
}

// fourRounds is the shortest epoch that has that many.
const fourRounds = 8 * time.Second

func newBench(t testing.TB) *bench { return newBenchWith(t, 2*time.Second) }

func newBenchWith(t testing.TB, epoch time.Duration) *bench {
	g := genesis.Defaults()
	g.Start, g.Epoch = time.Now(), epoch
	w, err := founding.New(rand.Reader, g, roster.DefaultSizes(5, 0, 0), 5, nil)
	check(t, err)
	b := &bench{Network: w, t: t, dir: t.TempDir()}
	check(t, home.FoundSigners(b.dir, w))
	for _, key := range w.Authorities {
		listener := listen(t)
		defer listener.Close()
		b.contacts = append(b.contacts, remote.Contact{Key: key.Public(), Address: listener.Addr().String()})
	}
	for i := range w.Authorities {
		check(t, remote.WriteDirectory(home.AuthorityDir(b.dir, i), b.contacts))
	}
	check(t, remote.WriteDirectory(home.SourceDir(b.dir), b.contacts))
	b.peer, err = remote.OpenFolder(home.SourceDir(b.dir))
	check(t, err)
	return b
}

// listen takes a loopback address of its own, or another test could take the port of an authority that is down, with the same key.
func listen(t testing.TB) net.Listener {
	var host [3]byte
	rand.Read(host[:])
	listener, err := wires.Listen(contextOf(t), fmt.Sprintf("127.%d.%d.%d:0", 1+host[0]%254, host[1], host[2]))
	if err != nil { // Not every system has those.
		listener, err = wires.Listen(contextOf(t), "127.0.0.1:0")
	}
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (b *bench) start(i int, approve bool) (stop func()) {
	config := DefaultConfig()
	config.Address, config.Listen, config.Gap, config.Approve = b.contacts[i].Address, b.contacts[i].Address, Duration{}, approve
	check(b.t, WriteConfig(home.AuthorityDir(b.dir, i), config))
	ctx, cancel := context.WithCancel(wired(context.Background(), b.t))
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, home.AuthorityDir(b.dir, i), exposition.Port{}, slog.New(slog.DiscardHandler)); err != nil {
			b.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	b.t.Cleanup(stop)
	b.await("the authority to answer", func() bool { return b.status(i).Version > 0 })
	return stop
}

func (b *bench) status(i int) Status {
	status, _ := Ask(contextOf(b.t), home.AuthorityDir(b.dir, i))
	return status
}

func (b *bench) await(what string, done func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatal("waited in vain for", what)
		}
	}
}

// application returns that of a new peer which answers probes, on authority 0's only invitation.
func (b *bench) application(key *sig.PrivateKey, approval bool) *change.Change {
	listener := listen(b.t)
	go remote.AnswerProbes(listener, key)
	c, err := card.New(key, card.Peer, listener.Addr().String())
	check(b.t, err)
	request := change.Invite(b.peer.Network, b.Authorities[0], [32]byte{}, time.Now().Add(time.Hour), approval).Apply(b.peer.Network, c)
	return &request
}

func (b *bench) join(key *sig.PrivateKey, request *change.Change, progress func(string)) error {
	ctx, cancel := context.WithTimeout(contextOf(b.t), patience)
	defer cancel()
	return b.peer.Ask(ctx, remote.Petition{Key: key, Request: request, Progress: progress, Granted: func(r *roster.Roster) bool {
		_, enrolled := r.Find(key.Public())
		return enrolled
	}})
}

func ignore(string) {}

func TestApprovalByHand(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		b, key := newBenchWith(t, fourRounds), authoritytest.Key("applicant")
		b.start(0, true)
		b.start(1, false)
		b.start(2, false)
		var approvedAt time.Time
		check(t, b.join(key, b.application(key, true), func(words string) {
			if !strings.Contains(words, "approval") || !approvedAt.IsZero() {
				return
			}
			time.Sleep(b.Genesis.Epoch) // The other two are a quorum, and have each led a round by now.
			if status := b.status(0); status.Version != 1 || len(status.Requests) != 1 || !status.Requests[0].NeedsApproval {
				t.Errorf("before approval, the status is %+v", status)
			}
			approvedAt = time.Now()
			check(t, Approve(home.AuthorityDir(b.dir, 0), key.Public()))
		}))
		if approvedAt.IsZero() {
			t.Fatal("it was admitted without approval")
		}
	})
}

// TestSpentInvitationIsRemembered has the only two authorities that are up be one that restarted, and one that missed the version.
func TestSpentInvitationIsRemembered(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		b, first, second := newBench(t), authoritytest.Key("first"), authoritytest.Key("second")
		stop0, stop1 := b.start(0, false), b.start(1, false)
		check(t, b.join(first, b.application(first, false), ignore))
		b.await("the version", func() bool { return b.status(0).Version == 2 })
		stop0()
		stop1()
		b.start(0, false)
		b.start(2, false)
		b.await("the record", func() bool { return b.status(2).Authorities[0].Admitted == 1 })
		if err := b.join(second, b.application(second, false), ignore); err == nil || !strings.Contains(err.Error(), `2 of 3: "the invitation has been used"`) {
			t.Fatalf("a second use gave %v", err)
		}
	})
}

// TestAnAuthorityCatchesUpBeyondTheKeptVersions has one come back when the version that spent an invitation is long gone.
func TestAnAuthorityCatchesUpBeyondTheKeptVersions(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		b, key := newBench(t), authoritytest.Key("applicant")
		stop0, stop1 := b.start(0, false), b.start(1, false)
		check(t, b.join(key, b.application(key, false), ignore))
		b.await("the version", func() bool { return b.status(0).Version == 2 })
		stop0()
		stop1()
		folder, err := remote.OpenFolder(home.AuthorityDir(b.dir, 0))
		check(t, err)
		for range 2 * roster.Kept {
			next, err := b.Next(folder.Roster(0), folder.Roster(0).FromEpoch+1)
			check(t, err)
			check(t, folder.AddRoster(next))
		}
		b.start(0, false)
		b.start(2, false)
		b.await("the rosters and the record", func() bool {
			status := b.status(2)
			return status.Version == folder.Roster(0).Version && status.Authorities[0].Admitted == 1
		})
	})
}

// TestRestartsInMidVote restarts one of the only two authorities that are up, again and again, until they have signed.
func TestRestartsInMidVote(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		b, key := newBench(t), authoritytest.Key("applicant")
		stops := []func(){b.start(0, false), b.start(1, false)}
		request, joined := b.application(key, false), make(chan error)
		go func() { joined <- b.join(key, request, ignore) }()
		b.await("the request", func() bool { return len(b.status(0).Requests) > 0 || b.status(0).Version > 1 })
		for i := 0; ; i++ {
			select {
			case err := <-joined:
				check(t, err)
				return
			case <-time.After(time.Duration(i) * 20 * time.Millisecond):
				stops[i%2]()
				stops[i%2] = b.start(i%2, false)
			}
		}
	})
}

func TestOfflineVersionReachesTheServices(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		b := newBench(t)
		b.start(0, false)
		b.start(1, false)
		second, err := b.Next(b.Roster, 2)
		check(t, err)
		check(t, b.peer.AddRoster(second))
		c := remote.Dial(b.Keys[0], b.contacts[0])
		defer c.Close()
		_, err = c.Greet(contextOf(t), remote.Hello{}, b.peer.Directory, b.peer)
		check(t, err)
		b.await("the other authority to have it", func() bool { return b.status(1).Version == 2 })

		key := authoritytest.Key("applicant")
		check(t, b.join(key, b.application(key, false), ignore))
	})
}

// TestNothingUnsavedIsShown has an authority's disk refuse its votes, and then its record of what it signs.
func TestNothingUnsavedIsShown(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		for _, blocked := range []string{votesFile, "signed"} {
			b, key := newBenchWith(t, fourRounds), authoritytest.Key("applicant")
			b.start(0, false)
			b.start(1, false)
			b.await("the first save", func() bool {
				_, err := os.Stat(filepath.Join(home.AuthorityDir(b.dir, 1), votesFile))
				return err == nil
			})
			obstacle := filepath.Join(home.AuthorityDir(b.dir, 1), blocked)
			b.await("the obstacle", func() bool {
				if blocked == votesFile {
					return os.Remove(obstacle) == nil && os.Mkdir(obstacle, 0o755) == nil
				}
				return os.WriteFile(obstacle, nil, 0o644) == nil
			})
			var once sync.Once
			check(t, b.join(key, b.application(key, false), func(string) {
				once.Do(func() {
					time.Sleep(b.Genesis.Epoch)
					if b.status(0).Version != 1 {
						t.Errorf("with %s blocked, a version was signed", blocked)
					}
					check(t, os.Remove(obstacle))
				})
			}))
		}
	})
}

func TestStrangersCannotCrowdOutAnApplicant(t *testing.T) {
	t.Parallel()
	b, key := newBench(t), authoritytest.Key("applicant")
	b.start(0, false)
	b.start(1, false)
	var first net.Conn
	for i := range maxConnections + 100 {
		c, err := net.Dial("tcp", b.contacts[0].Address)
		check(t, err)
		defer c.Close()
		if i == 0 {
			first = c
		}
	}
	first.SetReadDeadline(time.Now().Add(remote.Timeout / 2))
	if _, err := io.ReadAll(first); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest connection was kept")
	}
	check(t, b.join(key, b.application(key, false), ignore))

	stranger := remote.Dial(authoritytest.Key("stranger"), b.contacts[0])
	defer stranger.Close()
	for _, path := range []string{statusPath, councilPath + "3", recordsPath + "2"} {
		if _, err := stranger.Get(contextOf(t), path, remote.MaxMessage); err == nil || !strings.Contains(err.Error(), "403") {
			t.Errorf("a stranger's call of %s gave %v", path, err)
		}
	}
}

// BenchmarkHello times both ends of a check-in on a new connection, and of the check of an application.
func BenchmarkHello(b *testing.B) {
	bench := newBench(b)
	bench.start(0, false)
	b.Run("check-in", func(b *testing.B) {
		for b.Loop() {
			c := remote.Dial(bench.Keys[0], bench.contacts[0])
			_, err := c.Greet(b.Context(), remote.Hello{}, bench.peer.Directory, bench.peer)
			check(b, err)
			c.Close()
		}
	})
	s := &service{key: bench.Authorities[0]}
	request := bench.application(authoritytest.Key("applicant"), false)
	b.Run("application", func(b *testing.B) {
		for b.Loop() {
			check(b, s.examine(b.Context(), *request))
		}
	})
}
