package cluster

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

const struck, fellow = 2, 5

func startHosted(t *testing.T) *Cluster {
	if !liars.MayHost() {
		t.Skip("hosting liars takes the right to raise a priority")
	}
	t.Parallel()
	o := Options{Header: small, Bin: clustertest.Bin(t), HostLiars: true}
	o.Header.Liars = []int{struck, fellow}
	c, err := Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() {
		check(t, c.Deaths())
		check(t, c.Close())
	})
	if c.LiarHost(struck) == nil || c.LiarHost(struck) != c.LiarHost(fellow) {
		t.Fatal("the liars do not share a host")
	}
	return c
}

func statusAt(t *testing.T, api string) client.Status {
	status, _ := client.New(api, &http.Client{Timeout: 5 * time.Second}).Status(t.Context())
	return status
}

func TestAFaultStrikesOneLiarOfAHost(t *testing.T) {
	c := startHosted(t)
	marker := filepath.Join(home.DataDir(home.NodeDir(c.Dir(), struck)), "marker")
	check(t, os.WriteFile(marker, nil, 0o600))
	cut := func(int) error { return c.Partition([][]int{{struck}, {0, 1, 3, 4, fellow, 6, 7}}) }
	for _, step := range []struct {
		name     string
		do, undo func(int) error
	}{
		{"pause", c.Pause, c.Resume},
		{"kill", c.Kill, c.Restart},
		{"pause that ends in a restart", c.Pause, c.Restart},
		{"cut", cut, func(int) error { return c.Heal() }},
		{"wipe", c.Kill, c.Wipe},
	} {
		check(t, step.do(struck))
		eventually(t, "an honest node and the other liar each lack one link after a "+step.name, func() bool {
			why := c.LiarHost(fellow).Ready(fellow)
			return statusAt(t, c.API(0)).Links == 6 && why != nil && strings.Contains(why.Error(), "6 of its 7")
		})
		check(t, step.undo(struck))
		eventually(t, "the liar is back from a "+step.name, func() bool {
			return statusAt(t, c.API(0)).Links == 7 && c.LiarHost(struck).Ready(struck) == nil
		})
		if _, err := os.Stat(marker); (err != nil) != (step.name == "wipe") {
			t.Errorf("after a %s, looking for its data gives %v", step.name, err)
		}
	}
}

func TestAHostedLiarAndItsTwinShareAllLinks(t *testing.T) {
	c := startHosted(t)
	check(t, c.Attack(trace.Line{Attack: trace.Twins, By: []int{struck}}))
	check(t, c.LiarHost(struck).Do(struck, liars.Kill))
	eventually(t, "the twin has them", func() bool { return statusAt(t, "http://"+c.layout.places[struck].twin().API).Links == 7 })
}

func TestHostedLiarsAttack(t *testing.T) {
	c := startHosted(t)
	check(t, c.Attack(trace.Line{Attack: trace.Flood, By: []int{struck}}))
	eventually(t, "the flood is measured", func() bool { return c.Deeds().Sent["ask"].Bytes > 0 })
	eventually(t, "it has reached an honest node", func() bool { return statusAt(t, c.API(0)).Counters["received_bytes_ask"] > 0 })
}

// In a large network, liars are now and then most of a node's neighbours. Here they and two nodes that are down are.
func TestANodeThatNeedsHostedLiarsForHalfOfItsNeighboursCatchesUp(t *testing.T) {
	c := startHosted(t)
	for _, i := range []int{0, 6, 7} {
		check(t, c.Kill(i))
	}
	check(t, c.Restart(0))
	defer func() { t.Logf("its last reason to be stale: %q", statusAt(t, c.API(0)).Why) }()
	eventually(t, "it has caught up", func() bool { return state(t, c, 0) == "fresh" })
}
