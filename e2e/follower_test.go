package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// spawn runs a program until the test ends, or until kill is called.
func (n network) spawn(program string, args ...string) (kill func()) {
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = n.t.Output(), n.t.Output()
	n.must(cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill() // It may have been killed already.
		_ = cmd.Wait()
	}
	n.t.Cleanup(kill)
	return kill
}

// await waits until a node's status passes a test.
func (n network) await(c *client.Client, what string, holds func(client.Status) bool) (status client.Status) {
	n.t.Helper()
	n.eventually(func() (err error) {
		if status, err = c.Status(n.t.Context()); status.Network == nil || !holds(status) {
			return fmt.Errorf("waiting for %s: %v, %+v, cause %v", what, err, status, status.Cause)
		}
		return nil
	})
	return status
}

func isCurrent(s client.Status) bool { return !s.Stale }

func staleBecause(words string) func(client.Status) bool {
	return func(s client.Status) bool { return s.Cause != nil && strings.Contains(s.Cause.Found, words) }
}

// submit has the authorities make the next roster version, as soon as they may.
func (n network) submit(change func(*roster.Draft)) *roster.Roster {
	n.t.Helper()
	next, err := n.Founded().Next(n.Roster(), n.Genesis().EpochAt(time.Now())+roster.Notice+1, change)
	n.must(err)
	_, err = n.client(0).AddRoster(n.t.Context(), next.Encode())
	n.must(err)
	return next
}

func TestAFollowerServesTheListThroughChangesAndFaults(t *testing.T) {
	t.Parallel()
	n := start(t, 4*time.Second)
	ctx, dir := t.Context(), t.TempDir()
	early := newMessage("listed before the follower came")
	n.deliver(early, client.WaitDisk, 0, 1, 2, 3)
	n.awaitListed(0, early, threshold)

	api, dns := freeAddress(t), freeAddress(t)
	program, status := filepath.Join(clustertest.Bin(t), "tallyfold"), n.current(0)
	kill := n.spawn(program, "follow", "--dir", dir, "--api", api, "--dns", dns, fmt.Sprintf("%x@%s", []byte(status.Network), status.Address))
	follower := client.New("http://"+api, nil)
	lists := func(m message) error {
		got, err := follower.Lookup(ctx, m.fingerprint, "stamp")
		if err == nil && got.Status != client.Popular {
			err = fmt.Errorf("the follower says %+v", got)
		}
		return err
	}
	n.await(follower, "the follower", isCurrent)
	n.must(lists(early))
	n.await(n.client(0), "a member to count it", func(s client.Status) bool { return s.Followers == 1 })
	if _, err := resolverAt(dns).LookupHost(ctx, early.fingerprint[:32]+"."+early.fingerprint[32:]+".tallyfold.internal."); err != nil {
		t.Errorf("by DNS: %v", err)
	}
	if got, err := follower.Observe(ctx, []client.Observation{{Fingerprint: early.fingerprint}}, client.WaitSaved); err != nil ||
		got.Results[0].Status != client.Popular || got.Results[0].State != "" {
		t.Errorf("an observation: %+v, %v", got, err)
	}
	if output, err := n.tallyfold("", "doctor", "--dir", dir); err != nil {
		t.Errorf("doctor: %v\n%s", err, output)
	}

	// The next version retires the source of stamps. Its reports must not get their holders banned.
	next := n.submit(func(d *roster.Draft) {
		p := d.ChangePolicy(n.Genesis())
		p.Schemes, p.Sources[0] = []string{"claim"}, sig.PublicKey{}
	})
	n.await(n.client(0), "its last epoch", func(s client.Status) bool { return s.Epoch+1 >= next.FromEpoch })
	_, err := n.client(0).Observe(ctx, n.stamped(0, newMessage("the last stamp")), client.WaitDisk)
	n.must(err)
	before := n.await(follower, "the next version", func(s client.Status) bool { return !s.Stale && s.Epoch >= next.FromEpoch })
	claimed := newMessage("claimed under the next version")
	for i := range threshold {
		_, err := n.client(i).Observe(ctx, []client.Observation{{Fingerprint: claimed.fingerprint}}, client.WaitSaved)
		n.must(err)
	}
	n.eventually(func() error {
		got, err := follower.Certificate(ctx, claimed.fingerprint, "")
		if err == nil && (got.RosterVersion != next.Version || got.Scheme != "claim") {
			err = fmt.Errorf("the certificate is %+v", got)
		}
		return err
	})
	for i := range peers {
		if bans := n.current(i).Counters["bans"]; bans > 0 {
			t.Errorf("node %d has banned an honest neighbour", i)
		}
	}

	kill()
	n.must(os.RemoveAll(home.DataDir(dir)))
	n.spawn(program, "run", "--dir", dir)
	if after := n.await(follower, "an epoch", func(s client.Status) bool { return s.Epoch > 0 }); after.Epoch < before.Epoch {
		t.Errorf("the epoch went from %d to %d", before.Epoch, after.Epoch)
	}

	n.each(n.Pause, 5, 6)
	n.await(n.client(0), "a warning", func(s client.Status) bool { return len(s.Warnings) == 1 && s.Warnings[0].Topic == "absence" })
	n.each(n.Pause, 3, 4)
	n.await(follower, "staleness", staleBecause("half of the network is down"))
	if got, err := follower.Lookup(ctx, claimed.fingerprint, ""); err != nil || got.Status != client.Stale {
		t.Errorf("a stale follower says %+v, %v", got, err)
	}
	n.each(n.Resume, 3, 4, 5, 6)
	n.await(follower, "recovery", isCurrent)
}

func resolverAt(address string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", address)
	}}
}

func TestAHangupDoesNotEndFollowWhileItFetches(t *testing.T) {
	t.Parallel()
	n := network{t: t}
	member, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	defer member.Close()
	follow := exec.Command(filepath.Join(clustertest.Bin(t), "tallyfold"), "follow", "--dir", t.TempDir(), strings.Repeat("ab", 32)+"@"+member.Addr().String())
	n.must(follow.Start())
	conn, err := member.Accept()
	n.must(err)
	defer conn.Close()
	n.must(follow.Process.Signal(syscall.SIGHUP))
	if err := follow.Wait(); follow.ProcessState.ExitCode() != 1 {
		t.Errorf("it should have failed for the member's silence, and ended with: %v", err)
	}
}
