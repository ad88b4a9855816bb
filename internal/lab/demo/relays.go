package demo

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// relays stands in for the mail server beside each node.
type relays struct {
	nodes     []*client.Client
	delivered atomic.Int64
}

func newRelays(c *cluster.Cluster, nodes int) *relays {
	r := &relays{}
	via := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 4}}
	for i := range nodes {
		r.nodes = append(r.nodes, client.New(c.API(i), via))
	}
	return r
}

// deliver tells a node of messages, and returns its verdict on the first.
func (r *relays) deliver(ctx context.Context, node int, fingerprints ...string) (client.Verdict, error) {
	var batch []client.Observation
	for _, fingerprint := range fingerprints {
		batch = append(batch, client.Observation{Fingerprint: fingerprint})
	}
	answer, err := r.nodes[node].Observe(ctx, batch, client.WaitNone)
	if err != nil {
		return client.Verdict{}, err
	}
	if refusal := answer.Results[0].Error; refusal != "" {
		return client.Verdict{}, errors.New(refusal)
	}
	r.delivered.Add(int64(len(batch)))
	return answer.Results[0].Verdict, nil
}

// play delivers the background mail, a frame's worth at a time, until the
// context ends. The story does not depend on it, so what a node refuses is dropped.
func (r *relays) play(ctx context.Context, mail *workload.Workload) {
	began, frameEnd := time.Now(), frameEvery
	batches := map[int][]string{}
	_ = mail.Generate(func(line trace.Line) error {
		for ; line.At() >= frameEnd; frameEnd += frameEvery {
			if err := sleepUntil(ctx, began.Add(frameEnd)); err != nil {
				return err
			}
			r.each(func(node int) {
				if len(batches[node]) > 0 {
					_, _ = r.deliver(ctx, node, batches[node]...)
				}
			})
			clear(batches)
		}
		for _, node := range line.To {
			batches[node] = append(batches[node], line.Deliver)
		}
		return nil
	})
}

// ask returns each node's verdicts on some items. A node that does not answer
// gets the zero answer.
func (r *relays) ask(ctx context.Context, fingerprints []string) []client.Results {
	answers := make([]client.Results, len(r.nodes))
	r.each(func(node int) { answers[node], _ = r.nodes[node].Lookups(ctx, fingerprints, "") })
	return answers
}

func (r *relays) each(do func(node int)) {
	var all sync.WaitGroup
	for node := range r.nodes {
		all.Go(func() { do(node) })
	}
	all.Wait()
}
