package sig

import (
	"fmt"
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
		run(name+"/bls/verify", func() bool { return net.VerifyVotes(keys, "test", body, aggregate) })
		run(name+"/bls/cold", func() bool { return NewNetwork(net.ID).VerifyVotes(keys, "test", body, aggregate) })
		run(name+"/ed25519/verify", func() bool { return net.VerifyAll(claims) })
		run(name+"/ed25519/cold", func() bool { return NewNetwork(net.ID).VerifyAll(claims) })
	}
}
