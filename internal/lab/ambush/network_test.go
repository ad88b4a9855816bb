package ambush

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// peers makes three committees, two of them a seat short, with every peer linked to every other.
	peers = 34
	epoch = 1 // in which the attacks are made
)

// network runs honest machines. A test makes liars of some by speaking for them, and by dropping what they say.
type network struct {
	*testing.T
	founded         *founding.Network
	signer          *sig.Network
	nodes           []*node
	elapsed         time.Duration
	items           uint64
	excerptsChecked int
	// tap sees each message on its way, and says whether it arrives.
	tap func(from, to roster.ID, k wire.Kind, size int) bool
}

type node struct {
	*peer.Peer
	log     *countingLog
	started time.Duration
	ahead   time.Duration // its clock
	// tickTook is the real time of its last tick.
	tickTook time.Duration
}

// countingLog shows how many reports a member checks, as it must read each one back.
type countingLog struct {
	*wal.Log
	reads int
}

func (l *countingLog) Read(epoch uint64, offset int64, into []byte) error {
	l.reads++
	return l.Log.Read(epoch, offset, into)
}

// start returns once every peer is current.
func start(t *testing.T) *network { return startWith(t, func(*genesis.Genesis) {}) }

// startWith is start, with other parameters.
func startWith(t *testing.T, change func(*genesis.Genesis)) *network {
	t.Parallel()
	g := genesis.Defaults(peers, 0, 0)
	g.Start, g.Epoch, g.Schemes = time.Unix(1_800_000_000, 0), 32*time.Second, []string{"stamp", "claim"}
	change(g)
	founded, err := founding.New(rand.NewChaCha8([32]byte{}), g, peers, nil)
	if err != nil {
		t.Fatal(err)
	}
	n := &network{T: t, founded: founded, nodes: make([]*node, peers)}
	n.signer = sig.NewNetworkWith(founded.Genesis.ID(), forgeable{&n.excerptsChecked})
	for _, key := range founded.Authorities[:founded.Genesis.Quorum] {
		if founded.Roster, err = founded.Roster.Sign(founded.Genesis, n.signer, key); err != nil {
			t.Fatal(err)
		}
	}
	n.tap = func(roster.ID, roster.ID, wire.Kind, int) bool { return true }
	for id := range roster.ID(peers) {
		n.boot(id)
	}
	n.await("the start", 10*time.Second, func() bool { return !slices.ContainsFunc(founded.Roster.IDs(), n.stale) })
	return n
}

// boot starts a peer on an empty disk, and links it to the others.
func (n *network) boot(id roster.ID) {
	log, err := wal.Open(memfs.New())
	if err != nil {
		n.Fatal(err)
	}
	n.nodes[id] = &node{log: &countingLog{Log: log}, started: n.elapsed}
	n.nodes[id].Peer, err = peer.New(peer.Config{
		Genesis: n.founded.Genesis, Network: n.signer, Beacon: beacon.BLS, Rosters: []*roster.Roster{n.founded.Roster},
		Keys: n.founded.Keys[id : id+1], Shares: n.founded.Shares(id), Log: n.nodes[id].log, Seed: [32]byte{byte(id)},
	}, n.now(id))
	if err != nil {
		n.Fatal(err)
	}
	for other := range roster.ID(peers) {
		if other != id && n.nodes[other] != nil {
			n.nodes[id].LinkUp(n.now(id), other)
			n.nodes[other].LinkUp(n.now(other), id)
		}
	}
}

func (n *network) wall() time.Time { return n.founded.Genesis.Start.Add(n.elapsed) }

func (n *network) now(id roster.ID) clock.Time {
	return clock.Time{Wall: n.wall().Add(n.nodes[id].ahead), Mono: n.elapsed - n.nodes[id].started}
}

func (n *network) stale(id roster.ID) bool { return n.nodes[id].Standing().Stale(n.now(id)) != "" }

func (n *network) view(id roster.ID) *role.View { return n.nodes[id].View(epoch) }

