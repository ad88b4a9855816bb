package liar

import (
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Aim returns a function that changes the end of a fingerprint until its item's home is
// committee 0. It takes only what is public, so any spammer can do the same.
func Aim(g *genesis.Genesis, r *roster.Roster) func(scheme string, fingerprint []byte) ([]byte, error) {
	v := &rules.Version{Genesis: g, Roster: r, Layout: overlay.New(g.ID(), r)}
	return func(schemeName string, fingerprint []byte) ([]byte, error) {
		scheme, err := evidence.ParseScheme(schemeName)
		if err != nil {
			return nil, err
		}
		fingerprint = slices.Clone(fingerprint)
		for try := uint32(0); ; try++ {
			item, err := evidence.NewItem(scheme, fingerprint)
			if err != nil || v.Assign(item).Home == 0 {
				return fingerprint, err
			}
			binary.BigEndian.PutUint32(fingerprint[len(fingerprint)-4:], try)
		}
	}
}
