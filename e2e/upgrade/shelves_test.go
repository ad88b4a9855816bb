package upgrade

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/importer"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// imported is all that a folder's shelves hold.
type imported struct {
	entries map[plane.Name]shelf.Entry
	notes   []string
	state   string
}

// onMemory returns a copy of a node's log.
func (n *network) onMemory(m machine) *memfs.FS {
	fs := memfs.New()
	paths, _ := filepath.Glob(filepath.Join(home.DataDir(n.dir(m)), "*.*"))
	for _, path := range paths {
		file, err := fs.Open(filepath.Base(path))
		n.must(err)
		_, err = file.WriteAt(n.read(path), 0)
		n.must(err)
	}
	return fs.Snapshot()
}

// importFrom starts as a node does. It returns the log's records too.
func (n *network) importFrom(fs wal.FS, m machine) (got imported, records []wire.Message, err error) {
	g, chain, err := home.ReadChain(n.dir(m))
	n.must(err)
	keys, err := home.ReadKeys(n.dir(m))
	n.must(err)
	log, err := wal.Open(fs, g.ID())
	if err != nil {
		return got, nil, err
	}
	disk := store.New(&importer.Log{Log: log, Sync: log.Sync, Genesis: g, Network: sig.NewNetwork(g.ID()), Rosters: chain, Keys: keys, Done: func(int, int) {}})
	if err := disk.Replay(func(m wire.Message, _ store.Ref) { records = append(records, m) }); err != nil {
		return got, nil, err
	}
	shelves, err := shelf.Open(disk)
	n.must(err)
	n.must(same("damage", disk.Damaged || shelves.Damaged(), false))
	got = imported{entries: map[plane.Name]shelf.Entry{}, state: string(shelves.State())}
	for _, epoch := range shelves.Epochs() {
		for r := range shelves.Scan(epoch, 0) {
			if r.Note != nil {
				got.notes = append(got.notes, string(r.Note))
				continue
			}
			if _, twice := got.entries[plane.NameOf(r.Entry.Report)]; twice || epoch != g.EpochAt(r.Entry.Date()) {
				n.Fatalf("%s has a report twice, or on another epoch's shelf", m.name)
			}
			r.Entry.Evidence = slices.Clone(r.Entry.Evidence)
			got.entries[plane.NameOf(r.Entry.Report)] = r.Entry
		}
	}
	return got, records, nil
}

func eachGoldenLog(t *testing.T, test func(n *network, said answers, m machine)) {
	zips, _ := filepath.Glob("testdata/*.zip")
	for _, path := range zips {
		name := filepath.Base(path[:len(path)-len(".zip")])
		if strings.HasPrefix(name, forgetful) { // It wrote shelves, so it has nothing to import.
			continue
		}
		t.Run(name, func(t *testing.T) {
			n, said := unpack(t, name)
			for _, m := range founders {
				test(n, said, m)
			}
		})
	}
}

// reportsWithin finds packed reports at any offset, without knowing what kinds of record have them.
func reportsWithin(body []byte, from, until time.Time) (reports []evidence.Report) {
	for at := range body {
		for _, length := range []int{evidence.Bytes, evidence.RenewalBytes} {
			packed := body[at:min(len(body), at+1+int(body[at])+1+length)]
			if one, err := evidence.Unpack(packed); err == nil && one[0].Original().Date().After(from) && one[0].Original().Date().Before(until) {
				reports = append(reports, one[0].Original())
			}
		}
	}
	return reports
}

func TestEveryReportAndReceiptOfAnOldLogReachesAShelf(t *testing.T) {
	eachGoldenLog(t, func(n *network, said answers, m machine) {
		got, records, err := n.importFrom(n.onMemory(m), m)
		n.must(err)
		found, receipts := map[plane.Name]bool{}, map[string]bool{}
		for _, record := range records {
			if record.Kind == wire.Receipt {
				receipts[fmt.Sprint(record.Period, record.Body)] = true
			}
			for _, r := range reportsWithin(record.Body, n.genesis().Start, said.Killed) {
				found[plane.NameOf(r)] = true
				e, shelved := got.entries[plane.NameOf(r)]
				if !shelved || !e.Kept || record.Kind.In(wire.Observation, importer.ArrearsRecord) && !plane.IsOwn(e) {
					n.Errorf("%s's report in a record of %v is shelved as %+v", m.name, record.Kind, e)
				}
			}
		}
		n.Logf("%s: %d reports, of which a search finds %d; %d receipts; statement %x", m.name, len(got.entries), len(found), len(got.notes), got.state)
		n.must(same(m.name+"'s receipts", len(got.notes), len(receipts)))
		n.must(same(m.name+" has reports", len(found) > 0, true))
	})
}

