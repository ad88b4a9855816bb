package sig

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkSigners sets votes against Ed25519 for the majorities that sign a receipt (11, 21)
// and a certificate (81, 161). Cold means that the verifier has not met the keys before.
func BenchmarkSigners(b *testing.B) {
	run := func(name string, do func() bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !do() {
					b.Fatal("refused")
				}
			}
		})
	}
	run("1/bls/sign", func() bool { return net.Vote(alice, "test", body) != nil })
	run("1/ed25519/sign", func() bool { return net.Sign(alice, "test", body) != nil })
	for _, signers := range []int{1, 11, 21, 81, 161} {
		keys, votes, claims := make([]VoteKey, signers), make([][]byte, signers), make([]Claim, signers)
		for i := range signers {
			k := FromSeed([32]byte{byte(i)})
			keys[i], votes[i] = k.VoteKey(), net.Vote(k, "test", body)
			claims[i] = Claim{k.Public(), "test", body, net.Sign(k, "test", body)}
		}
		aggregate, _ := net.Aggregate(votes)
		name := fmt.Sprint(signers)
		run(name+"/bls/aggregate", func() bool { _, ok := net.Aggregate(votes); return ok })
		run(name+"/bls/verify", func() bool { return net.VerifyVotes(SignersOf(keys...), "test", body, aggregate) })
		run(name+"/bls/cold", func() bool { return NewNetwork(net.ID).VerifyVotes(SignersOf(keys...), "test", body, aggregate) })
		run(name+"/ed25519/verify", func() bool { return net.VerifyAll(claims) })
		run(name+"/ed25519/cold", func() bool { return NewNetwork(net.ID).VerifyAll(claims) })
	}
}

// BenchmarkCertificates checks a narrow jury's certificates, or heads, each signed by nine in ten of those who vote.
func BenchmarkCertificates(b *testing.B) {
	for _, voters := range []int{70, 1000} {
		random, keys, votes := rand.New(rand.NewPCG(1, 1)), make([]VoteKey, voters), make([][]byte, voters)
		for i := range keys {
			k := FromSeed([32]byte{byte(i), byte(i >> 8)})
			keys[i], votes[i] = k.VoteKey(), net.Vote(k, "test", body)
		}
		all := NewVoters(voters, func(rank int) VoteKey { return keys[rank] })
		var certificates [8]Voted
		for c := range certificates {
			set := make([]byte, voters/8+1)
			var signed [][]byte
			for _, i := range random.Perm(voters)[:voters*9/10] {
				set[i/8], signed = set[i/8]|1<<(i%8), append(signed, votes[i])
			}
			certificates[c].By = all.Some(set)
			certificates[c].Message = body
			certificates[c].Aggregate, _ = net.Aggregate(signed)
			net.VerifyVotes(certificates[c].By, "test", body, certificates[c].Aggregate) // This decodes the keys.
		}
		b.Run(fmt.Sprint(voters, "/pairs"), func(b *testing.B) {
			for i := 0; b.Loop(); i += 2 {
				if !net.VerifyAllVotes("test", certificates[i%len(certificates):][:2]) {
					b.Fatal("refused")
				}
			}
		})
		b.Run(fmt.Sprint(voters), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if c := certificates[i%len(certificates)]; !net.VerifyVotes(c.By, "test", body, c.Aggregate) {
					b.Fatal("refused")
				}
			}
		})
	}
}
