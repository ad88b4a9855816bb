package registry_test

import (
	"math/bits"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// longestWait has some peers ask to move in every version, and returns the most versions in a row whose ballots leave one of the honest out.
func longestWait(t *testing.T, w *authoritytest.World, room int, liars, honest []sig.PublicKey) (longest int) {
	r, now, base, heardIn := registry.New(0), w.Genesis.Start, w.Base, map[sig.PublicKey]int{}
	r.Follow(base, now)
	for _, key := range slices.Concat(liars, honest) {
		r.Hold(change.Change{Kind: change.Move, Key: key, Address: "elsewhere.example.org:7400"}, now)
	}
	for version := 1; version <= 200; version++ {
		for _, c := range r.Waiting(now)[:room] {
			heardIn[c.Key] = version
		}
		for _, key := range honest {
			longest = max(longest, version-heardIn[key])
		}
		next, err := base.Roster.Next(base.Roster.FromEpoch + 1).Roster()
		authoritytest.Check(t, err)
		base = change.NewBase(w.Genesis, w.Network, next)
		r.Follow(base, now)
	}
	return longest
}

// Ten times as many ask as a ballot has room for.
func TestLyingMembersDelayARequestOnlySoLong(t *testing.T) {
	const peers, room, levels = 6000, 40, 7
	w := authoritytest.New(t, 4, peers)
	var keys []sig.PublicKey
	for i := range peers {
		keys = append(keys, authoritytest.Card(i).Key)
	}
	var chosen []sig.PublicKey // For each of the victim's first bits, a ballot's worth of keys that first differ there.
	var found [levels]int
	for _, key := range keys[1:] {
		if level := bits.LeadingZeros8(key[0] ^ keys[0][0]); level < levels && found[level] < room {
			chosen, found[level] = append(chosen, key), found[level]+1
		}
	}
	for name, wait := range map[string]int{
		"any keys":    longestWait(t, w, room, keys[100:10*room], keys[:100]),
		"chosen keys": longestWait(t, w, room, chosen, keys[:1]),
	} {
		if t.Log(name, wait); wait > 34 {
			t.Errorf("among liars with %s, a request waits for %d versions", name, wait)
		}
	}
}
