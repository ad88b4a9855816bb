// Package counttest gives the protocol's tests a network whose every secret
// they know. The same arguments always give the same network.
package counttest

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
	"tallyfold.org/tallyfold/internal/wire"
)

// Epoch is the one that tests take place in. It is late enough for evidence to have expired.
const Epoch = 5

// World is a founded network.
type World struct {
	*founding.Network
	Net    *sig.Network
	Chain  *roster.Chain
	Layout *overlay.Layout

	beacons map[uint64][]byte
}

// New founds a network with 20 s epochs, a threshold of 4, committees of 5, and
// a jury and keepers of 15, unless tune changes that.
func New(t testing.TB, peers int, tune ...func(*genesis.Genesis)) *World {
	t.Helper()
	g := genesis.Defaults(peers, 0, 0)
	g.Start, g.Epoch, g.Schemes = time.Unix(1_800_000_000, 0), 20*time.Second, []string{"stamp", "claim", "dkim"}
	g.CommitteeSize, g.JurySize = 5, min(peers, 15)
	for _, change := range tune {
		change(g)
	}
	founded, err := founding.New(rand.NewChaCha8([32]byte{}), g, peers, nil)
	if err != nil {
		t.Fatal(err)
	}
	return Of(founded)
}

// Of returns the world of a network that a test has founded itself.
func Of(founded *founding.Network) *World {
	w := &World{Network: founded, Net: sig.NewNetwork(founded.Genesis.ID()), beacons: map[uint64][]byte{}}
	w.Chain = Must(roster.NewChain(w.Genesis, w.Net, w.Roster))
	w.Layout = overlay.New(w.Genesis, w.Net.ID, w.Roster)
	return w
}

// Beacon returns an epoch's true beacon.
func (w *World) Beacon(epoch uint64) []byte {
	if w.beacons[epoch] == nil {
		shares := map[int][]byte{}
		for i, id := range w.Roster.Keepers {
			shares[i] = beacon.BLS.Sign(w.Shares(id)[0], w.Net.ID, epoch)
		}
		w.beacons[epoch] = Must(beacon.BLS.Combine(w.Roster.Beacon, shares))
	}
	return slices.Clone(w.beacons[epoch])
}

// Now returns the start of Epoch, for a peer that has been running for a minute.
func (w *World) Now() clock.Time {
	return clock.Time{Wall: w.Genesis.StartOf(Epoch), Mono: time.Minute}
}

// View returns Epoch as a peer sees it, with an empty log and a link up to each neighbour.
func (w *World) View(self roster.ID) *role.View {
	k := &role.Kit{
		Self: self, Keys: w.Keys[self : self+1], Genesis: w.Genesis, Network: w.Net, Rosters: w.Chain,
		Random: rand.New(rand.NewPCG(1, uint64(self))), Office: post.NewOffice(), Disk: role.NewDisk(replayed(Log())),
		List: list.New(), Now: w.Now(), InTouch: true, Counters: map[string]uint64{},
	}
	Pass(k, 0)
	for _, id := range w.Layout.Neighbours(self) {
		k.Office.LinkUp(id)
		k.Office.Hear(id, &wire.Pulse{EchoMs: uint64(k.Now.Mono.Milliseconds())})
	}
	return role.NewView(k, Epoch, w.Beacon(Epoch), w.Layout, post.NewRouter(k.Office, w.Layout, self))
}

// Log returns a log in memory, not yet replayed, that has these records in Epoch.
func Log(records ...[]byte) *wal.Log {
	fs := memfs.New()
	log := replayed(Must(wal.Open(fs)))
	for _, record := range records {
		Must(log.Append(Epoch, record))
	}
	Must(0, log.Sync())
	return Must(wal.Open(fs))
}

func replayed(log *wal.Log) *wal.Log {
	Must(log.Replay(func(uint64, int64, []byte) {}))
	return log
}

// Pass moves both of a peer's clocks on.
func Pass(k *role.Kit, d time.Duration) {
	k.Now = k.Now.Add(d)
	k.Office.Advance(k.Now.Mono)
}

// Sent is a message on its way to a neighbour.
type Sent struct {
	To      roster.ID
	Kind    wire.Kind
	Encoded []byte
}

// Flush returns the messages that are due to leave, but for pulses.
func Flush(o *post.Office) (sent []Sent) {
	o.Flush(&wire.Pulse{}, func(to roster.ID, frame []byte) {
		Must(0, wire.Each(frame, func(k wire.Kind, encoded []byte) error {
			if _, pulse := k.(*wire.Message_Pulse); !pulse {
				sent = append(sent, Sent{to, k, encoded})
			}
			return nil
		}))
	})
	return sent
}

// Item returns a different stamped item for each number.
func Item(n int) evidence.Item {
	return Must(evidence.NewItem(evidence.Stamp, binary.BigEndian.AppendUint64([]byte("campaign"), uint64(n))))
}

// Reports returns the holders' true reports of an item that was delivered at the start of an epoch.
func (w *World) Reports(item evidence.Item, epoch uint64, holders ...roster.ID) (reports []evidence.Report) {
	for _, id := range holders {
		stamp := evidence.NewStamp(w.Net, 0, w.Source, item.Fingerprint(), id, w.Genesis.StartOf(epoch))
		reports = append(reports, evidence.Report{Item: item, Holder: id, Evidence: stamp})
	}
	return reports
}

// Signatures returns each signer's on a body.
func (w *World) Signatures(d sig.Domain, body []byte, signers ...roster.ID) (signatures []role.Signature) {
	for _, id := range signers {
		signatures = append(signatures, role.Signature{Signer: id, Bytes: w.Net.Sign(w.Keys[id], d, body)})
	}
	return signatures
}

// Members returns those of some committees.
func (w *World) Members(committees ...int) (members []roster.ID) {
	for _, c := range committees {
		members = append(members, w.Layout.Members(c)...)
	}
	return members
}

// Spoil returns a copy with one bit changed, late enough to be in any signature that ends it.
func Spoil(b []byte) []byte {
	b = slices.Clone(b)
	b[max(0, len(b)-8)] ^= 1
	return b
}

// Forge returns the report with evidence that does not hold.
func Forge(r evidence.Report) evidence.Report {
	r.Evidence = Spoil(r.Evidence)
	return r
}

// Must is for steps that only a mistake in a test can make fail.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
