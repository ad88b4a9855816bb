package sig

import (
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The vector is the second of EIP-2333, whose master key is the standard's KeyGen.
func TestKeyGenMatchesAPublishedVector(t *testing.T) {
	seed, _ := hex.DecodeString("3141592653589793238462643383279502884197169399375105820974944592")
	const want = "29757020647961307431480504535336562678282505419141012933316116377660817309383"
	if got := FromSeed([32]byte(seed)).voteSecret().String(); got != want {
		t.Errorf("got %s", got)
	}
}

func TestPossession(t *testing.T) {
	key := alice.VoteKey()
	if !key.VerifyPossession(alice.Public(), alice.ProvePossession()) || key.VerifyPossession(bob.Public(), bob.ProvePossession()) {
		t.Error("a proof does not tell its key from another")
	}
	owner := alice.Public()
	if key.VerifyPossession(bob.Public(), alice.ProvePossession()) {
		t.Error("a proof can be copied to another owner")
	}
	if key.VerifyPossession(owner, new(blsVotes).Vote(alice, append(key[:], owner[:]...))) {
		t.Error("a vote passes for a proof")
	}
	zero := new(bls.G1Affine).Bytes()
	if VoteKey(new(bls.G2Affine).Bytes()).VerifyPossession(owner, zero[:]) {
		t.Error("the zero key has a proof")
	}
}

// A rogue key is the attacker's own less the victim's. It shows what proofs of possession are for.
func TestARogueKeyForgesButHasNoProof(t *testing.T) {
	var own, victim bls.G2Affine
	ownKey, victimKey := bob.VoteKey(), alice.VoteKey()
	if !decodePoint(ownKey[:], &own) || !decodePoint(victimKey[:], &victim) {
		t.Fatal("true keys do not decode")
	}
	rogue := VoteKey(own.Sub(&own, &victim).Bytes())
	if !net.VerifyVotes(SignersOf(victimKey, rogue), "test", body, net.Vote(bob, "test", body)) {
		t.Error("the forgery fails")
	}
	if rogue.VerifyPossession(bob.Public(), signPoint(bob, rogue.heldBy(bob.Public()))) {
		t.Error("the rogue key has a proof")
	}
}

// The pairing ignores a point's part outside the subgroup, so only the subgroup check refuses this.
func TestAVoteOutsideTheSubgroupIsRefused(t *testing.T) {
	var vote bls.G1Affine
	if !decodePoint(net.Vote(alice, "test", body), &vote) {
		t.Fatal("a true vote does not decode")
	}
	outside := bls.GeneratePointNotInG1(fp.NewElement(7))
	altered := vote.FromJacobian(outside.AddMixed(&vote)).Bytes()
	if net.VerifyVotes(SignersOf(alice.VoteKey()), "test", body, altered[:]) {
		t.Error("accepted")
	}
}

func TestAggregatesHoldTogetherOnlyIfEachDoes(t *testing.T) {
	voted := func(k *PrivateKey, message string) Voted {
		return Voted{SignersOf(k.VoteKey()), []byte(message), net.Vote(k, "test", []byte(message))}
	}
	a, b, c := voted(alice, "a"), voted(bob, "b"), voted(alice, "c")
	var vote bls.G1Affine
	decodePoint(a.Aggregate, &vote)
	outside := bls.GeneratePointNotInG1(fp.NewElement(7))
	altered := vote.FromJacobian(outside.AddMixed(&vote)).Bytes()
	for name, batch := range map[string][]Voted{
		"":                           {a, b, a, c},
		"swapped, with the same sum": {{a.By, a.Message, b.Aggregate}, {b.By, b.Message, a.Aggregate}},
		"swapped, by one signer":     {{a.By, a.Message, c.Aggregate}, {c.By, c.Message, a.Aggregate}},
		"another message":            {a, {b.By, a.Message, b.Aggregate}},
		"outside the subgroup":       {{a.By, a.Message, altered[:]}, b},
		"no keys":                    {a, {SignersOf(), b.Message, b.Aggregate}},
		"cut short":                  {a, {b.By, b.Message, b.Aggregate[1:]}},
	} {
		if got := net.VerifyAllVotes("test", batch); got != (name == "") {
			t.Errorf("%q: got %v", name, got)
		}
	}
}

func TestKeysThatCancelVerifyNothing(t *testing.T) {
	opposite := voteKeyOf(new(big.Int).Neg(alice.voteSecret()))
	zero := new(bls.G1Affine).Bytes()
	if net.VerifyVotes(SignersOf(alice.VoteKey(), opposite), "test", body, zero[:]) {
		t.Error("accepted")
	}
}

func TestDecodedKeysAreBounded(t *testing.T) {
	_, _, _, generator := bls.Generators()
	votes, point := new(blsVotes), generator
	for range 2*keysPerGeneration + 1 {
		key := VoteKey(point.Add(&point, &generator).Bytes())
		if got, ok := votes.decodeKey(key); !ok || !got.Equal(&point) {
			t.Fatal("a key decoded wrongly")
		}
	}
	if held := len(votes.young) + len(votes.old); held > 2*keysPerGeneration {
		t.Errorf("%d keys are held", held)
	}
}

func TestVotingIsSafeForConcurrentUse(t *testing.T) {
	key := FromSeed([32]byte{'c'})
	var voters sync.WaitGroup
	for range 4 {
		voters.Go(func() {
			if !net.VerifyVotes(SignersOf(key.VoteKey()), "test", body, net.Vote(key, "test", body)) {
				t.Error("a true vote was refused")
			}
		})
	}
	voters.Wait()
}

func TestDraws(t *testing.T) {
	draw := net.Draw(alice, "test", body)
	if !net.VerifyDraw(alice.Public(), "test", body, draw) {
		t.Error("a true draw was refused")
	}
	if net.VerifyDraw(bob.Public(), "test", body, draw) || net.VerifyDraw(alice.Public(), "test", nil, draw) {
		t.Error("a draw passes for another key's, or another body's")
	}
	if slices.Equal(draw.Value(), net.Draw(bob, "test", body).Value()) {
		t.Error("two keys drew the same")
	}
}

func FuzzVerifyVotes(f *testing.F) {
	key, vote := alice.VoteKey(), net.Vote(alice, "test", body)
	f.Add(vote)
	f.Add(make([]byte, VoteSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = net.Aggregate([][]byte{data, vote})
		if net.VerifyVotes(SignersOf(key), "test", body, data) != slices.Equal(data, vote) {
			t.Error("a key has more or fewer votes than one")
		}
	})
}

// Each list is a few changes from the last, or all new. Keys come twice, and with their opposites, so that sums pass through zero.
func TestASumOfKeysDoesNotDependOnEarlierOnes(t *testing.T) {
	pool := []VoteKey{{}} // The first is malformed.
	for secret := range int64(22) {
		pool = append(pool, voteKeyOf(big.NewInt(secret%12+1)), voteKeyOf(big.NewInt(-(secret%12)-1)))
	}
	random, sums, set := rand.New(rand.NewPCG(1, 1)), new(keySums), uint64(0)
	voters := NewVoters(len(pool), func(rank int) VoteKey { return pool[rank] })
	some := func(set uint64) Signers { return voters.Some(binary.LittleEndian.AppendUint64(nil, set)) }
	for round := range 3000 {
		if random.IntN(10) == 0 {
			set = random.Uint64() & random.Uint64() >> random.IntN(64)
		}
		set = (set ^ random.Uint64()&random.Uint64()&random.Uint64()) &^ 1
		var want bls.G2Jac
		for rank, key := range pool {
			if set>>rank&1 == 1 {
				point, _ := sums.decodeKey(key)
				want.AddMixed(point)
			}
		}
		if round%100 == 0 {
			sums.young, sums.old = nil, nil
			if _, ok := sums.sumOf(some(set | 1)); ok {
				t.Fatal("a malformed key has a sum")
			}
		}
		if got, ok := sums.sumOf(some(set)); !ok || !got.Equal(new(bls.G2Affine).FromJacobian(&want)) {
			t.Fatalf("round %d: the sum of %d keys is wrong", round, some(set).Len())
		}
	}
}

// Sums of keys are not checked for the subgroup, so this is the only guard.
func TestAKeyOutsideTheSubgroupHasNoProof(t *testing.T) {
	var key bls.G2Affine
	own := alice.VoteKey()
	decodePoint(own[:], &key)
	outside := bls.GeneratePointNotInG2(bls.E2{A0: fp.NewElement(7)})
	altered := VoteKey(key.FromJacobian(outside.AddMixed(&key)).Bytes())
	if altered.VerifyPossession(alice.Public(), signPoint(alice, altered.heldBy(alice.Public()))) {
		t.Error("accepted")
	}
}
