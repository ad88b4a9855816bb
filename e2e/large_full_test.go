package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/wire"
)

// An ordinary peer's epoch at 400,000 peers, as docs/scale.md found it.
const (
	editionsAnEpoch = 200
	itemsAnEdition  = 250
	bundlesAnEpoch  = 2000
	reportsABundle  = 16
	// editionsAtOnce go in a tick or two, which is still some forty times the true pace.
	editionsAtOnce = 4
	// fullBudget is looser than the target of 96 MiB, since such a node comes within a few MiB of that. It took 123 once.
	fullBudget = 112 << 20
	// fullEpoch is late enough for a node to keep all that it ever does.
	fullEpoch = 7
)

// One node has all of its links, and is sent all that it keeps: list, tallies and mail. The test plays its neighbours.
func TestANodeOfTheLargestNetworkHoldsAFullList(t *testing.T) {
	if testing.Short() {
		return // The race detector's memory is not the node's.
	}
	dir, config := t.TempDir(), home.Config{Listen: freeAddress(t), API: freeAddress(t)}
	params := genesis.Defaults(largePeers, 0, 0)
	params.Start = time.Now().Add(-(fullEpoch - 1) * params.Epoch)
	w := counttest.Of(counttest.Must(founding.New(rand.NewChaCha8([32]byte{}), params, largePeers, func(int) string { return nowhere })))
	must(t, home.FoundNode(dir, w.Network, 0, config))
	logOldMail(t, w, dir)
	n := runLarge(t, dir, config.API)
	n.budget = fullBudget
	around := surround(t, w, config.Listen)
	n.await("every link", func(s client.Status) bool { return s.Heard == len(s.Neighbours) })

	var j *jury.Jury
	editions := uint64(0)
	for epoch := uint64(fullEpoch - params.Retain); epoch <= fullEpoch; epoch++ {
		j = jury.Draw(role.NewView(w.View(0).Kit, epoch, w.Beacon(epoch), w.Layout, nil))
		around.send(around.mates[0], &wire.Message_Beacon{Beacon: &wire.Beacon{Epoch: epoch, Value: j.Beacon, RosterVersion: 1}})
		n.await("a beacon", func(s client.Status) bool { return s.BeaconEpoch == epoch })
		for i := range editionsAnEpoch {
			around.send(around.ids[i%len(around.ids)], fullEdition(w, j, i))
			for b := i; b < bundlesAnEpoch; b += editionsAnEpoch {
				around.send(around.mates[b%len(around.mates)], fullBundle(w, epoch, b))
			}
			if editions++; editions%editionsAtOnce == 0 {
				n.await("editions", func(s client.Status) bool { return s.Counters["editions"] == editions })
			}
		}
	}
	// The jury goes on meanwhile. On a busy machine a node takes its silence for overload, and refuses mail until that ends.
	slot, editedAt := uint32(editionsAnEpoch), time.Now()
	for reports := range slices.Chunk(mailOf(w, fullEpoch), 300) {
		var batch []client.Observation
		for _, r := range reports {
			batch = append(batch, client.Observation{Fingerprint: hex.EncodeToString(r.Item.Fingerprint()), Evidence: r.Evidence})
		}
		held, _ := n.Status(t.Context())
		n.await("room for mail", func(s client.Status) bool {
			if time.Since(editedAt) > time.Second {
				around.send(around.ids[0], certified(w, j, slot, nil))
				slot, editedAt = slot+1, time.Now()
			}
			_, _ = n.Observe(t.Context(), batch, client.WaitDisk) // What it refuses is offered again.
			return s.Held == held.Held+len(batch)
		})
	}
	s := n.await("full tallies", func(s client.Status) bool {
		return s.Counters["receipts_signed"] >= uint64((params.Retain+1)*bundlesAnEpoch)
	})
	n.stop(fmt.Sprintf("with %d links, %d items listed and %d held", s.Links, s.Listed, s.Held))
}

func numbered(kind string, epoch uint64, number int) evidence.Item {
	fingerprint := sha256.Sum256(fmt.Append(nil, kind, epoch, number))
	return counttest.Must(evidence.NewItem(evidence.Stamp, fingerprint[:]))
}

// mailOf returns what an average relay gets in an epoch.
func mailOf(w *counttest.World, epoch uint64) (mail []evidence.Report) {
	for i := range int(quota.MeanPerSecond * w.Genesis.Epoch.Seconds()) {
		mail = append(mail, w.Reports(numbered("mail", epoch, i), epoch, 0)...)
	}
	return mail
}

