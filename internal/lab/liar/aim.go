package liar

import (
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Aim returns a function that changes the end of a fingerprint until its item belongs to one
// committee, the same for all, in an epoch. It takes only what is public, as ByTicket does.
func Aim(g *genesis.Genesis, r *roster.Roster, epoch uint64, beacon []byte) func(scheme string, fingerprint []byte) ([]byte, error) {
	v := role.NewView(&role.Kit{Genesis: g}, epoch, beacon, overlay.New(g, g.ID(), r), nil)
	target := v.Layout.Counter(0)
	return func(schemeName string, fingerprint []byte) ([]byte, error) {
		scheme, err := evidence.ParseScheme(schemeName)
		if err != nil {
			return nil, err
		}
		fingerprint = slices.Clone(fingerprint)
		for try := uint32(0); ; try++ {
			item, err := evidence.NewItem(scheme, fingerprint)
			if err != nil || v.Committee(item, 0) == target {
				return fingerprint, err
			}
			binary.BigEndian.PutUint32(fingerprint[len(fingerprint)-4:], try)
		}
	}
}
