package roster_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// history is a chain that a test extends, with the keys of its latest authorities.
type history struct {
	network
	*roster.Chain
	keys []*sig.PrivateKey
}

func (w network) history() history { return history{w, w.chain(), w.Authorities} }

// after returns h with more versions, each with the same changes.
func (h history) after(versions int, changes ...func(*roster.Draft)) history {
	h.Chain = h.Clone()
	for range versions {
		r := h.unsigned(h.Latest().Next(h.Latest().FromEpoch+4), changes...)
		r, err := founding.SignWith(r, h.Signers(r.Version), h.net, h.keys)
		check(h.t, err)
		r, err = h.Rebuild(r.Difference(h.Latest()))
		check(h.t, err)
		check(h.t, h.Add(r))
	}
	return h
}

// handOver returns h with one more version, which gives all power to a new key.
func (h history) handOver(name byte) history {
	heir := sig.FromSeed([32]byte{name})
	h = h.after(1, func(d *roster.Draft) {
		p := d.ChangePolicy(h.Genesis)
		p.Authorities, p.Quorum = []sig.PublicKey{heir.Public()}, 1
	})
	h.keys = []*sig.PrivateKey{heir}
	return h
}

func (h history) sent() []byte {
	var b bytes.Buffer
	check(h.t, h.Send(&b))
	return b.Bytes()
}

func TestALongChainIsProvedByItsChangesOfPolicy(t *testing.T) {
	w := found(t)
	h := w.history().after(3).handOver(1).after(20).handOver(2).after(roster.Kept + 1)
	if len(h.Versions()) != roster.Kept || len(h.Changes()) != 2 || h.Version(1) != nil {
		t.Fatalf("it keeps %d versions and %d seals", len(h.Versions()), len(h.Changes()))
	}
	sent, latest := h.sent(), h.Latest().Version
	if got, err := roster.Receive(bytes.NewReader(sent), w.Genesis, w.net, latest); err != nil || got.Latest().Digest() != h.Latest().Digest() {
		t.Fatalf("it was not received: %v", err)
	}
	if _, err := roster.Receive(bytes.NewReader(sent), w.Genesis, w.net, latest+1); !errors.Is(err, roster.ErrOld) {
		t.Errorf("a chain that is too short gave %v", err)
	}
	for at := 0; at < len(sent); at += 13 {
		changed := slices.Clone(sent)
		changed[at] ^= 1
		for _, data := range [][]byte{changed, sent[:at]} {
			if _, err := roster.Receive(bytes.NewReader(data), w.Genesis, w.net, 1); err == nil {
				t.Fatalf("a change or a cut at byte %d was not noticed", at)
			}
		}
	}

	for name, seals := range map[string][]roster.Seal{"the first": h.Changes()[1:], "the second": h.Changes()[:1], "both": nil} {
		if _, err := roster.Resume(w.Genesis, w.net, seals, h.Versions()); !errors.Is(err, roster.ErrUnsigned) {
			t.Errorf("without %s of the seals, it gave %v", name, err)
		}
	}
	if _, err := roster.Resume(w.Genesis, w.net, h.Changes(), h.Versions()[1:]); !errors.Is(err, roster.ErrGap) {
		t.Errorf("without a version that peers may be using, it gave %v", err)
	}
}

// A signature that was given towards a quorum of three must not make one of two, for whoever is not shown the change.
func TestASignatureCountsOnlyUnderItsOwnPolicy(t *testing.T) {
	w := found(t)
	h := w.history().after(1, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Quorum = 3 }).after(1)
	r := h.Latest()
	if s := r.Signatures()[0]; !r.Seal().Holds(s, h.Signers(r.Version), w.net) || r.Seal().Holds(s, &w.Genesis.Policy, w.net) {
		t.Error("it should hold under the policy of version 2 alone")
	}
}

func TestMerge(t *testing.T) {
	founders := found(t).history().after(1)
	held := founders.handOver(1).after(1)
	for _, tc := range []struct {
		name   string
		other  history
		latest uint64
		is     error
	}{
		{"an earlier one", founders, 4, nil},
		{"one that overlaps", held.after(2), 6, nil},
		{"one far ahead", held.after(10).handOver(2).after(10), 25, nil},
		{"a rival", founders.after(3), 0, roster.ErrConflict},
		{"one by the former authorities", founders.after(20), 0, roster.ErrUnsigned},
		{"one by another heir of theirs", founders.after(5).handOver(3).after(20), 0, roster.ErrUnsigned},
	} {
		merged, err := held.Merge(tc.other.Chain)
		if !errors.Is(err, tc.is) || err == nil && merged.Latest().Version != tc.latest {
			t.Errorf("%s gave %v", tc.name, err)
		}
	}
}