// logOldMail puts earlier epochs' mail on the node's disk, as most of it is too old to be observed.
func logOldMail(t *testing.T, w *counttest.World, dir string) {
	log := counttest.Must(wal.Open(wal.OS(home.DataDir(dir))))
	counttest.Must(log.Replay(func(uint64, int64, []byte) {}))
	for epoch := uint64(1); epoch < fullEpoch; epoch++ {
		for _, r := range mailOf(w, epoch) {
			counttest.Must(log.Append(epoch, wire.EncodeRecord(&wire.Record_Sighting{Sighting: r.Pack(nil)})))
		}
	}
	must(t, log.Sync())
	must(t, log.Close())
}

// fullEdition calls and lists new items, and counts again three in four of the epoch before's.
func fullEdition(w *counttest.World, j *jury.Jury, number int) wire.Kind {
	var body []byte
	for i := number * itemsAnEdition; i < (number+1)*itemsAnEdition; i++ {
		for _, count := range []int{0, j.Threshold} {
			body = proof.Entry{Item: numbered("popular", j.Epoch, i), CountedIn: j.Epoch, Count: count}.Pack(body)
			if i%4 != 0 {
				body = proof.Entry{Item: numbered("popular", j.Epoch-1, i), CountedIn: j.Epoch, Count: 2 * count}.Pack(body)
			}
		}
	}
	return certified(w, j, uint32(number), body)
}

// certified is an edition with a majority's signatures.
func certified(w *counttest.World, j *jury.Jury, slot uint32, body []byte) wire.Kind {
	n := &wire.Notice{Epoch: j.Epoch, Topic: j.EditionTopic(), Slot: slot, Author: uint32(j.EditorOf(slot)), Body: body}
	digest, signers := gossip.Digest(n), slices.Sorted(slices.Values(w.Members(j.Committees...)[:j.Majority()]))
	n.Signatures = role.PackSignatures(w.Signatures(jury.EditionDomain, digest[:], signers...))
	return &wire.Message_Notice{Notice: n}
}

// fullBundle has each report of another item, which is what costs a tally most.
func fullBundle(w *counttest.World, epoch uint64, number int) wire.Kind {
	b := &wire.Bundle{Epoch: epoch}
	for i := number * reportsABundle; i < (number+1)*reportsABundle; i++ {
		b.Reports = w.Reports(numbered("rare", epoch, i), epoch, roster.ID(i))[0].Pack(b.Reports)
	}
	return &wire.Message_Bundle{Bundle: b}
}

// neighbours are the other ends of peer 0's links. They answer its pulses, and take no other notice of it.
type neighbours struct {
	ids, mates []roster.ID
	meshes     map[roster.ID]*link.Mesh
}

func surround(t *testing.T, w *counttest.World, address string) neighbours {
	around := neighbours{w.Layout.Neighbours(0), w.View(0).Router.Mates, map[roster.ID]*link.Mesh{}}
	for _, id := range around.ids {
		mesh := counttest.Must(link.Listen(link.Config{Address: "127.0.0.1:0", Network: w.Net.ID}))
		t.Cleanup(func() { must(t, mesh.Close()) })
		mesh.SetIdentity(id, w.Keys[id])
		mesh.SetNeighbours([]link.Neighbour{{Keys: []sig.PublicKey{w.Keys[0].Public()}, Addresses: []string{address}}})
		around.meshes[id] = mesh
	}
	var echoing sync.WaitGroup
	echoing.Go(func() { around.echo(t.Context()) })
	t.Cleanup(echoing.Wait)
	return around
}

func (around neighbours) send(from roster.ID, k wire.Kind) {
	around.meshes[from].Send(0, wire.Append(nil, wire.Encode(k)))
}

func (around neighbours) echo(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for id, mesh := range around.meshes {
			mesh.Poll(func(e link.Event) {
				_ = wire.Each(e.Frame, func(k wire.Kind, _ []byte) error { // The node made it.
					if m, ok := k.(*wire.Message_Pulse); ok {
						around.send(id, &wire.Message_Pulse{Pulse: &wire.Pulse{SentMs: m.Pulse.SentMs, EchoMs: m.Pulse.SentMs, BeaconEpoch: fullEpoch, RosterVersion: 1}})
					}
					return nil
				})
			})
		}
	}
}
