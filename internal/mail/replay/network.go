package replay

// This file stands in for the network.

import (
	"encoding/hex"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Rule says when a key is listed: when so many earlier messages had it, within so long.
type Rule struct {
	Copies int
	// Within is zero for the network's rule: in one epoch of the default length, and the Window before it, which is at least an epoch.
	Within, Window time.Duration
}

// NetworkCopies is how many relays it takes to list a key, by default, in a network of up to 1,000.
const NetworkCopies = 4

var epoch = genesis.Defaults().Epoch

// joins says whether two copies are counted together.
func (r Rule) joins(first, last time.Time) bool {
	if r.Within > 0 {
		return last.Sub(first) <= r.Within
	}
	return last.Truncate(epoch).Sub(first.Truncate(epoch)) < max(r.Window, epoch)+epoch
}

// network is a [judge.Network] in which nobody lies, and nothing is cleared.
type network struct {
	rule    Rule
	now     time.Time
	tallies map[string]tally
	// observed has the keys of the message in hand, which do not count for it.
	observed []string
}

// tally has the latest arrivals of one key, and the last of them that left it listed.
type tally struct {
	arrivals []time.Time
	listed   *time.Time
}

// count adds one holder to each key that was observed.
func (n *network) count() {
	at := n.now
	for _, key := range n.observed {
		t := n.tallies[key]
		t.arrivals = append(t.arrivals[max(0, len(t.arrivals)+1-n.rule.Copies):], at)
		if len(t.arrivals) == n.rule.Copies && n.rule.joins(t.arrivals[0], at) {
			t.listed = &at
		}
		n.tallies[key] = t
	}
	n.observed = n.observed[:0]
}

func (*network) Schemes() []string { return []string{evidence.Claim.String()} }

func (n *network) Observe(observations []client.Observation) []error {
	for _, o := range observations {
		if !slices.Contains(n.observed, o.Fingerprint) {
			n.observed = append(n.observed, o.Fingerprint)
		}
	}
	return nil
}

func (n *network) LookUp(scheme string, key []byte) client.Verdict {
	v := client.Verdict{Fingerprint: hex.EncodeToString(key), Scheme: scheme, Status: client.NotPopular}
	switch listed := n.tallies[v.Fingerprint].listed; {
	case listed == nil:
	case n.now.Truncate(epoch).Sub(listed.Truncate(epoch)) <= rules.Retain*epoch:
		v.Status, v.Count = client.Popular, n.rule.Copies
	case n.now.Sub(*listed) <= remember.MaxAge:
		v.Remembered = &client.Memory{AgeSeconds: int64(n.now.Sub(*listed).Seconds())}
	}
	return v
}

func (*network) Read(read func())                           { read() }
func (*network) Keep(string, []byte)                        {}
func (*network) ClearedBy([]byte, func([]string) bool) bool { return false }
