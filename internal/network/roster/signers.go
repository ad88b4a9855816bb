package roster

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A contribution is what one authority adds to a version: a Draw or a Signature.
type contribution interface{ author() int }

func (d Draw) author() int      { return d.Authority }
func (s Signature) author() int { return s.Authority }

func authorityOf(signers *genesis.Policy, key *sig.PrivateKey) (int, error) {
	authority := slices.Index(signers.Authorities, key.Public())
	if authority < 0 {
		return 0, fmt.Errorf("key %v is not one of the authorities", key.Public())
	}
	return authority, nil
}

// byAuthority sorts contributions, and keeps the first of each authority's.
func byAuthority[C contribution](all []C) []C {
	slices.SortStableFunc(all, func(a, b C) int { return cmp.Compare(a.author(), b.author()) })
	return slices.CompactFunc(all, func(a, b C) bool { return a.author() == b.author() })
}

// readContributions reads a list of them, which must ascend by authority. read reads the rest of one.
func readContributions[C contribution](in *reader, name string, read func(authority int) C) (all []C, err error) {
	for i := range in.number(1) {
		c := read(int(in.number(1)))
		if i > 0 && c.author() <= all[i-1].author() {
			return nil, fmt.Errorf("the %s of authority %d is repeated or out of order", name, c.author())
		}
		all = append(all, c)
	}
	return all, nil
}
