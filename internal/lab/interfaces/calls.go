package interfaces

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const listedItems = 200

// calls times each port of a node that lists a few items, and remembers many more.
func (b bench) calls(ctx context.Context) error {
	return b.on(ctx, trace.Header{Epoch: 600}, func(n network) error {
		listed, unlisted, past := newDigests(listedItems), newDigests(listedItems), newDigests(b.Remembered)
		if err := b.restart(ctx, n, fmt.Sprint(b.Remembered, " remembered"), func() error { return n.remember(past) }); err != nil {
			return err
		}
		if err := errors.Join(n.list(ctx, listed), n.insist(ctx, timed, slices.Concat(listed, unlisted))); err != nil {
			return err
		}
		hit := oneOf(listed, true)
		if len(past) > 0 {
			hit = either(hit, oneOf(past, true))
		}
		milter := b.command(ctx, "tallyfold", "milter", "--dir", n.dir, "--resolver", "127.0.0.1:9",
			"--listen", beside(n.address, milterPort), "--scan", beside(n.address, scanPort))
		end, err := b.serveOnItsCore(milter, func() error { return awaitListener(ctx, beside(n.address, scanPort)) })
		if err != nil {
			return err
		}
		defer end()
		half, repeat := either(hit, fresh), either(oneOf(listed, true), oneOf(unlisted, false))
		for _, l := range slices.Concat(n.lookups(half, repeat), n.mail(milter.Process.Pid), n.sightings(half)) {
			l.pids = append(l.pids, n.PID(timed))
			l.alongside = func(ctx context.Context) error { return b.profile(ctx, n, l.name) }
			if err := b.run(ctx, l); err != nil {
				return fmt.Errorf("%s: %w", l.name, err)
			}
		}
		return nil
	})
}

// remember writes past listings into the folder of the timed node, which must be down.
func (n network) remember(past []digest) error {
	store := remember.New(filepath.Join(n.dir, "data", "remembered"), remember.DefaultBudgetBytes)
	defer store.Close()
	err := store.Load()
	for some := range slices.Chunk(past, 100_000) {
		for _, d := range some {
			item, _ := evidence.NewItem(evidence.Claim, d[:]) // The length is right.
			store.Note(item, time.Now().Add(-time.Hour))
		}
		err = errors.Join(err, store.Flush())
	}
	return err
}

func (n network) insist(ctx context.Context, relay int, digests []digest) error {
	return await(ctx, "a node to take mail", func() bool { return n.observe(ctx, relay, digests) == nil })
}

func (n network) list(ctx context.Context, digests []digest) error {
	for relay := range holders {
		if err := n.insist(ctx, relay, digests); err != nil {
			return err
		}
	}
	return await(ctx, "the listings", func() bool {
		status, err := n.apis[timed].Status(ctx)
		return err == nil && status.Listed == len(digests) && status.Held == 0
	})
}

func awaitListener(ctx context.Context, address string) error {
	return await(ctx, "a listener at "+address, func() bool {
		c, err := net.Dial("tcp", address)
		return err == nil && c.Close() == nil
	})
}

// In refill a node earns a whole burst.
const ms, refill = time.Millisecond, 10 * time.Second

// lookups take nothing of the node's quota.
func (n network) lookups(half, repeat mix) []load {
	at := n.address.String()
	return []load{
		{name: "GET /v1/items", target: 35_000, dial: getItems(at, half), clients: 16, pause: 2 * ms, samples: 1000},
		{name: "DNS list", target: 110_000, dial: datagrams(beside(n.address, dnsPort), dnsList, half), clients: 1, open: mostOpen, pause: 2 * ms, samples: 1000},
		{name: "Pyzor info", target: 130_000, dial: datagrams(at, pyzor("info"), half), clients: 1, open: mostOpen, pause: 2 * ms, samples: 1000},
		{name: "Pyzor check, repeats", target: 120_000, dial: datagrams(at, pyzor("check"), repeat), clients: 1, open: mostOpen, pause: 2 * ms, samples: 1000, warm: time.Second},
		{name: "observe 1, repeats", dial: postObservations(at, repeat, 1), clients: 64, pause: 2 * ms, samples: 500},
		{name: "observe 100, repeats", dial: postObservations(at, repeat, 100), items: 100, clients: 4, pause: 10 * ms, samples: 100},
	}
}

func (n network) mail(milterPID int) (loads []load) {
	for i, s := range sizes {
		l := load{clients: 4, pause: 5 * ms, samples: s.samples, pids: []int{milterPID}}
		if i == 0 { // More would be over the node's quota, and wait in the milter's folder.
			l.burst, l.rest = 1500, refill/2
		}
		l.name, l.target, l.dial = "scan, "+s.name, s.scanTarget, scans(beside(n.address, scanPort), s.bytes)
		loads = append(loads, l)
		l.name, l.target, l.dial = "milter, "+s.name, s.milterTarget, milters(beside(n.address, milterPort), s.bytes)
		loads = append(loads, l)
	}
	return loads
}

// sightings are new. The last of them leave a backlog.
func (n network) sightings(half mix) []load {
	at := n.address.String()
	checks := datagrams(at, pyzor("check"), half)
	return []load{
		{name: "observe 1, a burst", target: 12_000, dial: postObservations(at, fresh, 1), clients: 64, pause: 5 * ms, samples: 500, burst: 9000, rest: refill},
		{name: "observe 100, a burst", target: 35_000, dial: postObservations(at, fresh, 100), items: 100, clients: 4, pause: 100 * ms, samples: 30, burst: 10_000, rest: refill},
		{name: "observe 1,000, a burst", target: 35_000, dial: postObservations(at, fresh, 1000), items: 1000, clients: 2, pause: 500 * ms, samples: 10, burst: 10_000, rest: refill},
		{name: "observe 100, sustained", dial: postObservations(at, fresh, 100), items: 100, clients: 4, warm: 2 * time.Second},
		{name: "Pyzor check, half new, a burst", dial: checks, clients: 1, open: mostOpen, pause: 5 * ms, samples: 500, burst: 12_000, rest: refill},
		{name: "Pyzor check, half new, sustained", target: 100_000, dial: checks, clients: 1, open: mostOpen, warm: 2 * time.Second},
	}
}
