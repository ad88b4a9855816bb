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

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/lab/splice"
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
	reportsAnEpoch = 32000
	// updatesAtOnce go in a tick or two, which is still some forty times the true pace.
	updatesAtOnce = 4
	// fullEpoch is late enough for a node to keep all that it ever does, and to have dropped some shelves.
	fullEpoch = 26
	// firstSent is the first epoch whose reports come over links. The earlier ones are on the node's disk.
	firstSent = fullEpoch - 2
	// Its own mail is of so many earlier epochs too. All but the last reports are saved: a node refuses mail while much is not.
	mailEpochs  = 6
	lastReports = 900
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
	shelveOldMail(t, w, dir)
	rare := itemsOfPeer0(w, reportsAnEpoch)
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
			if share := reportsAnEpoch / updatesAnEpoch; epoch >= firstSent {
				around.serve(around.mates[i%len(around.mates)], w.Period(epoch), fullRows(w, epoch, rare[i*share:][:share]))
			}
			if updates++; updates%updatesAtOnce == 0 {
				witnesses := w.Witnesses(epoch)
				head := rules.Proposal{Period: u.Period, Jury: rules.BareHead, Time: u.Time, Proposer: witnesses.Jurors[0], Names: unnamed}
				around.send(from, certified(w, witnesses, head).Message())
				unnamed = nil
				n.await("updates and pages", func(s client.Status) bool {
					return s.Counters["updates"] == uint64(updates+updates/updatesAtOnce) && around.served()
				})
			}
		}
	}
	for reports := range slices.Chunk(mailOf(w, fullEpoch)[:lastReports], 300) {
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
	sent := (fullEpoch + 1 - firstSent) * reportsAnEpoch
	if shelved := s.TalliedReports - sent; shelved < 1<<19 || shelved >= (firstSent-1)*reportsAnEpoch {
		t.Errorf("it keeps %d reports, of which %d were sent. That is no full horizon", s.TalliedReports, sent)
	}
	n.stop(fmt.Sprintf("with %d links, %d items listed, %d held and %d reports kept", s.Links, s.Listed, s.Held, s.TalliedReports))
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

// shelveOldMail puts earlier epochs' reports on the node's disk, and its own mail, as most of that is too old to be observed.
func shelveOldMail(t *testing.T, w *rulestest.Network, dir string) {
	log := rulestest.Must(wal.Open(wal.OS(home.DataDir(dir)), w.Genesis.ID()))
	disk := store.New(log)
	must(t, disk.Replay(func(wire.Message, store.Ref) {}))
	shelves := rulestest.Must(shelf.Open(disk))
	shelve := func(epoch uint64, r evidence.Report, marks plane.Marks) {
		if _, _, ok := shelves.Append(epoch, shelf.Entry{Report: r, Version: 1, Marks: uint16(marks), Kept: true}); !ok {
			t.Fatal("a report is refused")
		}
	}
	for epoch := uint64(1); epoch <= fullEpoch; epoch++ {
		for i := 0; i < reportsAnEpoch && epoch < firstSent; i++ { // Nothing looks at their evidence.
			shelve(epoch, evidence.Report{Item: numbered("old", epoch, i), Holder: roster.ID(1 + i), Evidence: make([]byte, evidence.Bytes)}, plane.ToHome)
		}
		if epoch+mailEpochs >= fullEpoch {
			for _, r := range mailOf(w, epoch)[lo.Ternary(epoch == fullEpoch, lastReports, 0):] {
				shelve(epoch, r, plane.Own|plane.ToKeepers)
				saved := rulestest.Must(rules.NewBatch([]evidence.Report{r})).Inclusions()[0]
				shelves.AppendNote(epoch, plane.ReceiptNote(1, rules.Receipt{Epoch: epoch, Inclusion: saved}))
			}
		}
		must(t, log.Sync())
	}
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

// fullRows has each report of another item, which is what costs a tally most.
func fullRows(w *rulestest.Network, epoch uint64, items []evidence.Item) (rows []plane.Row) {
	holder := roster.ID(1)
	for _, item := range items {
		for evidence.DrawTicket(w.Founded.TicketSecret, holder, item.Fingerprint()).Fraction() > w.Rate() {
			holder++
		}
		rows = append(rows, plane.Row{Marks: plane.Shared, Report: w.Report(item, holder, epoch)})
		holder++
	}
	return rows
}

// neighbours are the other ends of peer 0's links. They answer its heartbeats, and serve it the rows that they are given.
type neighbours struct {
	ids, mates []roster.ID
	meshes     map[roster.ID]*link.Mesh
	mu         *sync.Mutex
	streams    map[roster.ID]*splice.Splice
}

func surround(t *testing.T, w *rulestest.Network, address string) neighbours {
	router := route.NewRouter(w.Layout, 0)
	around := neighbours{router.Neighbours, router.Mates, map[roster.ID]*link.Mesh{}, &sync.Mutex{}, map[roster.ID]*splice.Splice{}}
	for _, id := range around.ids {
		mesh := rulestest.Must(link.Listen(link.Config{Address: "127.0.0.1:0", Network: w.Network.ID}))
		t.Cleanup(func() { must(t, mesh.Close()) })
		mesh.SetIdentity(id, w.Key(id))
		mesh.SetNeighbours([]link.Neighbour{{Keys: []sig.PublicKey{w.Key(0).Public()}, Addresses: []string{address}}})
		around.meshes[id], around.streams[id] = mesh, &splice.Splice{}
	}
	var echoing sync.WaitGroup
	echoing.Go(func() { around.echo(t.Context()) })
	t.Cleanup(echoing.Wait)
	return around
}

func (around neighbours) send(from roster.ID, m wire.Message) {
	around.meshes[from].Send(0, m.AppendTo(nil))
}

func (around neighbours) serve(from roster.ID, shelf wire.Period, rows []plane.Row) {
	around.mu.Lock()
	defer around.mu.Unlock()
	around.streams[from].Forge(shelf, plane.FirstLane, rows...)
}

// served says whether the node has given credit for all of those.
func (around neighbours) served() bool {
	around.mu.Lock()
	defer around.mu.Unlock()
	return !slices.ContainsFunc(around.mates, func(id roster.ID) bool { return around.streams[id].Waiting() > 0 })
}

// echo keeps the far ends of all the links in one set, each under its own peer's id.
func (around neighbours) echo(ctx context.Context) {
	ends, start := route.NewLinks(), time.Now()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		now := time.Since(start)
		around.mu.Lock()
		for id, mesh := range around.meshes {
			mesh.Poll(func(e link.Event) {
				if e.Kind == link.Up {
					ends.Up(id)
				}
				_ = wire.Each(e.Frame, func(m wire.Message) { // The node made it.
					if m.Kind == wire.Heartbeat {
						_ = ends.Hear(now, id, m)
					}
					around.streams[id].Hear(&m)
				})
			})
			for _, m := range around.streams[id].Flush() {
				around.send(id, m)
			}
		}
		around.mu.Unlock()
		ends.Flush(clock.Time{Wall: time.Now(), Mono: now}, wire.Period{Version: 1}, func(id roster.ID, frame []byte) { around.meshes[id].Send(0, frame) })
	}
}