// tick moves every peer on, and then delivers what they sent.
func (n *network) tick() {
	n.elapsed += peer.TickEvery
	frames := make([][]peer.Frame, peers)
	for id, p := range n.nodes {
		began := time.Now()
		fx := p.Tick(n.now(roster.ID(id)))
		p.tickTook = time.Since(began)
		if frames[id] = fx.Frames; fx.Sync {
			p.Synced(p.log.Sync())
		}
	}
	for from := range roster.ID(peers) {
		for _, f := range frames[from] {
			var passed []byte
			err := wire.Each(f.Bytes, func(k wire.Kind, encoded []byte) error {
				if n.tap(from, f.To, k, len(encoded)) {
					passed = wire.Append(passed, encoded)
				}
				return nil
			})
			if err == nil {
				err = n.nodes[f.To].Receive(n.now(f.To), from, passed)
			}
			if err != nil {
				n.Fatalf("peer %d cannot read what peer %d sent: %v", f.To, from, err)
			}
		}
	}
}

func (n *network) run(d time.Duration) {
	for end := n.elapsed + d; n.elapsed < end; {
		n.tick()
	}
}

// await calls done before each tick, and fails the test if it is not true in time.
func (n *network) await(what string, limit time.Duration, done func() bool) {
	n.Helper()
	for end := n.elapsed + limit; !done(); n.tick() {
		if n.elapsed >= end {
			n.Fatalf("waited %v for %s", limit, what)
		}
	}
}

// say gives a peer a message from a liar.
func (n *network) say(liar, to roster.ID, k wire.Kind) {
	_ = n.nodes[to].Receive(n.now(to), liar, wire.Append(nil, wire.Encode(k))) // It may well be malformed.
}

// mates returns a peer's committee without it.
func (n *network) mates(id roster.ID) []roster.ID { return n.view(id).Router.Mates }

// item returns a new item whose own committee is the given one.
func (n *network) item(scheme evidence.Scheme, committee int) evidence.Item {
	for {
		n.items++
		item, err := evidence.NewItem(scheme, binary.BigEndian.AppendUint64(make([]byte, 8), n.items))
		if err != nil {
			n.Fatal(err)
		}
		if n.view(0).Committee(item, 0) == committee {
			return item
		}
	}
}

// report returns true evidence that a peer holds an item.
func (n *network) report(item evidence.Item, holder roster.ID) evidence.Report {
	r := evidence.Report{Item: item, Holder: holder}
	if item.Scheme() == evidence.Claim {
		r.Evidence = evidence.NewClaim(n.signer, n.founded.Keys[holder], item.Fingerprint(), holder, n.wall())
	} else {
		r.Evidence = evidence.NewStamp(n.signer, 0, n.founded.Source, item.Fingerprint(), holder, n.wall())
	}
	return r
}

// forgery is a report that is right in all but its signature.
func (n *network) forgery(item evidence.Item, holder roster.ID) evidence.Report {
	r := n.report(item, holder)
	r.Evidence[len(r.Evidence)-2]++
	return r
}

// deliver has a peer see an item.
func (n *network) deliver(item evidence.Item, holder roster.ID) evidence.Report {
	r := n.report(item, holder)
	if _, err := n.nodes[holder].Observe(n.now(holder), item, r.Evidence); err != nil {
		n.Fatal(err)
	}
	return r
}

// awaitTallied waits until a member has so many reports.
func (n *network) awaitTallied(member roster.ID, reports int, limit time.Duration) {
	n.Helper()
	n.await(fmt.Sprintf("member %d to have %d reports", member, reports), limit, func() bool {
		return n.nodes[member].Status(n.now(member)).TalliedReports >= reports
	})
}

// parcel is a message from an origin to one peer, as the last hop of a lane would bring it.
func (n *network) parcel(origin roster.ID, lane int, to roster.ID, k wire.Kind) wire.Kind {
	const toSeat = 2
	place := n.view(to).Router.Home
	return &wire.Message_Parcel{Parcel: &wire.Parcel{
		RosterVersion: 1, Origin: uint32(origin), Lane: uint32(lane),
		Committee: uint32(place.Committee), To: uint32(toSeat + place.Seat), Message: wire.Encode(k),
	}}
}
