package home

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/disk"
)

func TestACopyOfTheNetworksMarkIsNotAnotherNetworks(t *testing.T) {
	h := &Home{Dir: t.TempDir(), Genesis: genesis.Defaults()}
	if err := disk.Write(h.markPath()+".bak", nil, disk.Public); err != nil {
		t.Fatal(err)
	}
	if err := h.claimData(); err != nil {
		t.Error(err)
	}
}
