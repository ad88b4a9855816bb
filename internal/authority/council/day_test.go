package council_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

var (
	dayPeers    = flag.Int("peers", 400_000, "the size of the network in BenchmarkDay")
	dayVersions = flag.Int("versions", 72, "how many versions BenchmarkDay makes: 72 if somebody always waits to join, or 18 with a join_gap of an hour")
)

const (
	absence = 72 * time.Hour
	// Of every hundred peers, one joins in the day. One goes: half of those say so, and half have fallen silent.
	churnPerDay = 0.01
)

// day is four authorities' councils and one peer's chain. The authorities would all do the
// same with requests and check-ins, so one registry stands for each. Only that one, and the first council, are timed.
type day struct {
	*authoritytest.World
	b          *testing.B
	random     *rand.Rand
	now        time.Time
	registry   *registry.Registry
	attendance registry.Attendance
	chain      *roster.Chain

	authorityTime, peerTime                  time.Duration
	checkIns, heard, fetched, written, moved int
}

// BenchmarkDay plays a day of joining and leaving, and reports what it costs. It leaves
// out connections and cards' proofs, which service.BenchmarkHello measures.
func BenchmarkDay(b *testing.B) {
	for b.Loop() {
		d := &day{World: authoritytest.New(b, 4, *dayPeers), b: b, random: rand.New(rand.NewPCG(1, 1)), registry: registry.New(*dayPeers)}
		var err error
		d.chain, err = roster.NewChain(d.Genesis, d.Network, d.Roster)
		authoritytest.Check(b, err)
		d.registry.Follow(d.Base, d.now)
		d.attendance.Follow(d.Roster)
		d.now = d.Genesis.Start
		for range *dayVersions {
			d.version(24 * time.Hour / time.Duration(*dayVersions))
		}
		if d.Roster.Len() != *dayPeers {
			b.Fatalf("as many should have come as gone, but there are %d peers", d.Roster.Len())
		}
		const megabyte = 1e6
		b.ReportMetric(d.authorityTime.Seconds(), "authority-s")
		b.ReportMetric(float64(d.heard)/megabyte, "authority-heard-MB")
		b.ReportMetric(float64(d.checkIns), "authority-check-ins")
		b.ReportMetric(d.peerTime.Seconds(), "peer-s")
		b.ReportMetric(float64(d.fetched)/megabyte, "peer-fetched-MB")
		b.ReportMetric(float64(d.written)/megabyte, "written-MB")
		b.ReportMetric(float64(d.moved), "joined")
		withAll := heap()
		d.registry, d.attendance, d.World = nil, registry.Attendance{}, nil
		b.ReportMetric(withAll/megabyte, "authority-heap-MB")
		b.ReportMetric(heap()/megabyte, "peer-heap-MB")
		runtime.KeepAlive(d)
	}
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func timed(total *time.Duration, do func()) {
	began := time.Now()
	do()
	*total += time.Since(began)
}

// version makes one, after that long.
func (d *day) version(period time.Duration) {
	d.now = d.now.Add(period)
	each := int(float64(*dayPeers)*churnPerDay) / *dayVersions / 2
	ids := d.Roster.IDs()
	var requests []change.Change
	for i, at := range d.random.Perm(len(ids))[:2*each] {
		if key, _ := d.Roster.Key(ids[at]); i < each {
			requests = append(requests, change.Change{Kind: change.Leave, Key: key})
		} else {
			d.attendance.Heard[ids[at]] = d.attendance.Clock - absence
		}
		d.moved++
		requests = append(requests, d.Invite(i%4, d.moved).Apply(d.Network, authoritytest.Card("new", d.moved)))
	}

	var ballot change.Ballot
	timed(&d.authorityTime, func() {
		for _, id := range ids {
			if key, _ := d.Roster.Key(id); d.attendance.Silence(id) < absence {
				found, _ := d.Find(key)
				d.attendance.Hear(found)
			}
		}
		for _, c := range requests {
			authoritytest.Check(d.b, d.registry.Screen(c, d.now))
			d.registry.Hold(c, d.now)
		}
		poll := council.Round(d.Genesis) / 16
		for range period / poll { // The service casts its ballot anew at each.
			d.attendance.Advance(poll, absence)
			ballot = d.Sign(d.Authorities[0], change.Ballot{Changes: d.registry.Waiting(d.now), Absent: d.attendance.Silent(absence)})
		}
	})
	// A peer checks in a quarter sooner than it is asked to, on average.
	d.checkIns += int(float64(len(ids)) * period.Hours() / (0.75 * registry.CheckInEvery(len(ids), d.Genesis.Epoch, absence).Hours()))

	signed, changes := d.agree(ballot)
	difference := signed.Difference(d.Roster)
	timed(&d.peerTime, func() {
		r, err := d.chain.Rebuild(difference)
		authoritytest.Check(d.b, err)
		authoritytest.Check(d.b, d.chain.Add(r))
		overlay.New(d.Network.ID, r)
	})
	d.fetched, d.written = d.fetched+len(difference), d.written+len(signed.Encode())
	timed(&d.authorityTime, func() {
		d.Base = change.NewBase(d.Genesis, d.Network, d.chain.Latest())
		d.registry.Record(signed.Version, change.Events(changes))
		d.registry.Follow(d.Base, d.now)
		d.attendance.Follow(d.Roster)
	})
}

func (d *day) agree(ballot change.Ballot) (*roster.Roster, []change.Change) {
	var councils []*council.Council
	for _, key := range d.Authorities {
		c := council.New(council.Config{Genesis: d.Genesis, Network: d.Network, Key: key, Base: d.Base}, council.Votes{})
		c.Cast(ballot)
		councils = append(councils, c)
	}
	first, last := councils[0], make([]string, len(councils))
	for now := d.now; first.Signed() == nil; now = now.Add(council.Round(d.Genesis) / 16) {
		for i, c := range councils[1:] {
			if data, _ := json.Marshal(c.State()); string(data) != last[i] {
				last[i], d.heard = string(data), d.heard+len(data)
				timed(&d.authorityTime, func() { first.Hear(d.Authorities[i+1].Public(), overWire(d.b, c.State())) })
			}
			for from, other := range councils {
				c.Hear(d.Authorities[from].Public(), other.State())
			}
			authoritytest.Check(d.b, c.Step(now))
		}
		timed(&d.authorityTime, func() { authoritytest.Check(d.b, first.Step(now)) })
	}
	return first.Signed(), first.Outcome().Changes
}