func TestNoVersionPushesOutOneThatIsInUse(t *testing.T) {
	w := found(t)
	h := w.history().after(roster.Kept - 1)
	next := w.unsigned(h.Latest().Next(1000))
	if err := h.Review(next, 1); err == nil || !strings.Contains(err.Error(), "too soon") {
		t.Errorf("while version 1 is in force, it gave %v", err)
	}
	check(t, h.Review(next, h.Latest().FromEpoch))
}

// churned returns h after versions in each of which so many peers join, and as many of the oldest leave.
func (h history) churned(versions, each int, random *rand.ChaCha8) history {
	return h.after(versions, func(d *roster.Draft) {
		gone := map[roster.ID]bool{}
		for oldest := d.NextID - roster.ID(d.Len()); len(gone) < each; oldest++ {
			gone[oldest] = true
		}
		d.LeaveAll(gone)
		joinAtRandom(d, each, random)
	})
}

func joinAtRandom(d *roster.Draft, peers int, random *rand.ChaCha8) {
	for range peers {
		var key sig.PublicKey
		random.Read(key[:])
		d.Join(key, sig.VoteKey{}, "mx.volunteer.example:7400")
	}
}

// grown returns a history that has reached so many peers.
func grown(t testing.TB, peers int, random *rand.ChaCha8) history {
	const most = 12_000 // in one difference
	h := found(t).history()
	for h.Latest().Len() < peers {
		h = h.after(1, func(d *roster.Draft) { joinAtRandom(d, min(most, peers-d.Len()), random) })
	}
	return h
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Every member is replaced, and the chain must never hold much more than two copies of them.
func TestMemoryDoesNotGrowWithAge(t *testing.T) {
	const peers, each, versions = 1000, 3, 20
	random := rand.NewChaCha8([32]byte{})
	h := grown(t, peers, random)
	before := heap() - h.Latest().Size()
	for range peers/each/versions + 1 {
		h = h.churned(versions, each, random)
		if used := heap() - before; used > 7*h.Latest().Size()/2 {
			t.Fatalf("by version %d it holds %d bytes, and a version has %d", h.Latest().Version, used, h.Latest().Size())
		}
	}
}

// BenchmarkKept reports what a chain of 400,000 peers costs over five days, in each of which 4,000 join and 4,000 leave.
// Its memory goes round in under four of them, and nothing else depends on its age.
func BenchmarkKept(b *testing.B) {
	const peers, versionsADay, megabyte = 400_000, 18, 1e6
	for b.Loop() {
		random := rand.NewChaCha8([32]byte{})
		h := grown(b, peers, random).churned(2*roster.Kept, 1, random)
		var used []int
		for range 5 * versionsADay {
			h = h.churned(1, peers/100/versionsADay, random)
			used = append(used, heap())
		}
		h = h.handOver(1)
		sent, began := h.sent(), time.Now()
		_, err := roster.Receive(bytes.NewReader(sent), h.Genesis, h.net, 1)
		check(b, err)
		b.ReportMetric(time.Since(began).Seconds(), "newcomer-s")
		b.ReportMetric(float64(len(sent))/megabyte, "newcomer-MB")
		b.ReportMetric(float64(slices.Min(used))/megabyte, "least-heap-MB")
		b.ReportMetric(float64(slices.Sorted(slices.Values(used))[len(used)/2])/megabyte, "median-heap-MB")
		b.ReportMetric(float64(slices.Max(used))/megabyte, "most-heap-MB")
		b.ReportMetric(float64(roster.Kept*h.Latest().Size())/megabyte, "disk-MB")
	}
}

func FuzzReceive(f *testing.F) {
	w := found(f)
	h := w.history().handOver(1).after(roster.Kept)
	f.Add(h.sent())
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := roster.Receive(bytes.NewReader(data), w.Genesis, w.net, 1)
		if err == nil && got.Latest().Digest() != h.Latest().Digest() {
			t.Fatalf("%x was believed", data)
		}
	})
}
