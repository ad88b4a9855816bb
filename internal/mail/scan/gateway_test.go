package scan

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestAGatewayStampsByThePolicyThatIsInForce(t *testing.T) {
	key, item, now := sig.FromSeed([32]byte{1}), make([]byte, 20), time.Now()
	first, err := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"claim"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	if err != nil || first.stamp(item, &client.Status{Schemes: []string{"claim"}}, now) != nil {
		t.Fatalf("before stamps count, it must start and make none (%v)", err)
	}
	returned, _ := NewGateway([32]byte{}, &genesis.Policy{Sources: []sig.PublicKey{{}, key.Public()}}, key, [32]byte{2})
	node := &client.Status{Schemes: []string{"stamp"}, Sources: []string{"", key.Public().String()}}
	if got := first.stamp(item, node, now); got == nil || !bytes.Equal(got, returned.stamp(item, node, now)) {
		t.Error("it stamps from its former place")
	}
}
