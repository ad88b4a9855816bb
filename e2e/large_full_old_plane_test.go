//go:build !streams

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// An ordinary peer's epoch at 400,000 peers.
const (
	updatesAnEpoch = 200
	itemsAnUpdate  = 250
	batchesAnEpoch = 2000
	reportsABatch  = 16
	// updatesAtOnce go in a tick or two, which is still some forty times the true pace.
	updatesAtOnce = 4
	// fullEpoch is late enough for a node to keep all that it ever does.
	fullEpoch = 7
)

func TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget(t *testing.T) {
	if testing.Short() {
		return // The race detector's memory is not the node's.
	}
	fillLargeNode(t, 112<<20)
}

// One node has all of its links, and is sent all that it keeps: list, tallies and mail. The test plays its neighbours.
func fillLargeNode(t *testing.T, budget int) {
	dir, config := t.TempDir(), home.Config{Listen: freeAddress(t), API: freeAddress(t)}
	w := foundLarge(time.Now().Add(-(fullEpoch-1)*genesis.Defaults().Epoch), config.Listen)
	must(t, home.FoundNode(dir, w.Founded, 0, config))
	logOldMail(t, w, dir)
	rare := itemsOfPeer0(w, batchesAnEpoch*reportsABatch)
	n := runLarge(t, dir, config.API, budget)
	around := surround(t, w, config.Listen)
	n.await("every link", func(s client.Status) bool { return s.Heard == len(s.Neighbours) })

	updates := 0
	var unnamed []rules.Name
	for epoch := uint64(fullEpoch - rules.Retain); epoch <= fullEpoch; epoch++ {
		juries := w.Juries(epoch)
		for i := range updatesAnEpoch {
			from, u := around.ids[i%len(around.ids)], fullUpdate(w, juries[i%len(juries)], i)
			around.send(from, u.Message())
			unnamed = append(unnamed, u.Name())
			for b := i; b < batchesAnEpoch; b += updatesAnEpoch {
				around.send(around.mates[b%len(around.mates)], fullBatch(w, epoch, rare[b*reportsABatch:][:reportsABatch]))
			}
			if updates++; updates%updatesAtOnce == 0 {
				witnesses := w.Witnesses(epoch)
				head := rules.Proposal{Period: u.Period, Jury: rules.BareHead, Time: u.Time, Proposer: witnesses.Jurors[0], Names: unnamed}
				around.send(from, certified(w, witnesses, head).Message())
				unnamed = nil
				n.await("updates and batches", func(s client.Status) bool {
					return s.Counters["updates"] == uint64(updates+updates/updatesAtOnce) && s.TalliedReports >= updates*len(rare)/updatesAnEpoch
				})
			}
		}
	}
	for reports := range slices.Chunk(mailOf(w, fullEpoch), 300) {
		var batch []client.Observation
		for _, r := range reports {
			batch = append(batch, client.Observation{Fingerprint: hex.EncodeToString(r.Item.Fingerprint()), Evidence: r.Evidence})
		}
		held, _ := n.Status(t.Context())
		n.await("room for mail", func(s client.Status) bool {
			_, _ = n.Observe(t.Context(), batch, client.WaitDisk) // It has no epoch, and answers 503.
			return s.Held == held.Held+len(batch)
		})
	}
	s := n.await("a full list", func(s client.Status) bool { return s.Listed >= updates*itemsAnUpdate })
	n.stop(fmt.Sprintf("with %d links, %d items listed and %d held", s.Links, s.Listed, s.Held))
}

func numbered(kind string, epoch uint64, number int) evidence.Item {
	fingerprint := sha256.Sum256(fmt.Append(nil, kind, epoch, number))
	return rulestest.Must(evidence.NewItem(evidence.Stamp, fingerprint[:]))
}

// itemsOfPeer0 returns items whose reports peer 0's committee takes.
func itemsOfPeer0(w *rulestest.Network, count int) (items []evidence.Item) {
	place, _ := w.Layout.Place(0)
	candidate := []byte(numbered("rare", 0, 0))
	for i := uint64(0); len(items) < count; i++ {
		binary.BigEndian.PutUint64(candidate[1:], i)
		if _, ours := w.Assign(evidence.Item(candidate)).Choice(place.Committee); ours {
			items = append(items, evidence.Item(candidate))
		}
	}
	return items
}

// mailOf returns what an average relay gets in an epoch.
func mailOf(w *rulestest.Network, epoch uint64) (mail []evidence.Report) {
	for i := range w.Roster.Sizes.PlannedMail * int(w.Genesis.Epoch.Seconds()) {
		mail = append(mail, w.Report(numbered("mail", epoch, i), 0, epoch))
	}
	return mail
}

