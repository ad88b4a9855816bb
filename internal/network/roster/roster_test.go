package roster_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestDraftChangesMembers(t *testing.T) {
	first := found(t).Roster
	d := first.Next(9)
	joined := d.Join(sig.PublicKey{1}, sig.VoteKey{3}, "new:1")
	for _, err := range []error{d.Leave(0), d.Move(3, "moved:1"), d.Rekey(4, sig.PublicKey{2}, sig.VoteKey{4})} {
		check(t, err)
	}
	if d.Leave(0) == nil {
		t.Error("a peer left twice")
	}
	r, err := d.Roster()
	check(t, err)

	want := append(first.Members()[1:], roster.Member{ID: 12, Key: sig.PublicKey{1}, VoteKey: sig.VoteKey{3}, Address: "new:1"})
	want[2].Address, want[3].Key, want[3].VoteKey = "moved:1", sig.PublicKey{2}, sig.VoteKey{4}
	if !slices.Equal(r.Members(), want) || joined != 12 {
		t.Errorf("members are %v, want %v", r.Members(), want)
	}
	for _, id := range []roster.ID{0, 4} {
		old, _ := first.Key(id)
		if _, ok := r.Find(old); ok {
			t.Errorf("peer %d's old key is still found", id)
		}
	}
}

func TestNewRefuses(t *testing.T) {
	a, b := roster.Member{ID: 0, Key: sig.PublicKey{1}}, roster.Member{ID: 1, Key: sig.PublicKey{2}}
	for name, members := range map[string][]roster.Member{
		"nobody":         nil,
		"an id twice":    {a, {ID: a.ID, Key: b.Key}},
		"a key twice":    {a, {ID: b.ID, Key: a.Key}},
		"a long address": {{Address: string(make([]byte, 256))}},
	} {
		if _, err := roster.New(roster.Header{}, members); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	whole := found(t).Roster
	data := whole.Encode()
	for size := range data {
		if _, err := roster.Decode(data[:size]); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", size, len(data))
		}
		if _, err := roster.Read(bytes.NewReader(data[:size]), roster.MaxSize, whole); err == nil {
			t.Fatalf("accepted a stream of the first %d of %d bytes", size, len(data))
		}
	}
	if _, err := roster.Decode(append(data, 0)); err == nil {
		t.Error("accepted a byte too many")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(found(f).Roster.Encode())
	f.Add(large(f, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := roster.Decode(data)
		if err != nil {
			return
		}
		again, err := roster.New(r.Header, r.Members())
		if err != nil || again.ListDigest() != r.ListDigest() || !bytes.Equal(r.Encode(), data) {
			t.Errorf("a roster has two encodings (%v)", err)
		}
		for _, m := range r.Members() {
			id, _ := r.Find(m.Key)
			if found, _ := r.Member(id); found != m {
				t.Errorf("looked up %v, and found %v", m, found)
			}
		}
	})
}

func large(t testing.TB, n int) []byte {
	members := make([]roster.Member, n)
	for i := range members {
		members[i] = roster.Member{ID: roster.ID(i), Address: fmt.Sprintf("10.%d.%d.%d:7400", i>>16, i>>8&255, i&255)}
		binary.BigEndian.PutUint32(members[i].Key[:], uint32(i))
	}
	r, err := roster.New(roster.Header{}, members)
	check(t, err)
	return r.Encode()
}

func TestALargeRosterIsNeverCopied(t *testing.T) {
	data := large(t, 400_000)
	var first *roster.Roster
	for _, step := range []struct {
		name string
		most uint64
		do   func() error
	}{
		{"decoding it", 72 << 20, func() (err error) { first, err = roster.Decode(data); return err }},
		{"writing it", 1 << 20, func() error { _, err := first.WriteTo(io.Discard); return err }},
		{"reading a like one", 8 << 20, func() error { _, err := roster.Read(bytes.NewReader(data), roster.MaxSize, first); return err }},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		check(t, step.do())
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > step.most {
			t.Errorf("with 400,000 members, %s took %d bytes", step.name, used)
		}
	}
}

func BenchmarkDecode400000(b *testing.B) {
	data := large(b, 400_000)
	b.ReportAllocs()
	for b.Loop() {
		_, err := roster.Decode(data)
		check(b, err)
	}
	b.ReportMetric(float64(len(data)), "encoded-B")
}
