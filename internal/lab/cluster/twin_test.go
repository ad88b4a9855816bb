package cluster

import (
	"net/http"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

func TestTwinsCompeteForLinks(t *testing.T) {
	t.Parallel()
	const liar = 2
	o := Options{Header: small, Bin: clustertest.Bin(t)}
	o.Header.Liars = []int{liar}
	c, err := Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, c.Close()) })
	for range 2 { // The second changes nothing.
		check(t, c.Attack(trace.Line{Attack: trace.Twins, By: o.Header.Liars}))
	}
	n := c.nodes[liar]
	if first, second := n.pid(), n.twin.pid(); first == 0 || second == 0 || first == second {
		t.Fatalf("the two programs have the process ids %d and %d", first, second)
	}

	ask := func(api string) client.Status {
		status, _ := client.New(api, &http.Client{Timeout: 5 * time.Second}).Status(t.Context())
		return status
	}
	twinAPI := "http://" + c.layout.places[liar].twin().API
	eventually(t, "the twin has taken a link under the same key", func() bool {
		status := ask(twinAPI)
		return status.Peer == liar && status.Counters["link_received_frames"] > 0
	})
	eventually(t, "an honest neighbour is current", func() bool { return state(t, c, 0) == "fresh" })

	check(t, c.Kill(liar))
	if n.twin.pid() != 0 {
		t.Error("a kill of the peer left its twin running")
	}
	check(t, c.Deaths())
}
