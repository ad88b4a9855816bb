package roster_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestEachVersionIsRebuiltFromItsDifference(t *testing.T) {
	w := found(t)
	sender, receiver := w.chain(), w.chain()
	for i, change := range []func(*roster.Draft){
		func(*roster.Draft) {},
		func(d *roster.Draft) { d.Join(sig.PublicKey{1}, sig.VoteKey{}, "new.invalid:1") },
		func(d *roster.Draft) {
			check(t, errors.Join(d.Move(0, ""), d.Rekey(5, sig.PublicKey{2}, sig.VoteKey{2}), d.Leave(6)))
		},
		func(d *roster.Draft) { d.Join(sig.PublicKey{3}, sig.VoteKey{}, "newer.invalid:1"); leave(0, 12)(d) },
		leave(13),
	} {
		want := w.signed(sender.Latest().Next(uint64(10+i)), change)
		check(t, sender.Add(want))
		got, err := receiver.Rebuild(sender.Difference(want.Version))
		check(t, err)
		check(t, receiver.Add(got))
		read, err := roster.Read(bytes.NewReader(want.Encode()), roster.MaxSize, receiver.Version(want.Version-1))
		check(t, err)
		if !bytes.Equal(got.Encode(), want.Encode()) || !bytes.Equal(read.Encode(), want.Encode()) || read.Digest() != want.Digest() {
			t.Fatalf("version %d came out otherwise", want.Version)
		}
		for _, m := range want.Members() {
			if id, ok := got.Find(m.Key); !ok || id != m.ID {
				t.Errorf("version %d: peer %d's key leads to %d, %v", want.Version, m.ID, id, ok)
			}
		}
	}
}

func TestRebuildRefuses(t *testing.T) {
	w := found(t)
	second := w.signed(w.Roster.Next(10), func(d *roster.Draft) { d.Join(sig.PublicKey{1}, sig.VoteKey{}, "honest.invalid:1") })
	for want, difference := range map[string][]byte{
		"not signed":      w.unsigned(w.Roster.Next(10)).Difference(w.Roster),
		"does not lead":   bytes.Replace(second.Difference(w.Roster), []byte("honest"), []byte("forged"), 1),
		"must come first": w.signed(second.Next(20)).Difference(second),
		"is old":          w.Roster.Difference(w.Roster),
		"ends too soon":   second.Difference(w.Roster)[:100],
	} {
		if _, err := w.chain().Rebuild(difference); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAVersionThatCannotTravelIsRefused(t *testing.T) {
	w := found(t)
	huge := w.signed(w.Roster.Next(10), func(d *roster.Draft) {
		for i := range roster.MaxDifference / roster.MaxAddress {
			d.Join(sig.PublicKey{byte(i), byte(i >> 8), 1}, sig.VoteKey{}, fmt.Sprintf("%0*d", roster.MaxAddress, i))
		}
	})
	if err := w.chain().Add(huge); err == nil || !strings.Contains(err.Error(), "spread the changes") {
		t.Errorf("got %v", err)
	}
}

func FuzzRebuild(f *testing.F) {
	w := found(f)
	second := w.signed(w.Roster.Next(10), leave(3), func(d *roster.Draft) { d.Join(sig.PublicKey{1}, sig.VoteKey{}, "new.invalid:1") })
	f.Add(second.Difference(w.Roster))
	chain := w.chain()
	f.Fuzz(func(t *testing.T, difference []byte) {
		if r, err := chain.Rebuild(difference); err == nil && !bytes.Equal(r.Encode(), second.Encode()) {
			t.Error("rebuilt a roster that nobody signed")
		}
	})
}
