//go:build mail

package mail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	peers     = 7
	threshold = 4
	// epochSeconds is long enough that a slow machine delivers a whole campaign
	// while its first copy is held. A listing does not wait for an epoch to end.
	epochSeconds = 120
)

// network is a running cluster whose methods fail the test.
type network struct {
	*cluster.Cluster
	t testing.TB
}

// start runs a network of seven peers that accepts these schemes.
func start(t testing.TB, schemes ...string) network {
	t.Helper()
	return startWith(t, cluster.Options{Header: header(schemes...)})
}

// header has the window that `tallyfold init` gives.
func header(schemes ...string) trace.Header {
	h := trace.Header{Nodes: peers, Epoch: epochSeconds, Epochs: 1, Popular: 5.0 / peers, Rare: 2.0 / peers, Schemes: schemes}
	h.Window = h.Sizes().LongestWindow(peers).Seconds()
	return h
}

// lapsing is for a test that sends copies until one is only remembered. Within a window, each would have the message listed again.
func lapsing(epoch float64) trace.Header {
	h := header("claim")
	h.Epoch, h.Window = epoch, 0
	return h
}

// withEitherWindow runs a test in which listings lapse: with no window, and with that of `tallyfold init`.
func withEitherWindow(t *testing.T, epoch float64, test func(*testing.T, trace.Header)) {
	t.Parallel()
	usual := header("claim")
	usual.Epoch = epoch
	for name, h := range map[string]trace.Header{"one epoch": lapsing(epoch), "the default": usual} {
		t.Run(name, func(t *testing.T) { test(t, h) })
	}
}

// startWith gives a network the trust that `tallyfold init` does.
func startWith(t testing.TB, o cluster.Options) network {
	t.Helper()
	o.Distrusts = genesis.Anyone
	return startTrusting(t, o)
}

// startTrusting trusts all whom the options do not name. Liars can then make anything popular.
func startTrusting(t testing.TB, o cluster.Options) network {
	t.Helper()
	o.Bin, o.Partitions = clustertest.Bin(t), cluster.None
	c, err := cluster.Start(t.Context(), o)
	must(t, err)
	t.Cleanup(func() {
		if err := errors.Join(c.Deaths(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	clustertest.ShowLogsOnFailure(t, c.Dir())
	return network{c, t}
}

func (n network) client(i int) *client.Client { return client.New(n.API(i), nil) }

func (n network) nodeDir(i int) string { return home.NodeDir(n.Dir(), i) }

// ownSource stands for [network.sourceDir] among a relay's flags.
const ownSource = "$SOURCE"

// sourceDir gives the nodes the three sources in turn.
func (n network) sourceDir(i int) string {
	return home.SourceDir(n.Dir()) + []string{"", "-1", "-2"}[i%3]
}

func (n network) flagsAt(i int, flags []string) []string {
	return lo.ReplaceAll(flags, ownSource, n.sourceDir(i))
}

// allow replaces node i's allow list. The node notices within a second.
func (n network) allow(i int, list string) {
	n.t.Helper()
	must(n.t, os.WriteFile(filepath.Join(n.nodeDir(i), allow.FileName), []byte(list), 0o644))
}

// keysOf returns a message's copy key, which only hints if there is a signer.
func keysOf(t testing.TB, message, signer string) []string {
	t.Helper()
	return keysOfKind(t, message, signer, "", "copy")
}

// keysOfKind returns those that `tallyfold fingerprint --all` prints with one of the kinds.
func keysOfKind(t testing.TB, message, signer string, kinds ...string) (keys []string) {
	t.Helper()
	printed, err := run(t, message, "tallyfold", "fingerprint", "--all", "--signer", signer)
	must(t, err)
	for line := range strings.Lines(printed) {
		if key, kind, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(kinds, kind) {
			keys = append(keys, key)
		}
	}
	return keys
}

// claim has node i report keys, trying again while it is busy.
func (n network) claim(i int, keys []string) {
	n.t.Helper()
	var observations []client.Observation
	for _, key := range keys {
		observations = append(observations, client.Observation{Fingerprint: key, Scheme: "claim"})
	}
	eventually(n.t, func() error {
		_, err := n.client(i).Observe(n.t.Context(), observations, client.WaitDisk)
		return err
	})
}

// senders runs `tallyfold senders` at node i.
func (n network) senders(i int, args ...string) {
	n.t.Helper()
	awaitOutput(n.t, " known.\n", "", "tallyfold", slices.Concat([]string{"senders"}, args, []string{"--dir", n.nodeDir(i)})...)
}

// seed gives node i a mailbox with five aligned messages from each domain, over 40 days.
func (n network) seed(i int, domains ...string) {
	n.t.Helper()
	var mbox strings.Builder
	for _, domain := range domains {
		for daysAgo := 41; daysAgo > 0; daysAgo -= 10 {
			at := time.Now().AddDate(0, 0, -daysAgo)
			fmt.Fprintf(&mbox, "From office@%[1]s %[2]s\nAuthentication-Results: mx.example; dkim=pass header.d=%[1]s\n"+
				"Received: by mx.example; %[3]s\nFrom: office@%[1]s\n\nHello.\n\n", domain, at.Format(time.ANSIC), at.Format(time.RFC1123Z))
		}
	}
	n.senders(i, "seed", putFile(n.t, n.t.TempDir(), "mbox", mbox.String()))
}

// awaitStatus waits until node i says that of an item, such as client.Popular.
func (n network) awaitStatus(i int, scheme, fingerprint, status string) {
	n.t.Helper()
	eventually(n.t, func() error {
		got, err := n.client(i).Lookup(n.t.Context(), fingerprint, scheme)
		if err == nil && got.Status != status {
			err = fmt.Errorf("node %d says %+v, want %s", i, got, status)
		}
		return err
	})
}

// onceLapsed awaits a check that sends node i a copy of a remembered message.
// Within a window each copy has that listed again, so each try waits for the listing to lapse.
func (n network) onceLapsed(h trace.Header, i int, key string, check func() error) {
	n.t.Helper()
	if h.Window == 0 {
		eventually(n.t, check)
		return
	}
	n.awaitStatus(i, "claim", key, client.NotPopular)
	eventually(n.t, func() error {
		n.awaitStatus(i, "claim", key, client.NotPopular)
		return check()
	})
}