func TestAnImportSurvivesAFailureAtEveryWrite(t *testing.T) {
	eachGoldenLog(t, func(n *network, _ answers, m machine) {
		if m != peers[0] && m != peers[1] {
			return
		}
		old := n.onMemory(m)
		want, records, err := n.importFrom(old.Snapshot(), m)
		n.must(err)
		for _, how := range []memfs.Failure{memfs.Lost, memfs.Saved, memfs.Hangs} {
			for skip, failed := 0, true; failed; skip++ {
				fs := old.Snapshot()
				fs.FailOnce(skip, how)
				_, _, err := n.importFrom(fs, m)
				failed = err != nil
				if fs.FailOnce(0, memfs.None); (skip+int(how))%2 == 0 {
					fs.Crash(rand.New(rand.NewPCG(uint64(skip), 1)))
				}
				got, after, err := n.importFrom(fs, m)
				if err != nil || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(after, records) {
					n.Fatalf("after failure %d of kind %d, %s has %d reports of %d, and %d records of %d: %v", skip, how, m.name, len(got.entries), len(want.entries), len(after), len(records), err)
				}
			}
		}
	})
}

// goldenShelves was written by fillShelves. If that now writes other bytes, the format has changed: give it new file names and a migration.
const goldenShelves = "testdata/shelves-1"

func goldenEntry(i int) shelf.Entry {
	item, _ := evidence.NewItem(evidence.Claim, fmt.Appendf(nil, "%032d", i%5))
	report := evidence.Report{Item: item, Holder: 1 << (i % 31), Evidence: fmt.Appendf([]byte{0}, "%0*d", evidence.Bytes-1, i)}
	return shelf.Entry{Report: report, Version: uint64(i), Marks: uint16(i), Kept: i%3 > 0}
}

func openShelves(n *network, fs wal.FS) (*wal.Log, *shelf.Store) {
	log, err := wal.Open(fs, [32]byte{1})
	n.must(err)
	n.Cleanup(func() { log.Close() })
	log.SetSecret("GOLDENSECRET")
	disk := store.New(log)
	n.must(disk.Replay(func(wire.Message, store.Ref) {}))
	shelves, err := shelf.Open(disk)
	n.must(err)
	return log, shelves
}

// fillShelves leaves a record of each kind, an index, a shelf that was dropped, and some entries that only the ring has.
func fillShelves(n *network) *memfs.FS {
	fs := memfs.New()
	log, shelves := openShelves(n, fs)
	shelves.SetState([]byte("state"))
	for i := range 30 {
		shelves.Append(uint64(2+i%2), goldenEntry(i))
		if i == 19 {
			for range 33 { // So much makes the index due.
				shelves.AppendNote(1, make([]byte, shelf.MaxNoteBytes))
			}
			shelves.AppendNote(2, []byte("note"))
			shelves.SetSummary(3, []byte("summary"))
			shelves.Drop(2)
		}
		if i >= 19 {
			n.must(log.Sync())
		}
	}
	return fs
}

func TestShelvesAreWrittenAsTheirGoldenFilesAre(t *testing.T) {
	n := newNetwork(t)
	fs, want, got := fillShelves(n), map[string]string{}, map[string]string{}
	names, _ := fs.List()
	for _, name := range names {
		file, _ := fs.Open(name)
		size, _ := file.Size()
		bytes := make([]byte, size)
		file.ReadAt(bytes, 0)
		got[name] = string(bytes)
	}
	paths, _ := filepath.Glob(filepath.Join(goldenShelves, "*"))
	for _, path := range paths {
		want[filepath.Base(path)] = string(n.read(path))
	}
	if !maps.Equal(got, want) {
		t.Errorf("the files are now %v, with other bytes than those of %v", names, paths)
	}
}

func TestGoldenShelvesOpenWhole(t *testing.T) {
	n := newNetwork(t)
	n.must(os.CopyFS(n.root, os.DirFS(goldenShelves)))
	_, shelves := openShelves(n, wal.OS(n.root))
	n.must(same("the epochs", shelves.Epochs(), []uint64{2, 3}))
	n.must(same("the labels", string(shelves.State())+string(shelves.Summary(3)), "statesummary"))
	var notes []string
	for _, epoch := range shelves.Epochs() {
		i := int(epoch) - 2
		for r := range shelves.Scan(epoch, 0) {
			if r.Note != nil {
				notes = append(notes, string(r.Note))
				continue
			}
			n.must(same("an entry", r.Entry, goldenEntry(i)))
			place := shelf.Place{Epoch: epoch, At: r.At, Holder: r.Entry.Holder}
			n.must(same("its place in the index", slices.Contains(shelves.Find(r.Entry.Item, nil), place), r.Entry.Kept))
			i += 2
		}
		n.must(same("its entries", i/2, 15))
	}
	n.must(same("the notes", notes, []string{"note"}))
	n.must(same("damage", shelves.Damaged(), false))
}
