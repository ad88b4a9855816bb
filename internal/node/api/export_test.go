package api

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/export"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func servedFake(t testing.TB) (*fake, *client.Client) {
	f := newFakeIn(t.TempDir())
	_ = f.local.Past.Load() // It finds the allow list in its folder.
	f.local.Clearings = clearing.NewBook(nil, time.Now())
	g := genesis.Defaults()
	g.Start = time.Now().Add(-13 * g.Epoch / 2) // The fake is in epoch 7.
	server := httptest.NewServer(New(g, f, f.local))
	t.Cleanup(server.Close)
	return f, client.New(server.URL, nil)
}

func TestAnExportLeavesOutWhatWasOnlyReportedOrIsTooOld(t *testing.T) {
	f, node := servedFake(t)
	for item, age := range map[evidence.Item]time.Duration{
		stamped(0xaa): 0, stamped(0xcc): time.Hour, remember.AsReported(stamped(0xdd)): 0, stamped(0xee): 2 * remember.MaxAge,
	} {
		f.local.Past.Note(item, time.Now().Add(-age))
	}
	var zone strings.Builder
	rulestest.Must(export.File{List: rulestest.Must(export.Read(t.Context(), node)), Format: export.Formats["rbldnsd"]}.WriteTo(&zone))
	if want := fingerprints.Replace("\ntest :2:popular\n$A :2:popular\n$B :2:popular\n$C :3:remembered\n"); !strings.HasSuffix(zone.String(), want) {
		t.Errorf("the zone is:\n%s", &zone)
	}
	f.standing.CurrentUntil = 0
	if _, err := export.Read(t.Context(), node); !errors.Is(err, export.ErrStale) {
		t.Errorf("a stale node gives %v", err)
	}
}

func hashedItem(i int) evidence.Item {
	sum := sha1.Sum(fmt.Append(nil, i))
	return rulestest.Must(evidence.NewItem(evidence.Stamp, sum[:]))
}

func BenchmarkExport(b *testing.B) {
	for _, size := range []struct{ listed, remembered int }{{10, 1000}, {40_000, 5_000_000}} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f, node := servedFake(b)
			for i := range size.remembered {
				if f.local.Past.Note(hashedItem(i), time.Now()); i < size.listed {
					f.list.Add(list.Entry{Item: hashedItem(i), Count: 4, CountedIn: 7})
				}
				if i%6000 == 0 {
					f.local.Past.Names(1 << 60)
				}
				if i%100_000 == 0 {
					f.local.Past.Flush()
				}
			}
			f.local.Past.Flush()
			for b.Loop() {
				export.File{List: rulestest.Must(export.Read(b.Context(), node)), Format: export.Formats["rbldnsd"]}.WriteTo(io.Discard)
			}
		})
	}
}
