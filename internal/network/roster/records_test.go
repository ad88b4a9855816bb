package roster_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func manyMembers(count int, random *rand.ChaCha8) []roster.Member {
	members := make([]roster.Member, count)
	for i := range members {
		members[i] = roster.Member{ID: roster.ID(i), Address: strings.Repeat("x", 1+i%roster.MaxAddress)}
		random.Read(members[i].Key[:])
		random.Read(members[i].VoteKey[:])
	}
	return members
}

func encodedWith(t *testing.T, members []roster.Member) []byte {
	r, err := roster.New(roster.Header{Version: 1}, members)
	check(t, err)
	return r.Encode()
}

// Enough members are replaced that their records are copied to a new file more than once.
func TestAShelvedRosterAndItsSuccessorsAreWholeAndOutOfMemory(t *testing.T) {
	const peers, replaced = 40_000, 800
	random, dir := rand.NewChaCha8([32]byte{}), t.TempDir()
	members := manyMembers(peers, random)
	before, encoded := heap(), encodedWith(t, members)
	shelved, err := roster.Read(bytes.NewReader(encoded), int64(len(encoded)), roster.Shelf(dir))
	check(t, err)
	for round := range 5 {
		for i := round; i < peers; i += peers / replaced {
			random.Read(members[i].Key[:])
		}
		next, err := roster.New(roster.Header{Version: 1}, members)
		check(t, err)
		shelved, err = shelved.Apply(next.Difference(shelved))
		check(t, err)
		if !bytes.Equal(shelved.Encode(), next.Encode()) {
			t.Fatalf("round %d came out otherwise", round)
		}
		for _, i := range rand.New(random).Perm(peers) {
			if got, _ := shelved.Member(roster.ID(i)); got != members[i] {
				t.Fatalf("in round %d, member %d is %+v", round, i, got)
			}
		}
		if used := heap() - before; used > shelved.Size()/4 {
			t.Errorf("in round %d it takes %d bytes of memory, and has %d", round, used, shelved.Size())
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it leaves %v behind", left)
	}
	runtime.KeepAlive(members)
}

func TestAShelfThatCannotBeWrittenIsNamed(t *testing.T) {
	encoded, dir := encodedWith(t, manyMembers(40_000, rand.NewChaCha8([32]byte{}))), filepath.Join(t.TempDir(), "gone")
	_, err := roster.Read(bytes.NewReader(encoded), int64(len(encoded)), roster.Shelf(dir))
	if err == nil || !strings.Contains(err.Error(), dir) || strings.Contains(err.Error(), "malformed") {
		t.Errorf("got %v", err)
	}
}