// logOldMail puts earlier epochs' mail on the node's disk, as most of it is too old to be observed.
func logOldMail(t *testing.T, w *rulestest.Network, dir string) {
	log := rulestest.Must(wal.Open(wal.OS(home.DataDir(dir)), w.Genesis.ID()))
	rulestest.Must(log.Replay(func(uint64, int64, []byte) {}))
	for epoch := uint64(1); epoch < fullEpoch; epoch++ {
		for _, r := range mailOf(w, epoch) {
			rulestest.Must(log.Append(epoch, wire.Message{Kind: wire.Observation, Period: w.Period(epoch), Body: r.Pack(nil)}.Encode()))
		}
	}
	must(t, log.Sync())
	must(t, log.Close())
}

// fullUpdate lists new items, and counts again three in four of the epoch before's.
func fullUpdate(w *rulestest.Network, j *rules.Jury, number int) rules.Update {
	p, threshold := rules.Proposal{Period: j.Period, Jury: j.Index, Time: w.Genesis.StartOf(j.Epoch)}, w.Roster.Sizes.Threshold()
	for i := number * itemsAnUpdate; i < (number+1)*itemsAnUpdate; i++ {
		p.Entries = append(p.Entries, rules.Entry{Item: numbered("popular", j.Epoch, i), CountedIn: j.Epoch, Count: threshold})
		if i%4 != 0 {
			p.Entries = append(p.Entries, rules.Entry{Item: numbered("popular", j.Epoch-1, i), CountedIn: j.Epoch, Count: 2 * threshold})
		}
	}
	return certified(w, j, p)
}

func certified(w *rulestest.Network, j *rules.Jury, p rules.Proposal) rules.Update {
	vote, votes := w.Vote(0, p), map[int][]byte{}
	for rank := range j.Majority() {
		votes[rank] = vote
	}
	certificate, _ := w.Certify(j, votes)
	return rules.Update{Proposal: p, Certificate: certificate}
}

// fullBatch has each report of another item, which is what costs a tally most.
func fullBatch(w *rulestest.Network, epoch uint64, items []evidence.Item) wire.Message {
	m, holder := wire.Message{Kind: wire.Batch, Period: w.Period(epoch)}, roster.ID(1)
	for _, item := range items {
		for evidence.DrawTicket(w.Founded.TicketSecret, holder, item.Fingerprint()).Fraction() > w.Rate() {
			holder++
		}
		m.Body = w.Report(item, holder, epoch).Pack(m.Body)
		holder++
	}
	return m
}

// neighbours are the other ends of peer 0's links. They answer its heartbeats, and take no other notice of it.
type neighbours struct {
	ids, mates []roster.ID
	meshes     map[roster.ID]*link.Mesh
}

func surround(t *testing.T, w *rulestest.Network, address string) neighbours {
	router := route.NewRouter(w.Layout, 0)
	around := neighbours{router.Neighbours, router.Mates, map[roster.ID]*link.Mesh{}}
	for _, id := range around.ids {
		mesh := rulestest.Must(link.Listen(link.Config{Address: "127.0.0.1:0", Network: w.Network.ID}))
		t.Cleanup(func() { must(t, mesh.Close()) })
		mesh.SetIdentity(id, w.Key(id))
		mesh.SetNeighbours([]link.Neighbour{{Keys: []sig.PublicKey{w.Key(0).Public()}, Addresses: []string{address}}})
		around.meshes[id] = mesh
	}
	var echoing sync.WaitGroup
	echoing.Go(func() { around.echo(t.Context()) })
	t.Cleanup(echoing.Wait)
	return around
}

func (around neighbours) send(from roster.ID, m wire.Message) {
	around.meshes[from].Send(0, m.AppendTo(nil))
}

// echo keeps the far ends of all the links in one set, each under its own peer's id.
func (around neighbours) echo(ctx context.Context) {
	ends, start := route.NewLinks(), time.Now()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		now := time.Since(start)
		for id, mesh := range around.meshes {
			mesh.Poll(func(e link.Event) {
				if e.Kind == link.Up {
					ends.Up(id)
				}
				_ = wire.Each(e.Frame, func(m wire.Message) { // The node made it.
					if m.Kind == wire.Heartbeat {
						_ = ends.Hear(now, id, m)
					}
				})
			})
		}
		ends.Flush(clock.Time{Wall: time.Now(), Mono: now}, wire.Period{Version: 1}, func(id roster.ID, frame []byte) { around.meshes[id].Send(0, frame) })
	}
}
