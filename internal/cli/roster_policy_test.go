package cli

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/genesis"
)

// A network that init founds has the newest protocol already.
func TestSignersAreToldOfARaisedProtocol(t *testing.T) {
	if got := policyChanges(&genesis.Policy{}, &genesis.Policy{Protocol: 8}); len(got) != 1 || !strings.HasPrefix(got[0], "protocol 8 is switched on") {
		t.Errorf("they are told %q", got)
	}
}
