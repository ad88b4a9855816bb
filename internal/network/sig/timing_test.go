package sig

import (
	"math/big"
	"testing"
	"time"
)

// The fastest of many tries is compared, which other work on the machine cannot lower.
func TestAVoteTakesAsLongWithATinySecretAsWithATrueOne(t *testing.T) {
	message := hashToPoint(nil, voteSuite)
	fastest := [2]time.Duration{time.Hour, time.Hour}
	for range 300 {
		for i, secret := range []*big.Int{big.NewInt(3), keyGen(nil)} {
			k, began := &PrivateKey{voteSecret: func() *big.Int { return secret }}, time.Now()
			signPoint(k, message)
			fastest[i] = min(fastest[i], time.Since(began))
		}
	}
	if t.Log(fastest); fastest[1] > 2*fastest[0] {
		t.Error("the time of a vote gives its secret's size away")
	}
}
